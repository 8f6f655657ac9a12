package logstore

import (
	"slices"
	"sort"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
)

// segment is the in-memory state of one segment. Store.mutex guards it.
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
}

// location is the position of a synced batch.
type location struct {
	first, end   id.Sequence
	file         *logFile
	offset, size int32
	isContinued  bool
	summary      string
}

func newLocation(batch Batch, file *logFile, offset int) location {
	return location{
		first: batch.First, end: batch.GetEnd(), isContinued: batch.Continued,
		file: file, offset: int32(offset), size: int32(entryHeaderSize + len(batch.Body)),
	}
}

// findLocation returns the index of the first batch that ends after sequence.
func (g *segment) findLocation(sequence id.Sequence) int {
	return sort.Search(len(g.locations), func(index int) bool { return g.locations[index].end > sequence })
}

// hasIntactCopy reports whether the batch of other is indexed in a file without damage.
func (g *segment) hasIntactCopy(other location) bool {
	index := g.findLocation(other.first)
	return index < len(g.locations) && g.locations[index].first == other.first && !g.locations[index].file.isDamaged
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
func (s *Store) ensureSegmentLocked(volume id.Volume, segmentID id.Segment) *segment {
	target := s.segments[segmentID]
	if target == nil {
		target = &segment{id: segmentID, volume: volume}
		s.segments[segmentID] = target
	}
	return target
}

// insertLocationLocked indexes a synced batch. A second copy of a batch replaces the first.
func (s *Store) insertLocationLocked(target *segment, added location) {
	if added.end-1 <= target.published {
		return
	}
	added.file.liveBytes += int64(added.size)
	s.liveBytes += int64(added.size)
	index := target.findLocation(added.first)
	if index < len(target.locations) && target.locations[index].first == added.first {
		s.releaseLocationLocked(target.locations[index])
		target.locations[index] = added
		return
	}
	target.locations = slices.Insert(target.locations, index, added)
}

func (s *Store) releaseLocationLocked(released location) {
	released.file.liveBytes -= int64(released.size)
	s.liveBytes -= int64(released.size)
	if released.file.liveBytes == 0 && released.file != s.activeFile {
		notify.Send(s.wakeAllocator)
	}
}

func (s *Store) trimSegmentLocked(target *segment, through id.Sequence) {
	target.published = max(target.published, through)
	for len(target.locations) > 0 && target.locations[0].end-1 <= through {
		s.releaseLocationLocked(target.locations[0])
		target.locations = target.locations[1:]
	}
	if target.isDamaged && target.damagedEnd-1 <= through {
		target.isDamaged = false
		notify.Send(s.wakeAllocator) // It restores the boot history.
	}
	if len(target.locations) == 0 {
		target.locations = nil
	}
}
