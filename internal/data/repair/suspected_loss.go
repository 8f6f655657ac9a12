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

// recordSuspicion is recordNodes for this node, without evidence of a loss.
func (d *diskLosses) recordSuspicion(ctx context.Context) error {
	return d.addNodes(ctx, true, d.self)
}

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

// isOnlySuspected reports whether too few of losses are certain to have cost a block all its copies.
func (d *diskLosses) isOnlySuspected(ctx context.Context, losses []id.Node) (bool, error) {
	suspects, err := d.records.Get(ctx, suspectedLossKey)
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return false, err
	}
	return len(listCertainLosses(losses, suspects.Value)) < placement.OwnerCount, nil
}

func listCertainLosses(losses, suspects []id.Node) []id.Node {
	return slices.DeleteFunc(slices.Clone(losses), func(name id.Node) bool { return slices.Contains(suspects, name) })
}

// checkSuspectedLosses walks all roots of a repaired pool, and resolves record unless a node keeps the walk from ending.
func (s *Service) checkSuspectedLosses(ctx context.Context, record catalog.Record[[]id.Node]) error {
	report, err := s.checkRetainedBlocks(ctx, walkOptions{SourceTimeout: firstSourceTimeout})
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
	return s.diskLosses.clearRecord(ctx, record.Revision)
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

// WaitUntilLossesAreChecked returns once no walk is due that may have to pull lost blocks from the source of a move.
func (s *Service) WaitUntilLossesAreChecked(ctx context.Context) error {
	for {
		// A resolution sets AwaitsSource before it clears the losses, so they are read in the opposite order.
		losses, lossesErr := s.diskLosses.fetchNodes(ctx)
		damage, damageErr := s.openDamageCollection().Get(ctx, damageKey)
		if errors.Is(damageErr, catalog.ErrNotFound) {
			damageErr = nil
		}
		if err := errors.Join(lossesErr, damageErr); err != nil || len(losses) < placement.OwnerCount && !damage.Value.needsAnotherWalk() {
			return err
		}
		if err := retry.Sleep(ctx, lossPollInterval); err != nil {
			return err
		}
	}
}
