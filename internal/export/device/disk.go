package device

import (
	"context"
	"fmt"
	"syscall"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/device/kernel"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

var errOutsidePartition = fmt.Errorf("write outside the volume's partition: %w", syscall.EPERM)

// partitionedDisk is a Backend of constant size whose only partition is another Backend. The rest is read-only, and
// zero except for a partition table with the present size, so that a rescan by any program finds the same partition.
type partitionedDisk struct {
	blockio.Backend
	device kernel.Device
}

// GetSize implements blockio.Backend.
func (*partitionedDisk) GetSize() uint64 { return kernel.DiskSizeBytes }

func (d *partitionedDisk) isInPartition(offset block.Offset, length uint64) bool {
	return offset >= kernel.PartitionOffset && uint64(offset)+length <= kernel.PartitionOffset+d.Backend.GetSize()
}

// StartWrite implements blockio.Backend.
func (d *partitionedDisk) StartWrite(client *scheduling.Client, offset block.Offset, data []byte, done func(error)) {
	if !d.isInPartition(offset, uint64(len(data))) {
		done(errOutsidePartition)
		return
	}
	d.Backend.StartWrite(client, offset-kernel.PartitionOffset, data, done)
}

// StartZero implements blockio.Backend.
func (d *partitionedDisk) StartZero(client *scheduling.Client, offset block.Offset, length uint64, done func(error)) {
	if !d.isInPartition(offset, length) {
		done(errOutsidePartition)
		return
	}
	d.Backend.StartZero(client, offset-kernel.PartitionOffset, length, done)
}

// StartRead implements blockio.Backend.
func (d *partitionedDisk) StartRead(ctx context.Context, offset block.Offset, buffer []byte, done func(error)) {
	if d.isInPartition(offset, uint64(len(buffer))) {
		d.Backend.StartRead(ctx, offset-kernel.PartitionOffset, buffer, done)
		return
	}
	// findOverlap returns the part of buffer that lies in a region of the disk, and its offset in that region.
	findOverlap := func(regionStart block.Offset, length uint64) ([]byte, block.Offset) {
		start, end := max(offset, regionStart), min(offset+block.Offset(len(buffer)), regionStart+block.Offset(length))
		if start >= end {
			return nil, 0
		}
		return buffer[start-offset : end-offset], start - regionStart
	}
	clear(buffer)
	sizeBytes := d.Backend.GetSize()
	for regionStart, content := range encodePartitionTable(d.device, sizeBytes) {
		overlap, contentOffset := findOverlap(regionStart, uint64(len(content)))
		copy(overlap, content[contentOffset:])
	}
	overlap, volumeOffset := findOverlap(kernel.PartitionOffset, sizeBytes)
	if len(overlap) == 0 {
		done(nil)
		return
	}
	d.Backend.StartRead(ctx, volumeOffset, overlap, done)
}

// ListExtents reports the whole range as allocated.
func (*partitionedDisk) ListExtents(_ context.Context, _ block.Offset, length uint64, visit func(length uint64, allocated bool) bool) error {
	visit(length, true)
	return nil
}
