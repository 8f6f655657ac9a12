package blockstore

import (
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	probeName          = "PROBE"
	writeProbeInterval = time.Second
)

// probeWrites sets isUnwritable after a failed write, for as long as no disk accepts a small file.
// It must probe, because a store that is reported as unavailable receives no puts.
func (s *Store) probeWrites() {
	for {
		select {
		case <-s.hasWriteFailure:
		case <-s.lifetime.Done():
			return
		}
		for s.updateWritability() {
			if retry.Sleep(s.lifetime, writeProbeInterval) != nil {
				return
			}
		}
	}
}

func (s *Store) updateWritability() (isUnwritable bool) {
	err := s.writeToDisks((*disk).writeProbe)
	isUnwritable = err != nil && isDiskFault(err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isUnwritable != isUnwritable {
		s.isUnwritable = isUnwritable
		s.signalAvailabilityChange()
	}
	return isUnwritable
}
