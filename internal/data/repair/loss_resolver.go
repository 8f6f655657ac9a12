package repair

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

const (
	// resolverKey selects the node that resolves disk losses.
	resolverKey = 0x6c6f7373
	// resolveDelayPerNode times the node count is the least time between the resolver's status queries.
	resolveDelayPerNode = 10 * time.Millisecond
	// The delay grows to 1/resolveBackoffDivisor of the time that the losses have been unresolved, and to maxResolveBackoff times the least one.
	resolveBackoffDivisor, maxResolveBackoff = 10, 10
	// partialWalkInterval separates the walks that find blocks unavailable while former holders are down.
	partialWalkInterval = time.Minute
)

// resolveDiskLosses polls only on the selected node, and only while the set has a node or a walk is postponed.
func (s *Service) resolveDiskLosses(ctx context.Context) error {
	for startTime := time.Now(); ctx.Err() == nil; {
		membersChanged := s.config.Members.Changed()
		members := s.config.Members.GetSnapshot()
		if (len(s.diskLosses.getSet().nodes) > 0 || s.getDamage().needsAnotherWalk()) && members.SelectCoordinator(resolverKey) == s.self {
			if err := s.resolveIfRepaired(ctx); err != nil && ctx.Err() == nil {
				s.config.Logger.Warn("the check for lost blocks failed and will be retried", "error", err)
			}
			delay := time.Duration(members.CountNodes()) * resolveDelayPerNode
			_ = retry.Sleep(ctx, min(max(delay, time.Since(startTime)/resolveBackoffDivisor), maxResolveBackoff*delay)) // The loop checks ctx.
			continue
		}
		select {
		case <-membersChanged:
		case <-s.diskLosses.hasNewRecord:
		case <-ctx.Done():
		}
		startTime = time.Now()
	}
	return nil
}

// resolveIfRepaired resolves the losses that precede an instant at which the pool is repaired. Each block that
// they have left has three copies then, so the losses during their check start a new set.
func (s *Service) resolveIfRepaired(ctx context.Context) error {
	losses, err := s.diskLosses.fetchSet(ctx)
	if err != nil {
		return err
	}
	if len(losses.nodes) == 0 {
		return s.repeatPostponedWalk(ctx)
	}
	status := s.GetClusterStatus(ctx)
	if status.areTargetsRepaired { // A source may have reported before the last pull made it discard a corrupt copy.
		status = s.GetClusterStatus(ctx)
	}
	if slices.ContainsFunc(status.diskLosses, func(name id.Node) bool { return !slices.Contains(losses.nodes, name) }) {
		return nil
	}
	if !status.areTargetsRepaired {
		if status.isRepairedExceptAbsent && len(losses.nodes) >= placement.OwnerCount && len(losses.certain) == 0 {
			return s.checkCrashesEarly(ctx, losses)
		}
		return nil
	}
	if !status.isRepaired && (time.Now().Before(s.nextPartialWalk) || !s.backlog.getView().isReleaseBlockedBy(losses.nodes)) {
		return nil
	}
	if time.Now().Before(s.nextPartialWalk) && (len(s.ListAwaitedNodes()) > 0 || status.hasUnreadableDisk && s.getDamage().Unknown.Count > 0) {
		return nil
	}
	if status.isRepaired && len(losses.nodes) >= placement.OwnerCount && len(losses.certain) < placement.OwnerCount {
		return s.checkSuspectedLosses(ctx, losses, status)
	}
	if !status.isRepaired || len(losses.nodes) >= placement.OwnerCount {
		report, err := s.checkPartitions(ctx, nil, walkOptions{PullsData: true, TrustsRepair: true, UnequalPartitions: status.unequalPartitions})
		// A walk ends at a lost index page, so a holder that is down may have the last copy of a block that it did not reach.
		keepsDownHolders := !status.isRepaired && len(report.Problems) > 0
		if keepsDownHolders || report.UnavailableBlockCount > 0 {
			s.nextPartialWalk = time.Now().Add(partialWalkInterval)
		}
		if err != nil || keepsDownHolders {
			return err
		}
		s.config.Logger.Warn("checked the retained blocks after the loss of several disks",
			"nodes", losses.nodes, "lost_block_count", report.LostBlockCount, "problems", report.Problems)
	}
	return s.diskLosses.clearSet(ctx, losses)
}

// checkRetainedBlocks walks all roots. It succeeds once a conclusive result is part of this node's status.
func (s *Service) checkRetainedBlocks(ctx context.Context, options walkOptions) (ScrubReport, error) {
	return s.runLossCheck(ctx, s.newClusterScrub(options))
}

func (s *Service) runLossCheck(ctx context.Context, scrub *clusterScrub) (ScrubReport, error) {
	var publishErr error
	if publish := s.config.PublishDirectWrites; publish != nil {
		publishErr = publish(ctx) // A lost index page fails it, and only the walk can report that.
	}
	previousDamage := s.damage.Load()
	report, err := s.finishScrub(ctx, scrub)
	if err != nil {
		return ScrubReport{}, err
	}
	if report.isInconclusive() {
		return report, fmt.Errorf("the walk of all roots is incomplete: %s", report.Problems[0])
	}
	for s.damage.Load() == previousDamage { // Until watchDamage has the result.
		if err := retry.Sleep(ctx, backlogPollInterval); err != nil {
			return ScrubReport{}, err
		}
	}
	if publishErr != nil && report.LostBlockCount == 0 {
		return report, fmt.Errorf("publish direct writes: %w", publishErr)
	}
	return report, nil
}
