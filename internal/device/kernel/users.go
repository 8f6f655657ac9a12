package kernel

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// findUser sees mounts in all namespaces, but open files only in this PID namespace.
func findUser(path string) (user string, err error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_EXCL, 0)
	if errors.Is(err, unix.EBUSY) {
		return describeExclusiveUser(path), nil
	} else if err != nil {
		return "", err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return "", err
	}
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		// A process that has exited or cannot be inspected yields no targets.
		if targets, _ := process.FileDescriptorTargets(); slices.Contains(targets, path) {
			// udev probes a device briefly after each change.
			if name, err := process.Comm(); err == nil && !strings.Contains(name, "udev") {
				return fmt.Sprintf("open in process %d (%s)", process.PID, name), nil
			}
		}
	}
	return "", err
}

func describeExclusiveUser(path string) string {
	mounts, _ := procfs.GetMounts() // The mount point only improves the message.
	for _, mount := range mounts {
		if mount.Source == path {
			return "mounted at " + mount.MountPoint
		}
	}
	return "mounted or opened exclusively"
}
