package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

// A crash or a catalog restore is only a reason to check: the node's disks are most likely complete. If that check
// needs blocks from the source of a move, the pool reports a warning instead of a problem, and repeats the check.

const (
	lossPollInterval      = time.Second
	minEarlyCheckInterval = 5 * time.Second
)

// errScopeFailed reports a limited check that a walk of all roots must replace.
var errScopeFailed = errors.New("the limited check has found a problem, or its baseline has expired")

// listPartitionsAtRisk returns the partitions in which three of losses can have had a block. A suspect that the table lists counts only where
// it is a holder, because it is not delisted while it may have a last copy. That does not hold for a destroyed node, whose loss is certain.
func listPartitionsAtRisk(table *placement.Table, losses, certain []id.Node) (partitions []id.Partition) {
	isSuspect, generalCount := make([]bool, len(table.GetNodes())), 0
	for _, name := range losses {
		if index, isListed := table.FindNode(name); isListed && !slices.Contains(certain, name) {
			isSuspect[index] = true
		} else {
			generalCount++
		}
	}
	for partition := range id.Partition(table.GetPartitionCount()) {
		count := generalCount
		for _, index := range table.GetHolders(partition) {
			if isSuspect[index] {
				count++
			}
		}
		if count >= placement.OwnerCount {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

func (c *clusterScrub) isScoped() bool { return c.baseline != nil || len(c.options.Partitions) > 0 }

// confirmScope follows the walks.
func (c *clusterScrub) confirmScope(ctx context.Context) error {
	if c.isScoped() && len(c.report.Problems) > 0 {
		return errScopeFailed
	}
	if c.baseline == nil {
		return nil
	}
	current, err := c.readBaseline(ctx)
	if err == nil && (current == nil || c.needsAllOwners && !current.isOnAllOwners) {
		err = errScopeFailed
	}
	return err
}

// checkPartitions checks the blocks that are newer than the baseline, in partitions or in all if that is nil, and all blocks if it finds a problem.
// All owners must have answered and completed their repair.
func (s *Service) checkPartitions(ctx context.Context, partitions []id.Partition, options walkOptions) (report ScrubReport, err error) {
	scrub := s.newClusterScrub(options)
	if len(partitions) < s.config.Tables.GetTable().GetPartitionCount() {
		scrub.options.Partitions = partitions
	}
	if s.getDamage() == (damageRecord{}) { // Otherwise the baseline may name missing blocks.
		if scrub.baseline, err = s.readBaseline(ctx); err != nil {
			return report, err
		}
	}
	if report, err = s.runLossCheck(ctx, scrub); errors.Is(err, errScopeFailed) {
		return s.checkRetainedBlocks(ctx, options)
	}
	s.config.Logger.Info("checked the blocks that the losses can have cost", "block_count", report.CheckedBlockCount,
		"partition_count", len(partitions), "has_baseline", scrub.baseline != nil, "error", err)
	return report, err
}

// checkSuspectedLosses checks the partitions at risk in a repaired pool, and resolves losses unless a node keeps the walk from ending.
func (s *Service) checkSuspectedLosses(ctx context.Context, losses lossSet, status ClusterStatus) error {
	partitions := listPartitionsAtRisk(status.table, losses.nodes, losses.certain)
	if len(partitions) == 0 {
		return s.diskLosses.clearSet(ctx, losses)
	}
	report, err := s.checkPartitions(ctx, partitions, walkOptions{SourceTimeout: firstSourceTimeout, TrustsRepair: true, UnequalPartitions: status.unequalPartitions})
	isSourceAway := report.isSourceUnavailable() && len(s.ListAwaitedNodes()) == 0 && s.GetClusterStatus(ctx).isRepaired
	// A hydration does not pull a block twice, so the later walk must pull the remote ones.
	if isSourceAway || err == nil && report.RemoteBlockCount > 0 {
		s.nextRepeatedWalk = time.Now()
		_, err = s.openDamageCollection().Update(ctx, damageKey, func(damage *damageRecord, _ bool) error {
			damage.AwaitsSource = true
			return nil
		})
	} else if report.UnavailableBlockCount > 0 {
		s.nextPartialWalk = time.Now().Add(partialWalkInterval)
	}
	if err != nil {
		return err
	}
	return s.diskLosses.clearSet(ctx, losses)
}

// checkCrashesEarly resolves losses while nodes are absent, which their replacement would otherwise wait for. The baseline's blocks
// are still on their owners, and the check gives each newer one three copies on the other nodes. Without success it has no effect.
func (s *Service) checkCrashesEarly(ctx context.Context, losses lossSet) (err error) {
	if time.Now().Before(s.nextEarlyCheck) {
		return nil
	}
	startTime := time.Now()
	defer func() { s.nextEarlyCheck = time.Now().Add(max(time.Since(startTime), minEarlyCheckInterval)) }()
	scrub := s.newClusterScrub(walkOptions{SourceTimeout: firstSourceTimeout})
	if scrub.baseline, err = s.readBaseline(ctx); scrub.baseline == nil || !scrub.baseline.isOnAllOwners {
		return err
	}
	scrub.needsAllOwners = true
	report, err := s.runLossCheck(ctx, scrub)
	if err != nil || report.RemoteBlockCount > 0 {
		return err
	}
	s.config.Logger.Info("checked the blocks that crashes can have cost, while nodes are absent", "block_count", report.CheckedBlockCount)
	return s.diskLosses.clearSet(ctx, losses)
}

// repeatPostponedWalk runs until damageRecord.needsAnotherWalk ends.
func (s *Service) repeatPostponedWalk(ctx context.Context) error {
	// Before the repair, a node that has returned may have the last copy in a partition of which it is no holder.
	if time.Now().Before(s.nextRepeatedWalk) || s.getDamage().Unknown.Count > 0 && !s.GetClusterStatus(ctx).isRepaired {
		return nil
	}
	start := time.Now()
	_, err := s.checkRetainedBlocks(ctx, walkOptions{PullsData: true})
	// Hydrations wait for this walk, so a cheap one is repeated soon.
	s.nextRepeatedWalk = time.Now().Add(min(max(time.Since(start), firstSourceTimeout), sourceRetryDelay))
	return err
}

// HasUncheckedLosses reports whether a check is due that the sweep of a collection would extend to all roots.
func (s *Service) HasUncheckedLosses() bool {
	return len(s.diskLosses.getSet().nodes) >= placement.OwnerCount
}

// WaitUntilLossesAreChecked returns once no walk is due that may have to pull lost blocks from the source of a move.
func (s *Service) WaitUntilLossesAreChecked(ctx context.Context) error {
	for {
		// A resolution sets AwaitsSource before it clears the losses, so they are read in the opposite order.
		losses, lossesErr := s.diskLosses.fetchSet(ctx)
		damage, damageErr := s.openDamageCollection().Get(ctx, damageKey)
		if errors.Is(damageErr, catalog.ErrNotFound) {
			damageErr = nil
		}
		if err := errors.Join(lossesErr, damageErr); err != nil || len(losses.nodes) < placement.OwnerCount && !damage.Value.needsAnotherWalk() {
			return err
		}
		if err := retry.Sleep(ctx, lossPollInterval); err != nil {
			return err
		}
	}
}
