package hashindex

import (
	"iter"
	"slices"
	"sync/atomic"
)

// version is the immutable structure of the index. Both lists are ordered from the newest.
type version struct {
	// memtables[0] receives changes. The others are frozen.
	memtables      []*memtable
	runs           []run
	referenceCount atomic.Int32
}

func listSegments(runs []run) iter.Seq[*segment] {
	return func(yield func(*segment) bool) {
		for i := range runs {
			for _, s := range runs[i].segments {
				if !yield(s) {
					return
				}
			}
		}
	}
}

// acquireVersion returns the current version, whose segments stay open until its release.
func (x *Index) acquireVersion() *version {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	x.current.referenceCount.Add(1)
	return x.current
}

// retainSegments gives a new version its first reference.
func (v *version) retainSegments() {
	v.referenceCount.Store(1)
	for s := range listSegments(v.runs) {
		s.referenceCount.Add(1)
	}
}

func (v *version) release() {
	if v.referenceCount.Add(-1) > 0 {
		return
	}
	for s := range listSegments(v.runs) {
		if s.referenceCount.Add(-1) == 0 {
			s.close()
		}
	}
}

// updateVersion installs an edited copy of the current version. It calls edit with x.mutex held.
func (x *Index) updateVersion(edit func(next *version)) {
	x.mutex.Lock()
	previous := x.current
	x.current = &version{memtables: slices.Clone(previous.memtables), runs: slices.Clone(previous.runs)}
	edit(x.current)
	x.current.retainSegments()
	x.mutex.Unlock()
	previous.release()
}
