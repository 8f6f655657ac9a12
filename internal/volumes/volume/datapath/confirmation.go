package datapath

import (
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

// A recovery refuses the instants of every write that may have missed a step of cluster time. A writer that has followed
// the step therefore stores Volume.ConfirmedTimestamp, without waiting for the publish of its tail.
const (
	// confirmationPeriod covers the windows in which other nodes see the same step. A recovery knows only those.
	confirmationPeriod = retention.MaxStepLag + maxCommitWait
	// confirmationInterval is the least time between two stores.
	confirmationInterval = 500 * time.Millisecond
)

// confirmationState is guarded by the mutex.
type confirmationState struct {
	acknowledged, stored clock.Timestamp
	// Each acknowledged write needs a store until stored has reached periodEnd.
	periodEnd   clock.Timestamp
	storeNeeded signal
}

func (c *confirmationState) noteStep(step clock.Step) {
	c.periodEnd = step.GetEnd().Add(confirmationPeriod)
}

func (c *confirmationState) noteAcknowledgement(timestamp clock.Timestamp) {
	if c.acknowledged = timestamp; c.stored < c.periodEnd {
		c.storeNeeded.notify()
	}
}

// runConfirmations stores Volume.ConfirmedTimestamp until the writer stops. No write waits for it.
func (s *sequencer) runConfirmations() {
	for notify.Wait(s.ctx, s.confirmations.storeNeeded) == nil {
		s.retryUntilStopped("confirm timestamps", s.storeConfirmedTimestamp)
		_ = retry.Sleep(s.ctx, confirmationInterval) // The next wait fails if s.ctx has ended.
	}
}

func (s *sequencer) storeConfirmedTimestamp() error {
	s.mutex.Lock()
	state := s.confirmations
	s.mutex.Unlock()
	if state.stored >= min(state.acknowledged, state.periodEnd) {
		return nil
	}
	if err := s.confirmTimestamps(s.ctx, state.acknowledged); err != nil {
		return err
	}
	_, err := s.config.Catalog.UpdateVolume(s.ctx, catalog.Volume{ID: s.volumeID}, func(volume *catalog.Volume) error {
		volume.ConfirmedTimestamp = state.acknowledged
		return s.checkEpoch(*volume)
	})
	if s.stopIfFatal(err); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.confirmations.stored = state.acknowledged
	return nil
}
