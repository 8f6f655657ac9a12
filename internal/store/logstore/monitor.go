package logstore

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// GetFailure returns an error while the store's disk is stalled, or its commits keep failing for
// another reason than a lack of space. It does no I/O, and a failure discards nothing.
func (s *Store) GetFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return cmp.Or(s.stalls.GetError(), s.probeError)
}

// runUnlessStalled is operation, but returns the error of a stalled disk instead of waiting for it. operation is then canceled.
func (s *Store) runUnlessStalled(ctx context.Context, operation func(context.Context) error) error {
	if err := s.stalls.GetError(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	s.mutex.Lock()
	if s.isClosed {
		result <- ErrClosed
	} else {
		s.workers.Go(func() { result <- operation(ctx) })
	}
	s.mutex.Unlock()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(fileCheckInterval):
			if err := s.stalls.GetError(); err != nil {
				return err
			}
		}
	}
}

// runDiskMonitor finds the faults that no request reports. It is separate from runFileReplacer, which can wait for a scrub.
func (s *Store) runDiskMonitor() {
	for s.waitForFileCheck() {
		endOperation := s.stalls.TrackOperation(s.config.Directory)
		s.checkAllLinks()
		_ = errors.Join(s.scrubCounts(), s.scrubHistory()) // Their reads reveal a stall of an idle disk. The next check repeats a failed write.
		err := s.probeCommits()
		endOperation()
		if !isDiskFailure(err) {
			err = nil
		}
		s.mutex.Lock()
		s.probeError = err
		s.mutex.Unlock()
	}
}

func isDiskFailure(err error) bool { return err != nil && !errors.Is(err, unix.ENOSPC) }

// probeCommits waits for the queued commits. After a failure it commits an empty entry, because writers avoid a failed member.
func (s *Store) probeCommits() error {
	result := make(chan error, 1)
	s.mutex.Lock()
	switch {
	case s.isClosed:
		result <- nil
	case isDiskFailure(s.commitError) || isDiskFailure(s.allocationErr):
		s.enqueueBatchLocked(s.reserveGroupLocked, new(segment), Batch{}, func(err error) { result <- err })
		s.wakeCommitterLocked()
	case s.isCommitting || len(s.queue) > 0:
		s.enqueueBarrierLocked(func(error) { result <- nil })
	default:
		result <- nil
	}
	s.mutex.Unlock()
	return <-result
}
