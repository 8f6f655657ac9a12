package kernel

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

var udevProcessNames = []string{"systemd-udevd", "(udev-worker)", "udevd"}

// findUser sees mounts in all namespaces, but open files only in this PID namespace. A loop device
// on the device counts only if it has a user, because the kubelet keeps one on each raw block volume.
func (d Device) findUser(ctx context.Context) (user string, err error) {
	stack, err := d.readStack(ctx)
	if err != nil {
		return "", err
	}
	// This precedes the open, which waits while the resize of a loop device does.
	if user, err = d.findVisibleUser(stack); user != "" || err != nil {
		return user, err
	}
	// This descriptor keeps the close of an exclusive one from being the last, which would wait for the write-back.
	err = useDescriptor(d.GetPath(), os.O_RDONLY, func(descriptor int) (err error) {
		if isClaimed, err := stack.isClaimed(); isClaimed {
			user = "mounted or opened exclusively"
			return nil
		} else if err != nil {
			return err
		}
		// A process may wait for the write-back in close. Unlike fsync, this sends no flush, which a suspended device would not answer.
		if err := unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); err != nil {
			return fmt.Errorf("write back the page cache: %w", err)
		}
		if stack, err = d.readStack(ctx); err == nil {
			user, err = d.findVisibleUser(stack)
		}
		return err
	})
	return user, err
}

// findVisibleUser searches the mounts and processes of this process's namespaces. It does not open the device.
func (d Device) findVisibleUser(stack deviceStack) (string, error) {
	// A program can reach the device under any path, such as a bind mount or a container's own device file.
	deviceNumbers := stack.numbers
	mounts, _ := procfs.GetMounts() // The exclusive open finds a mount too.
	for _, mount := range mounts {
		if slices.ContainsFunc(deviceNumbers, func(number uint64) bool {
			return mount.MajorMinorVer == fmt.Sprintf("%d:%d", unix.Major(number), unix.Minor(number))
		}) || mount.Source == d.GetPath() {
			return "mounted at " + mount.MountPoint, nil
		}
	}
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		thread, paths := listOpenFiles(process)
		if slices.ContainsFunc(paths, func(path string) bool { return slices.Contains(deviceNumbers, readDeviceNumber(path)) }) && isWorkload(thread) {
			name, _ := process.Comm() // The name only improves the message.
			return fmt.Sprintf("open in process %d (%s)", process.PID, name), nil
		}
	}
	return "", err
}

// readDeviceNumber returns 0 unless path is a block device. It uses cached attributes, because the file's server may hang.
func readDeviceNumber(path string) uint64 {
	var attributes unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &attributes) != nil || attributes.Mode&unix.S_IFMT != unix.S_IFBLK {
		return 0
	}
	return unix.Mkdev(attributes.Rdev_major, attributes.Rdev_minor)
}

// listOpenFiles returns the links in /proc to the open and mapped files of process. They belong to its first thread that has
// any, because the main thread may have exited. A process that has exited or cannot be inspected yields none.
func listOpenFiles(process procfs.Proc) (thread procfs.Proc, paths []string) {
	threads, _ := procfs.AllThreads(process.PID)
	for _, listed := range threads {
		thread, err := procfs.NewProc(listed.PID)
		if err != nil {
			continue
		}
		directory := filepath.Join(procfs.DefaultMountPoint, strconv.Itoa(thread.PID))
		descriptors, _ := thread.FileDescriptors()
		for _, descriptor := range descriptors {
			paths = append(paths, fmt.Sprintf("%s/fd/%d", directory, descriptor))
		}
		mappings, _ := thread.ProcMaps()
		for index, mapping := range mappings {
			if mapping.Inode != 0 && (index == 0 || mapping.Inode != mappings[index-1].Inode || mapping.Dev != mappings[index-1].Dev) {
				paths = append(paths, fmt.Sprintf("%s/map_files/%x-%x", directory, mapping.StartAddr, mapping.EndAddr))
			}
		}
		if len(paths) > 0 {
			return thread, paths
		}
	}
	return process, nil
}

// isWorkload excludes udev, which probes a device briefly after each change, and the child processes of runChild.
func isWorkload(thread procfs.Proc) bool {
	name, err := thread.Comm()
	arguments, _ := thread.CmdLine()
	isControl := len(arguments) == 4 && arguments[1] == "device" && arguments[2] == "control"
	return err == nil && len(arguments) > 0 && !isControl && !slices.Contains(udevProcessNames, name)
}
