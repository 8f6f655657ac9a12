package repair

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/retry"
)

const (
	// comparisonInterval is the mean time between comparisons that no event calls
	// for. They complete the puts that a failed client left on one or two owners.
	comparisonInterval  = 6 * time.Hour
	sweepPollInterval   = time.Minute
	backlogPollInterval = 20 * time.Millisecond
)

type nodeScrubResult struct {
	CorruptCopyCount, CopiedBlockCount uint64
}

// handleScrubNode verifies this node's packs, and then attempts the repair of each of its partitions.
func (s *Service) handleScrubNode(ctx context.Context, _ id.Node, _ struct{}) (nodeScrubResult, error) {
	copiedBefore := s.copiedBlockCount.Load()
	scrubbed, err := s.config.Store.Scrub(ctx)
	s.backlog.requestAll()
	for err == nil && s.backlog.hasAwaitedWork() {
		err = retry.Sleep(ctx, backlogPollInterval)
	}
	return nodeScrubResult{CorruptCopyCount: scrubbed.CorruptCount, CopiedBlockCount: s.copiedBlockCount.Load() - copiedBefore}, err
}

// scrubPeriodically finds corrupt copies that nobody reads. The store reports them through ReportLoss.
func (s *Service) scrubPeriodically(ctx context.Context) error {
	return runPeriodically(ctx, s.config.ScrubInterval, func() {
		if result, err := s.config.Store.Scrub(ctx); err == nil {
			s.config.Logger.Info("scrubbed the block store", "verified_count", result.VerifiedCount, "corrupt_count", result.CorruptCount)
		} else if ctx.Err() == nil {
			s.config.Logger.Warn("scrub of the block store failed", "error", err)
		}
	})
}

func (s *Service) comparePeriodically(ctx context.Context) error {
	return runPeriodically(ctx, comparisonInterval, func() {
		for s.config.IsSweeping != nil && s.config.IsSweeping() { // A comparison would copy the garbage back.
			if retry.Sleep(ctx, sweepPollInterval) != nil {
				return
			}
		}
		s.backlog.requestAll()
	})
}

// runPeriodically starts at a random phase, so that the nodes do not run together
// and a node that restarts often still runs at the same mean rate.
func runPeriodically(ctx context.Context, interval time.Duration, run func()) error {
	for delay := rand.N(interval); ; delay = interval {
		if err := retry.Sleep(ctx, delay); err != nil {
			return err
		}
		run()
	}
}
