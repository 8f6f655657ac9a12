package migration

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/hint"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	// reportTimeout is how long a status waits for the destination.
	reportTimeout = 3 * time.Second
	// maxEstimatedFraction is shown while the work exceeds its estimate.
	maxEstimatedFraction = 0.99
)

// Status is a move with the destination's report on it.
type Status struct {
	Move registry.Move
	Report
}

// Reporter describes the progress of moves.
type Reporter struct {
	*core
}

// EstimateCompletion returns how far the warm-up or the hydration is. remaining is zero if it is unknown.
func (s Status) EstimateCompletion() (fraction float64, remaining time.Duration) {
	doneCount, totalCount := s.Progress.HydratedBlockCount, s.Move.BlockCount
	// The walk follows the hot set and passes its blocks again, so they fill a share of what it has left.
	warmedShare := min(float64(s.Progress.WarmedDataCount)/float64(max(totalCount, 1)), 1)
	switch state := s.Move.State; {
	case state == registry.Releasing, state == registry.Completed, !state.IsImported() && s.Progress.IsWarm:
		return 1, 0
	case !state.IsImported():
		doneCount, totalCount, warmedShare = s.Progress.WarmedBlockCount, s.Progress.HotBlockCount, 0
	case doneCount == 0: // BlocksPerSecond is still that of the hot set.
		doneCount, warmedShare = s.Progress.WarmedDataCount, 0
	}
	if rate := s.Progress.BlocksPerSecond; rate >= 1 && totalCount > doneCount {
		remaining = time.Duration(min(float64(totalCount-doneCount)/rate+1, 1e9)) * time.Second
	}
	fraction = float64(doneCount) / float64(max(totalCount, 1))
	return min(warmedShare+(1-warmedShare)*fraction, maxEstimatedFraction), remaining
}

// GetStatuses adds the reports to moves. A destination that does not answer shows as Progress.Failure.
func (s *Reporter) GetStatuses(ctx context.Context, moves []registry.Move) []Status {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	statuses := make([]Status, len(moves))
	var reports sync.WaitGroup
	for index, move := range moves {
		reports.Go(func() {
			report, err := s.getReport(ctx, move)
			if err != nil && !move.State.IsFinal() {
				report.Progress.Failure = fmt.Sprintf("the destination sent no report: %v", err)
			}
			statuses[index] = Status{Move: move, Report: report}
		})
	}
	reports.Wait()
	return statuses
}

func (s *Reporter) getReport(ctx context.Context, move registry.Move) (report Report, err error) {
	if move.Direction == registry.Outgoing {
		return callPeer[Report](ctx, s.core, move.Peer, reportMethod, move.ID)
	}
	if report.Progress, err = s.Registry.GetProgress(ctx, move.ID); err != nil || !move.State.IsImported() {
		return report, err
	}
	record, err := s.Catalog.GetVolume(ctx, move.Volume)
	if err == nil {
		report.Volume = new(s.Volumes.DescribeRecord(record))
	} else if errors.Is(err, catalog.ErrNotFound) {
		err = nil
	}
	return report, err
}

func (s *Reporter) handleReport(ctx context.Context, peer string, moveID id.Move) (Report, error) {
	move, err := s.getPeerMove(ctx, peer, moveID, registry.Incoming)
	if err != nil {
		return Report{}, err
	}
	report, err := s.getReport(ctx, move)
	report.Progress.Failure = hint.AddCluster(report.Progress.Failure, s.Cluster)
	return report, err
}
