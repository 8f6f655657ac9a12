package csi

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
)

// Filesystem is a supported file system type.
type Filesystem string

const (
	rawBlock Filesystem = ""
	ext4     Filesystem = "ext4"
	xfs      Filesystem = "xfs"
)

var filesystemProfiles = map[Filesystem]struct {
	minSizeBytes  uint64
	formatOptions []string
	mountOptions  []string
}{
	// Zeroing a range costs one history entry, so lazy initialization would gain nothing.
	ext4: {minSizeBytes: 16 << 20, formatOptions: []string{"-q", "-F", "-b", "4096", "-m", "0", "-E", "lazy_itable_init=0"}},
	// A clone has the UUID of its source, which may be mounted on the same machine.
	xfs: {minSizeBytes: 300 << 20, formatOptions: []string{"-q", "-f"}, mountOptions: []string{"nouuid"}},
}

// ParseFilesystem accepts ext4 and xfs in any letter case.
func ParseFilesystem(text string) (Filesystem, error) {
	filesystem := Filesystem(strings.ToLower(strings.TrimSpace(text)))
	if _, isSupported := filesystemProfiles[filesystem]; !isSupported {
		return "", fmt.Errorf("file system type %q is not supported; use %s or %s", text, ext4, xfs)
	}
	return filesystem, nil
}

func (f Filesystem) formatDevice(ctx context.Context, devicePath string) error {
	return runProgram(ctx, "mkfs."+string(f), append([]string{devicePath}, filesystemProfiles[f].formatOptions...)...)
}

// growToDevice grows a mounted file system, if it is smaller than its device.
func (f Filesystem) growToDevice(ctx context.Context, devicePath, mountPath string) error {
	if f == xfs {
		return runProgram(ctx, "xfs_growfs", "-d", mountPath)
	}
	return runProgram(ctx, "resize2fs", devicePath)
}

// runProgram ends the program if the driver dies, so that it cannot race with the driver's successor.
func runProgram(ctx context.Context, name string, arguments ...string) error {
	runtime.LockOSThread() // The kernel sends Pdeathsig when the parent thread exits.
	defer runtime.UnlockOSThread()
	command := exec.CommandContext(ctx, name, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, bytes.TrimSpace(output))
	}
	return nil
}
