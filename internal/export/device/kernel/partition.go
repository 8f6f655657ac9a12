package kernel

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The layout of a partitioned NBD device. A later process serves the same device, so the values are a format.
const (
	// DiskSizeBytes exceeds the end of the largest volume's partition.
	DiskSizeBytes = 1 << 51
	// PartitionOffset is the offset of the volume's first byte.
	PartitionOffset = 1 << 20

	partitionNumber = 1
)

// SupportsPartitions reports whether the driver reserves device numbers for partitions. Otherwise the kernel
// reuses the lowest free one, and a stale device file, as in a container, would open another volume.
func (d Driver) SupportsPartitions() bool {
	maxPartitionCount, _ := os.ReadFile("/sys/module/nbd/parameters/max_part")
	return d == DriverNBD && string(maxPartitionCount) != "0\n"
}

// resizePartition also adds a missing partition. It freezes no queue and takes no lock that Reconnect needs.
func (r controlRequest) resizePartition() error {
	// udev rescans a disk that was open for writing, which removes the partition for a moment.
	return useDescriptor("/dev/"+r.GetName(), os.O_RDONLY, func(disk int) error {
		// The page cache may hold a table with the former size, which partx would apply.
		if err := unix.IoctlSetInt(disk, unix.BLKFLSBUF, 0); err != nil {
			return fmt.Errorf("BLKFLSBUF: %w", err)
		}
		partition := unix.BlkpgPartition{Pno: partitionNumber, Start: PartitionOffset, Length: int64(r.SizeBytes)}
		if err := changePartition(disk, unix.BLKPG_ADD_PARTITION, &partition); !errors.Is(err, unix.EBUSY) {
			return err
		}
		return changePartition(disk, unix.BLKPG_RESIZE_PARTITION, &partition)
	})
}

func changePartition(disk int, command int32, partition *unix.BlkpgPartition) error {
	argument := unix.BlkpgIoctlArg{Op: command, Datalen: int32(unsafe.Sizeof(*partition)), Data: (*byte)(unsafe.Pointer(partition))}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(disk), unix.BLKPG, uintptr(unsafe.Pointer(&argument))); errno != 0 {
		return fmt.Errorf("BLKPG command %d: %w", command, errno)
	}
	return nil
}
