package repair

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const (
	// comparisonInterval is the mean time between comparisons that no event calls
	// for. They complete the puts that a failed client left on one or two owners.
	comparisonInterval  = 6 * time.Hour
	sweepPollInterval   = 100 * time.Millisecond
	lossScrubInterval   = time.Minute
	backlogPollInterval = 20 * time.Millisecond
)

// scrubFunc is blockstore.Store.Scrub or ScrubUrgently.
type scrubFunc func(context.Context) (blockstore.ScrubResult, error)

type nodeScrubResult struct {
	CorruptCopyCount, CopiedBlockCount uint64
	// IsCompared means that the node has completed the repair of each of its partitions.
	IsCompared bool `cbor:",omitempty"`
}

// handleScrubNode verifies this node's packs, and then attempts the repair of each of its partitions.
func (s *Service) handleScrubNode(ctx context.Context, _ id.Node, _ struct{}) (nodeScrubResult, error) {
	copiedBefore := s.copiedBlockCount.Load()
	scrubbed, err := s.scrubStore(ctx, s.config.Store.Scrub)
	if err == nil {
		err = s.replaceListedCopies(ctx)
	}
	if err == nil {
		err = s.waitForSweeps(ctx)
	}
	s.backlog.requestAll()
	for err == nil && s.backlog.hasAwaitedWork() {
		err = retry.Sleep(ctx, backlogPollInterval)
	}
	return nodeScrubResult{
		CorruptCopyCount: scrubbed.CorruptCount, CopiedBlockCount: s.copiedBlockCount.Load() - copiedBefore, IsCompared: !s.backlog.hasUncomparedPartition(),
	}, err
}

// scrubStore finds corrupt copies that nobody reads. The store reports them through ReportLoss.
func (s *Service) scrubStore(ctx context.Context, scrub scrubFunc) (blockstore.ScrubResult, error) {
	s.runningScrubCount.Add(1)
	defer s.runningScrubCount.Add(-1)
	result, err := scrub(ctx)
	if err == nil && s.hasUnscrubbedLoss.Swap(false) {
		notify.Send(s.needsNewSerial) // Until then, a restart would repeat the scrub.
	}
	if err == nil && s.config.ScrubLog != nil {
		err = s.config.ScrubLog(ctx)
	}
	return result, err
}

// scrubUntilComplete repeats a scrub that a recovery of the store has interrupted.
func (s *Service) scrubUntilComplete(ctx context.Context, scrub scrubFunc, retryDelay time.Duration) {
	for {
		result, err := s.scrubStore(ctx, scrub)
		if err == nil {
			s.config.Logger.Info("scrubbed the block store", "verified_count", result.VerifiedCount, "corrupt_count", result.CorruptCount)
			return
		}
		if retry.Sleep(ctx, retryDelay) != nil {
			return
		}
		s.config.Logger.Warn("scrub of the block store failed; retrying", "error", err)
	}
}

func (s *Service) scrubPeriodically(ctx context.Context) error {
	return runPeriodically(ctx, s.config.ScrubInterval, func() { s.scrubUntilComplete(ctx, s.config.Store.Scrub, lossScrubInterval) })
}

// scrubAfterLosses does not wait for the periodic scrub, because a disk with one bad copy usually has more.
func (s *Service) scrubAfterLosses(ctx context.Context) error {
	return runPeriodically(ctx, lossScrubInterval, func() {
		if (s.hasUnscrubbedLoss.Load() || s.config.Store.NeedsScrub()) && s.runningScrubCount.Load() == 0 {
			s.scrubUntilComplete(ctx, s.config.Store.Scrub, lossScrubInterval)
		}
	})
}

func (s *Service) comparePeriodically(ctx context.Context) error {
	return runPeriodically(ctx, comparisonInterval, func() {
		if s.waitForSweeps(ctx) == nil {
			s.backlog.requestAll()
		}
	})
}

// waitForSweeps postpones a comparison that would copy garbage back.
func (s *Service) waitForSweeps(ctx context.Context) (err error) {
	for err == nil && s.config.IsSweeping != nil && s.config.IsSweeping() {
		err = retry.Sleep(ctx, sweepPollInterval)
	}
	return err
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
