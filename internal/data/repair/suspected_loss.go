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

// suspectedLossKey has those nodes of diskLossKey that have recorded nothing but such a suspicion.
const suspectedLossKey = "suspected"

const lossPollInterval = time.Second

// lossCause is why a node enters the set of unresolved losses.
type lossCause uint8

const (
	lossCertain lossCause = iota
	lossByCrash
	lossByRestore
)

// errScopeFailed reports a limited check that a walk of all roots must replace.
var errScopeFailed = errors.New("the limited check has found a problem, or its baseline has expired")

// updateSuspects is the part of a transaction that adds names to the set unresolved.
func (d *diskLosses) updateSuspects(tx *catalog.Transaction, unresolved, names []id.Node, isSuspicion bool) error {
	record, _, err := d.records.Read(tx, suspectedLossKey)
	if err != nil {
		return err
	}
	suspects := slices.DeleteFunc(record.Value, func(name id.Node) bool {
		return !slices.Contains(unresolved, name) || !isSuspicion && slices.Contains(names, name)
	})
	for _, name := range names {
		if isSuspicion && !slices.Contains(unresolved, name) {
			suspects = append(suspects, name)
		}
	}
	return d.records.Write(tx, suspectedLossKey, suspects)
}

func (d *diskLosses) fetchCertainLosses(ctx context.Context, losses []id.Node) ([]id.Node, error) {
	suspects, err := d.records.Get(ctx, suspectedLossKey)
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return nil, err
	}
	return listCertainLosses(losses, suspects.Value), nil
}

func listCertainLosses(losses, suspects []id.Node) []id.Node {
	return slices.DeleteFunc(slices.Clone(losses), func(name id.Node) bool { return slices.Contains(suspects, name) })
}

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
	if err == nil && current == nil {
		err = errScopeFailed
	}
	return err
}

// checkPartitions checks the blocks in partitions that are newer than the baseline, and all blocks if it finds a problem.
func (s *Service) checkPartitions(ctx context.Context, partitions []id.Partition) (report ScrubReport, err error) {
	scrub := s.newClusterScrub(walkOptions{SourceTimeout: firstSourceTimeout})
	if len(partitions) < s.config.Tables.GetTable().GetPartitionCount() {
		scrub.options.Partitions = partitions
	}
	if scrub.baseline, err = s.readBaseline(ctx); err != nil {
		return report, err
	}
	scrub.options.TrustsRepair = scrub.isScoped()
	if report, err = s.runLossCheck(ctx, scrub); errors.Is(err, errScopeFailed) {
		return s.checkRetainedBlocks(ctx, walkOptions{SourceTimeout: firstSourceTimeout})
	}
	s.config.Logger.Info("checked the blocks that crashes can have cost", "block_count", report.CheckedBlockCount,
		"partition_count", len(partitions), "has_baseline", scrub.baseline != nil, "error", err)
	return report, err
}

// checkSuspectedLosses checks partitions of a repaired pool, and resolves record unless a node keeps the walk from ending.
func (s *Service) checkSuspectedLosses(ctx context.Context, record catalog.Record[[]id.Node], partitions []id.Partition) error {
	if len(partitions) == 0 {
		return s.diskLosses.clearRecord(ctx, record.Revision)
	}
	report, err := s.checkPartitions(ctx, partitions)
	// No holder is down, so a source is.
	isSourceAway := report.UnavailableBlockCount > 0 && len(s.backlog.getView().listAwaitedNodes(record.Value)) == 0 && s.GetClusterStatus(ctx).isRepaired
	// A hydration does not pull a block twice, so the later walk must pull the remote ones.
	if isSourceAway || err == nil && report.RemoteBlockCount > 0 {
		s.nextSourceWalk = time.Now()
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
	return s.diskLosses.clearRecord(ctx, record.Revision)
}

// repeatPostponedWalk ends damageRecord.AwaitsSource with the first conclusive walk.
func (s *Service) repeatPostponedWalk(ctx context.Context) error {
	if time.Now().Before(s.nextSourceWalk) {
		return nil
	}
	start := time.Now()
	_, err := s.checkRetainedBlocks(ctx, walkOptions{PullsData: true})
	// Hydrations wait for this walk, so a cheap one is repeated soon.
	s.nextSourceWalk = time.Now().Add(min(max(time.Since(start), firstSourceTimeout), sourceRetryDelay))
	return err
}

// WaitUntilLossesAreChecked returns once no walk is due that may have to pull lost blocks from the source of a move.
func (s *Service) WaitUntilLossesAreChecked(ctx context.Context) error {
	for {
		// A resolution sets AwaitsSource before it clears the losses, so they are read in the opposite order.
		losses, lossesErr := s.diskLosses.fetchNodes(ctx)
		damage, damageErr := s.openDamageCollection().Get(ctx, damageKey)
		if errors.Is(damageErr, catalog.ErrNotFound) {
			damageErr = nil
		}
		if err := errors.Join(lossesErr, damageErr); err != nil || len(losses) < placement.OwnerCount && !damage.Value.AwaitsSource {
			return err
		}
		if err := retry.Sleep(ctx, lossPollInterval); err != nil {
			return err
		}
	}
}
