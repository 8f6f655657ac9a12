package destage

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/blockstore"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/retry"
)

// GetFullDuration reports whether the pool refuses this node's puts, and for how long it has.
func (s *Service) GetFullDuration() (duration time.Duration, isFull bool) {
	since := s.fullSince.Load()
	if since == nil {
		return 0, false
	}
	return time.Since(*since), true
}

// Run probes a full pool until it has space again, and returns when ctx ends. Writers
// accept no data in the meantime, which bounds their use of the reserve to one log tail.
func (s *Service) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.becameFull:
		}
		s.isPoolFull.Set(1)
		s.config.Logger.Error("block pool is full, so writes are refused; add nodes or disks, or purge volumes and run garbage collection")
		if retry.UntilSuccess(ctx, func() error { return s.putProbeBlock(ctx) }) != nil {
			return
		}
		s.fullSince.Store(nil)
		s.isPoolFull.Set(0)
		s.config.Logger.Info("block pool has free space, so writes are accepted")
	}
}

// putProbeBlock puts random content, because a deduplicated put needs no space.
func (s *Service) putProbeBlock(ctx context.Context) error {
	content := make([]byte, block.Size)
	_, _ = rand.Read(content) // crypto/rand.Read never returns an error.
	_, err := s.config.Pool.Put(ctx, []block.Block{block.New(content)})
	return err
}

// callWithReserveFallback repeats put with access to the reserve if the pool is full.
func callWithReserveFallback[T any](ctx context.Context, s *Service, reserve blockstore.Reserve, put func(context.Context) (T, error)) (T, error) {
	result, err := put(ctx)
	if !errors.Is(err, pool.ErrFull) {
		return result, err
	}
	if s.fullSince.CompareAndSwap(nil, new(time.Now())) {
		s.becameFull <- struct{}{} // Run takes each signal before it resets fullSince.
	}
	return put(pool.WithReserve(ctx, reserve))
}
