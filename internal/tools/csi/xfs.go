package csi

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
)

var errGrowthPending = errors.New("XFS grows again once it has written its previous growth in place, within about a minute")

// checkXFSCanGrow returns errGrowthPending while the file system is smaller than its device and its previous growth is only in the log.
// Linux can fail to replay a log after two such growths, and neither a snapshot nor the volume after a crash would then mount.
func checkXFSCanGrow(devicePath, mountPath string) error {
	mountedBytes, mountedErr := readMountedXFSSize(mountPath)
	deviceBytes, deviceErr := getDeviceSize(devicePath)
	if err := errors.Join(mountedErr, deviceErr); err != nil || uint64(deviceBytes) <= mountedBytes {
		return err
	}
	storedBytes, err := readStoredXFSSize(devicePath)
	if err == nil && storedBytes != mountedBytes {
		return errGrowthPending
	}
	return err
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
	if err = callIoctl(directory, geometryRequest, unsafe.Pointer(&geometry)); err != nil {
		err = fmt.Errorf("read the XFS geometry of %s: %w", mountPath, err)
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
