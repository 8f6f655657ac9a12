package datapath

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// stampWatchDelay exceeds the interval of the clock's probes, so that a confirmation usually sends nothing.
	stampWatchDelay = 2500 * time.Millisecond
	// finalConfirmationTimeout bounds the delay of a writer's stop while the voters are unreachable.
	finalConfirmationTimeout = 500 * time.Millisecond
)

// runStampWatcher records stale stamps soon after their writes, and when the writer stops. Members that were paused
// with this machine accept them, and a recovery cannot find them, so they must not wait for a publish.
func (s *sequencer) runStampWatcher() {
	isPending := false
	for s.ctx.Err() == nil && notify.Wait(s.ctx, s.stampTaken) == nil {
		last := s.getLastWriteStamp()
		isPending = retry.Sleep(s.ctx, stampWatchDelay) != nil ||
			retry.UntilSuccess(s.ctx, func() error { return s.confirmStamps(s.ctx, last) }) != nil
	}
	if !isPending && len(s.stampTaken) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), finalConfirmationTimeout)
	defer cancel()
	if err := s.confirmStamps(ctx, s.getLastWriteStamp()); err != nil {
		s.logger.Debug("cannot confirm the last stamps of a stopped writer", "error", err)
	}
}

func (s *sequencer) getLastWriteStamp() clock.Timestamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.clock.lastWriteStamp
}
