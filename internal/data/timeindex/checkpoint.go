package timeindex

import (
	"math"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	// levelCount is five runs, of which level 0 is the newest, plus the base.
	levelCount = 6
	// baseLevel holds no zero extents: a block that no level maps reads as zeros.
	baseLevel = levelCount - 1
	// maxRangeLength is maxRangeIntervals of the default geometry.
	maxRangeLength = 1 << 17
	// rangesMarker is no valid size. It starts a checkpoint that has ranges.
	rangesMarker = math.MaxUint64
)

// checkpoint is a stored state of a volume.
type checkpoint struct {
	sizeBytes uint64
	levels    [levelCount]runRef
	// ranges are replayed over levels, in order. They spare a restore or clone on a full pool the pages of a flush.
	ranges []recordRange
}

// clearTopLevel moves the runs above the first empty level down by one, so that a flush rewrites none
// of their pages. It does nothing without such a level, or if level 0 has a long zero extent, which merges expect there.
func (c *checkpoint) clearTopLevel() {
	for level := range baseLevel {
		if c.levels[level].isEmpty() && !c.levels[0].hasLongZero {
			copy(c.levels[1:], c.levels[:level])
			c.levels[0] = runRef{}
			return
		}
	}
}

func appendCheckpoint(output []byte, c *checkpoint) []byte {
	if len(c.ranges) > 0 {
		output = appendUvarints(output, rangesMarker, uint64(len(c.ranges)))
		for _, records := range c.ranges {
			output = append(appendUvarints(output, records.start, records.end-records.start), records.root[:]...)
		}
	}
	output = appendUvarints(output, c.sizeBytes)
	for _, run := range &c.levels {
		if output = appendUvarints(output, run.extentCount); run.extentCount > 0 {
			output = appendUvarints(output, uint64(run.first), uint64(run.end), uint64(run.slotCount), uint64(run.height), encodeBool(run.hasLongZero))
			output = append(output, run.hash[:]...)
		}
	}
	return output
}

func (d *decoder) readCheckpoint() checkpoint {
	c := checkpoint{sizeBytes: d.readUvarint()}
	if c.sizeBytes == rangesMarker {
		for range d.readBounded("range count", maxRangeCount) {
			start := d.readBounded("range start", math.MaxInt64)
			c.ranges = append(c.ranges, recordRange{start: start, end: start + d.readBounded("range length", maxRangeLength), root: d.readHash()})
		}
		c.sizeBytes = d.readBounded("size", rangesMarker-1)
	}
	for level := range c.levels {
		if extentCount := d.readUvarint(); extentCount > 0 {
			c.levels[level] = runRef{
				extentCount: extentCount,
				span:        span{block.Index(d.readUvarint()), block.Index(d.readUvarint())},
				slotCount:   uint16(d.readBounded("slot count", math.MaxUint16)),
				height:      uint8(d.readBounded("run height", math.MaxUint8)),
				hasLongZero: d.readBool(),
				hash:        d.readHash(),
			}
			d.checkSpan(c.levels[level].span)
		}
	}
	return c
}
