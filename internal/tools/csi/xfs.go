package csi

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
)

// xfsWriteBackTimeout is several times the default of fs.xfs.xfssyncd_centisecs, the interval at which XFS writes its metadata in place.
const xfsWriteBackTimeout = 3 * time.Minute

// waitUntilXFSCanGrow waits while the file system is smaller than its device and its previous growth is only in the log.
// Linux can fail to replay a log after two such growths, and neither a snapshot nor the volume after a crash would then mount.
func waitUntilXFSCanGrow(ctx context.Context, devicePath, mountPath string) error {
	ctx, cancel := context.WithTimeout(ctx, xfsWriteBackTimeout)
	defer cancel()
	mountedBytes, mountedErr := readMountedXFSSize(mountPath)
	deviceBytes, deviceErr := getDeviceSize(devicePath)
	if err := errors.Join(mountedErr, deviceErr); err != nil || uint64(deviceBytes) <= mountedBytes {
		return err
	}
	for {
		if storedBytes, err := readStoredXFSSize(devicePath); err != nil || storedBytes == mountedBytes {
			return err
		}
		if err := retry.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("the superblock on %s does not have the previous growth to %d bytes yet: %w", devicePath, mountedBytes, err)
		}
	}
}

func readMountedXFSSize(mountPath string) (sizeBytes uint64, err error) {
	const geometryRequest = 0x80705864 // XFS_IOC_FSGEOMETRY_V1 in fs/xfs/libxfs/xfs_fs.h
	var geometry struct {
		blockSize  uint32
		_          [7]uint32
		blockCount uint64
		_          [72]byte
	}
	directory, err := os.Open(mountPath)
	if err != nil {
		return 0, err
	}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, directory.Fd(), geometryRequest, uintptr(unsafe.Pointer(&geometry))); errno != 0 {
		err = fmt.Errorf("read the XFS geometry of %s: %w", mountPath, errno)
	}
	return geometry.blockCount * uint64(geometry.blockSize), errors.Join(err, directory.Close())
}

// readStoredXFSSize bypasses the page cache of the device, which XFS does not update.
func readStoredXFSSize(devicePath string) (sizeBytes uint64, _ error) {
	const blockSizeOffset, blockCountOffset = 4, 8
	device, err := os.OpenFile(devicePath, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return 0, err
	}
	superblock, err := unix.Mmap(-1, 0, block.Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return 0, errors.Join(err, device.Close())
	}
	_, err = device.ReadAt(superblock, 0)
	sizeBytes = binary.BigEndian.Uint64(superblock[blockCountOffset:]) * uint64(binary.BigEndian.Uint32(superblock[blockSizeOffset:]))
	return sizeBytes, errors.Join(err, unix.Munmap(superblock), device.Close())
}
