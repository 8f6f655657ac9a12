package logstore

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// monitor finds the faults that no request reports. It is separate from the maintainer, which can wait for a scrub.
type monitor struct {
	*committer
	// probeError is the result of the last probeCommits. shared.mutex guards it.
	probeError error
}

func (m *monitor) run() {
	removed := make(chan struct{}, 1)
	if m.config.FS == vfs.Default {
		if stop, err := fileio.WatchRemovals(m.config.Directory, func() { notify.Send(removed) }); err == nil { // The timer remains otherwise.
			defer stop()
		}
	}
	for m.waitForFileCheck(removed) {
		endOperation := m.stalls.TrackOperation(m.config.Directory)
		m.table.checkAllLinks()
		_ = m.table.storeSuperblock(true) // Its reads reveal a stall of an idle disk. The next check repeats a failed write.
		err := m.probeCommits()
		endOperation()
		if !isDiskFailure(err) {
			err = nil
		}
		m.mutex.Lock()
		m.probeError = err
		m.mutex.Unlock()
	}
}

// GetFailure returns an error while the store is not loaded, its disk is stalled, or its commits keep failing for
// another reason than a lack of space. It does no I/O, and a failure discards nothing.
func (s *Store) GetFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return cmp.Or(s.loadErr, s.stalls.GetError(), s.monitor.probeError)
}

// HasDamagedSegment reports whether the store has lost its copy of a record that may be unpublished.
func (s *Store) HasDamagedSegment() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.index.hasDamagedSegmentLocked()
}

// HasDamagedFile reports whether a file remains whose batches are no copies, or that the next start would take for a new loss.
func (s *Store) HasDamagedFile() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.table.stored.HasDiscardedRecords ||
		slices.ContainsFunc(s.table.files, func(file *logFile) bool { return file.isDamaged && (!file.isUndecided || file.liveBytes > 0) })
}
