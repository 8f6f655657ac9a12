package kernel

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// FileSystem is the kernel's name of a file system type.
type FileSystem string

// The file systems whose journal ReplayJournal can replay.
const (
	FileSystemExt4 FileSystem = "ext4"
	FileSystemXFS  FileSystem = "xfs"
)

const replayedOutput = "replayed"

// unmountableErrors mean that the content is no file system that this kernel can mount.
var unmountableErrors = []error{unix.ENODEV, unix.EINVAL, unix.EUCLEAN, unix.EBADMSG, unix.ENOSYS, unix.EOPNOTSUPP, unix.EFBIG}

// ReplayJournal mounts and unmounts a writable device if its file system cannot be mounted from a read-only one.
// It writes nothing otherwise. The mount is in no namespace, so no process can reach its files.
func (d Device) ReplayJournal(ctx context.Context, fileSystem FileSystem) (isReplayed bool, err error) {
	output, err := runChild(ctx, controlRequest{Device: d, Operation: operationReplay, FileSystem: fileSystem})
	return output == replayedOutput, err
}

func (r controlRequest) replayJournal() (output string, err error) {
	switch err := r.probeMount(true); {
	case err == nil, slices.ContainsFunc(unmountableErrors, func(target error) bool { return errors.Is(err, target) }):
		return "", nil
	case !errors.Is(err, unix.EROFS):
		return "", err
	}
	if err := r.probeMount(false); err != nil {
		return "", err
	}
	return replayedOutput, r.probeMount(true) // An unmount reports no error, so only this shows that the journal is empty.
}

// probeMount mounts the device read-only, and unmounts it.
func (r controlRequest) probeMount(isDeviceReadOnly bool) error {
	flag := 0
	if isDeviceReadOnly {
		flag = 1
	}
	if err := useDescriptor(r.GetPath(), os.O_RDWR, func(device int) error { return unix.IoctlSetPointerInt(device, unix.BLKROSET, flag) }); err != nil {
		return fmt.Errorf("BLKROSET: %s", err.Error()) // The code must not count as the result of a mount.
	}
	configuration, err := unix.Fsopen(string(r.FileSystem), unix.FSOPEN_CLOEXEC)
	if err != nil {
		return fmt.Errorf("fsopen %s: %w", r.FileSystem, err)
	}
	defer func() { _ = unix.Close(configuration) }() // This unmounts.
	err = cmp.Or(unix.FsconfigSetString(configuration, "source", r.GetPath()), unix.FsconfigSetFlag(configuration, "ro"))
	if r.FileSystem == FileSystemXFS {
		err = cmp.Or(err, unix.FsconfigSetFlag(configuration, "nouuid"))
	} else { // These override the superblock, which may ask for a kernel panic.
		err = cmp.Or(err, unix.FsconfigSetString(configuration, "errors", "remount-ro"), unix.FsconfigSetFlag(configuration, "nodiscard"))
	}
	if err != nil {
		return fmt.Errorf("set the mount options of %s: %s", r.FileSystem, err.Error())
	}
	if err := unix.FsconfigCreate(configuration); err != nil {
		return fmt.Errorf("mount %s: %w", r.FileSystem, err)
	}
	return nil
}
