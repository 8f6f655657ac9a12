package csi

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// trimBatchSize is the number of discards that a commit may have to wait for. The loop driver passes on one at a time,
	// and nothing else meanwhile. See journal/bugs/xfs-discard-stalls-commits.md.
	trimBatchSize = 4
	// maxTrimBatchRate limits the batches per second of all volumes on a machine.
	maxTrimBatchRate = 500
	// discardTimeout ends the wait for a batch whose discards the device's statistics do not show.
	discardTimeout = time.Second
)

// Values from include/uapi/linux/fs.h and fsmap.h.
const (
	ioctlTrim        = 0xc0185879
	ioctlThaw        = 0xc0045878
	ioctlGetExtents  = 0xc0c0583b
	flagSpecialOwner = 0x10
	ownerFree        = 1
)

// extentRecord is struct fsmap.
type extentRecord struct {
	device, flags                     uint32
	start, owner, ownerOffset, length uint64
	_                                 [3]uint64
}

// extentQuery is struct fsmap_head with its records.
type extentQuery struct {
	_                     [2]uint32
	capacity, recordCount uint32
	_                     [6]uint64
	lowKey, highKey       extentRecord
	records               [256]extentRecord
}

// trimFilesystem is fstrim in batches, which keep the device busy for at most half of the time. The list
// of extents only sizes the batches: the file system decides what is free when it discards.
func trimFilesystem(ctx context.Context, mountPath string, limiter *rate.Limiter) (err error) {
	directory, err := os.Open(mountPath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	query := &extentQuery{highKey: extentRecord{device: math.MaxUint32, flags: math.MaxUint32, start: math.MaxUint64, owner: math.MaxUint64, ownerOffset: math.MaxUint64}}
	query.capacity = uint32(len(query.records))
	for ctx.Err() == nil {
		if err := callIoctl(directory, ioctlGetExtents, unsafe.Pointer(query)); err != nil {
			return fmt.Errorf("list the extents of %s: %w", mountPath, err)
		}
		records := query.records[:query.recordCount]
		if len(records) == 0 {
			return nil
		}
		query.lowKey = records[len(records)-1]
		records = slices.DeleteFunc(records, func(record extentRecord) bool { return record.flags&flagSpecialOwner == 0 || record.owner != ownerFree })
		for batch := range slices.Chunk(records, trimBatchSize) {
			if err := limiter.Wait(ctx); err != nil {
				return err
			}
			if err := trimBatch(ctx, directory, batch); err != nil {
				return fmt.Errorf("trim %s at offset %d: %w", mountPath, batch[0].start, err)
			}
		}
	}
	return ctx.Err()
}

// trimBatch waits for the discards, which XFS only submits, and then for as long again.
func trimBatch(ctx context.Context, directory *os.File, batch []extentRecord) error {
	var attributes unix.Stat_t
	if err := unix.Fstat(int(directory.Fd()), &attributes); err != nil {
		return err
	}
	start, earlierBytes, last := time.Now(), readDiscardedBytes(attributes.Dev), batch[len(batch)-1]
	// ext4 replaces length with the number of bytes that it has discarded. XFS does not.
	trimRange := struct{ start, length, _ uint64 }{start: batch[0].start, length: last.start + last.length - batch[0].start}
	if err := callIoctl(directory, ioctlTrim, unsafe.Pointer(&trimRange)); err != nil {
		return err
	}
	var freeBytes uint64
	for _, extent := range batch {
		freeBytes += extent.length
	}
	for readDiscardedBytes(attributes.Dev)-earlierBytes < min(freeBytes, trimRange.length) && time.Since(start) < discardTimeout {
		if err := retry.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	return retry.Sleep(ctx, time.Since(start))
}

// readDiscardedBytes returns the total of a device's completed discards, or 0 if it has no statistics.
func readDiscardedBytes(deviceNumber uint64) uint64 {
	const sectorsField, sectorSize = 13, 512
	content, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(deviceNumber), unix.Minor(deviceNumber)))
	fields := strings.Fields(string(content))
	if len(fields) <= sectorsField {
		return 0
	}
	sectorCount, _ := strconv.ParseUint(fields[sectorsField], 10, 64)
	return sectorCount * sectorSize
}

func callIoctl(file *os.File, request uintptr, argument unsafe.Pointer) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), request, uintptr(argument)); errno != 0 {
		return errno
	}
	return nil
}
