package hashindex

import (
	"errors"
	"slices"
)

// Freeze selects the current state, together with the caller's metadata, for the
// next Flush. It does no I/O, and retains metadata.
func (x *Index) Freeze(metadata []byte) {
	x.updateVersion(func(next *version) {
		x.frozen = checkpoint{LiveCount: uint64(x.liveCount.Load()), Metadata: metadata}
		if next.memtables[0].getCount() > 0 {
			next.memtables = slices.Insert(next.memtables, 0, newMemtable())
		}
	})
}

// Flush makes the state of the last Freeze durable. It never waits for a merge.
// It calls yield between writes, and stops at its error. After an error the
// index is intact, and Flush may be called again.
func (x *Index) Flush(yield func() error) error {
	x.flushMutex.Lock()
	defer x.flushMutex.Unlock()
	x.mutex.RLock()
	state, memtables, hasRuns := x.frozen, x.current.memtables[1:], len(x.current.runs) > 0
	x.mutex.RUnlock()
	source, err := newMergeIterator(memtables, nil, AllPrefixes, hasRuns)
	if err != nil {
		return err
	}
	defer source.close()
	var output run
	for source.isValid {
		written, err := x.writeSegment(source, yield)
		if err != nil {
			return errors.Join(err, x.discardSegments(output.segments...))
		}
		output.segments = append(output.segments, written)
	}
	x.updateVersion(func(next *version) {
		x.flushed = state
		next.memtables = slices.Delete(next.memtables, len(next.memtables)-len(memtables), len(next.memtables))
		if len(output.segments) > 0 {
			next.runs = slices.Insert(next.runs, 0, output)
		}
	})
	return x.writeManifest()
}
