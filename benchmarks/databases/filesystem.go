package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/tools/csi"
)

// XFS_IOC_GOINGDOWN and XFS_FSOP_GOING_FLAGS_NOLOGFLUSH from fs/xfs/libxfs/xfs_fs.h. ext4 has the same values.
const (
	shutdownRequest         = 0x8004587d
	shutdownWithoutLogFlush = 2
)

// filesystem is a file system as the CSI driver and the default StorageClass make it, with further options.
type filesystem struct {
	spec                        string
	kind                        csi.Filesystem
	formatOptions, mountOptions []string
}

func parseFilesystem(spec string) (filesystem, error) {
	name, options, _ := strings.Cut(spec, ":")
	formatOptions, mountOptions, _ := strings.Cut(options, ":")
	kind, err := csi.ParseFilesystem(name)
	return filesystem{spec, kind, strings.Fields(formatOptions), append(kind.ListMountOptions(), "discard", mountOptions)}, err
}

func (f filesystem) mountDevice(ctx context.Context, devicePath, directory string) error {
	_, err := runProgram(ctx, "mount", "--mkdir", "-t", string(f.kind), "-o", strings.Join(f.mountOptions, ","), devicePath, directory)
	return err
}

// unmountDirectory accepts a directory that is no mount point. It waits for the children of a killed server to exit.
func unmountDirectory(ctx context.Context, directory string) error {
	return pollUntilSuccess(ctx, func() error {
		if err := unix.Unmount(directory, 0); err != nil && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.ENOENT) {
			return fmt.Errorf("unmount %s: %w", directory, err)
		}
		return nil
	})
}

// dropUnsyncedData ends a mounted file system as a power loss does.
func dropUnsyncedData(directory string) error {
	root, err := os.Open(directory)
	if err != nil {
		return err
	}
	// The request would shut down whichever file system contains directory.
	if isMounted, err := mountinfo.Mounted(directory); !isMounted {
		return errors.Join(fmt.Errorf("%s is not a mount point", directory), err, root.Close())
	}
	return errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, shutdownWithoutLogFlush), root.Close())
}

func readDeviceCounters(devicePath string) (blockdevice.IOStats, error) {
	var attributes unix.Stat_t
	files, err := blockdevice.NewDefaultFS()
	if err := errors.Join(err, unix.Stat(devicePath, &attributes)); err != nil {
		return blockdevice.IOStats{}, err
	}
	devices, err := files.ProcDiskstats()
	for _, device := range devices {
		if unix.Mkdev(device.MajorNumber, device.MinorNumber) == attributes.Rdev {
			return device.IOStats, nil
		}
	}
	return blockdevice.IOStats{}, errors.Join(fmt.Errorf("%s is not in /proc/diskstats", devicePath), err)
}
