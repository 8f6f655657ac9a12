package logstore

import (
	"slices"
	"sort"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
)

// index has the locations of all synced batches. shared.mutex guards it.
type index struct {
	*shared
	segments  map[id.Segment]*segment
	liveBytes int64
}

// segment is the in-memory state of one segment. shared.mutex guards it.
type segment struct {
	id     id.Segment
	volume id.Volume
	// locations is sorted by sequence. A member need not hold every batch.
	locations []location
	// published is the sequence through which batches are discarded.
	published id.Sequence
	// acknowledged is the highest sequence that the writer reported as durable.
	acknowledged id.Sequence
	isWritable   bool
	isUsed       bool
	// isDamaged is true from the discard of a corrupt batch until the records before damagedEnd are published.
	isDamaged  bool
	damagedEnd id.Sequence
	// pendingCount is the number of batches that are queued or in flight. idleWaiters run once it is zero.
	pendingCount int
	idleWaiters  []func(error)
}

// location is the position of a synced batch.
type location struct {
	first, end id.Sequence
	file       *logFile
	// offset is the stream offset of the body, and size includes the entry's header.
	offset, size int32
	isContinued  bool
	summary      string
}

func (l *location) getBodySize() int { return int(l.size) - entryHeaderSize }

// locateBatch returns the index entry of a batch whose body is at bodyOffset in file.
func (x *index) locateBatch(batch Batch, file *logFile, bodyOffset int) location {
	located := location{
		first: batch.First, end: batch.GetEnd(), isContinued: batch.Continued,
		file: file, offset: int32(bodyOffset), size: int32(entryHeaderSize + len(batch.Body)),
	}
	if x.config.Summarize != nil {
		located.summary = x.config.Summarize(batch)
	}
	return located
}

// findLocation returns the index of the first batch that ends after sequence.
func (g *segment) findLocation(sequence id.Sequence) int {
	return sort.Search(len(g.locations), func(position int) bool { return g.locations[position].end > sequence })
}

// selectRun returns the consecutive locations that start with the one containing from. It stops
// at a gap, at the exclusive sequence end, or once their sizes reach maxBytes. The result aliases g.locations.
func (g *segment) selectRun(from, end id.Sequence, maxBytes int, getSize func(*location) int) []location {
	run, count := g.locations[g.findLocation(from):], 0
	for size := 0; count < len(run) && run[count].first <= from && from < end && size < maxBytes; count++ {
		from, size = run[count].end, size+getSize(&run[count])
	}
	return run[:count]
}

func (g *segment) listRuns() []Run {
	var runs []Run
	for _, stored := range g.locations {
		if len(runs) == 0 || runs[len(runs)-1].End != stored.first {
			runs = append(runs, Run{First: stored.first})
		}
		run := &runs[len(runs)-1]
		run.End = stored.end
		if !stored.isContinued {
			run.RequestEnd = stored.end
		}
	}
	return runs
}

// ensureSegmentLocked returns a segment, which it creates sealed if it is unknown.
func (x *index) ensureSegmentLocked(volume id.Volume, segmentID id.Segment) *segment {
	target := x.segments[segmentID]
	if target == nil {
		target = &segment{id: segmentID, volume: volume}
		x.segments[segmentID] = target
	}
	return target
}

// insertLocationLocked indexes a synced batch. A second copy of a batch replaces the first.
func (x *index) insertLocationLocked(target *segment, added location) {
	if added.end-1 <= target.published {
		return
	}
	added.file.liveBytes += int64(added.size)
	x.liveBytes += int64(added.size)
	position := target.findLocation(added.first)
	if position < len(target.locations) && target.locations[position].first == added.first {
		x.releaseLocationLocked(target.locations[position])
		target.locations[position] = added
		return
	}
	target.locations = slices.Insert(target.locations, position, added)
}

// insertLoadedLocationLocked keeps an indexed copy in a file without damage. The loss of the kept copy counts for the starts of both.
func (x *index) insertLoadedLocationLocked(target *segment, loaded location) {
	if position := target.findLocation(loaded.first); position < len(target.locations) && target.locations[position].first == loaded.first {
		indexed := target.locations[position].file
		start := max(indexed.record.Start, loaded.file.record.Start)
		if !indexed.isDamaged {
			indexed.record.Start = start
			return
		}
		loaded.file.record.Start = start
	}
	x.insertLocationLocked(target, loaded)
}

func (x *index) releaseLocationLocked(released location) {
	released.file.liveBytes -= int64(released.size)
	x.liveBytes -= int64(released.size)
	x.reportIfUnusedLocked(released.file)
}

func (x *index) reportIfUnusedLocked(file *logFile) {
	if file.state == fileRetired && file.isUnused() {
		notify.Send(x.wakeAllocator)
	}
}

func (x *index) hasDamagedSegmentLocked() bool {
	for _, stored := range x.segments {
		if stored.isDamaged {
			return true
		}
	}
	return false
}

func (x *index) trimSegmentLocked(target *segment, through id.Sequence) {
	target.published = max(target.published, through)
	for len(target.locations) > 0 && target.locations[0].end-1 <= through {
		x.releaseLocationLocked(target.locations[0])
		target.locations = target.locations[1:]
	}
	if target.isDamaged && target.damagedEnd-1 <= through {
		target.isDamaged = false
		notify.Send(x.wakeAllocator) // It updates the superblock.
	}
	if len(target.locations) == 0 {
		target.locations = nil
	}
}
