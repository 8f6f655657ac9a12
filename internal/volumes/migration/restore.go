package migration

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	reconcileInterval = time.Second
	// strayCheckTimeout limits how long a silent node delays a merge that finds all its blocks.
	strayCheckTimeout = 5 * time.Second
	// maxLostNameCount bounds the volumes that the status names.
	maxLostNameCount = 50
)

// reconcileRestores brings a restored catalog into agreement with the other clusters, until ctx ends.
// The first stage merges the moves that the peers know. The second selects one owner for each volume.
func (s *Service) reconcileRestores(ctx context.Context, restoreChanged <-chan struct{}) error {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for {
		restore, err := s.Catalog.GetRestore(ctx)
		switch {
		case err != nil:
		case !restore.IsUnconfirmed:
			err = notify.Wait(ctx, restoreChanged)
		case !s.isCoordinator():
			err = retry.Sleep(ctx, reconcileInterval)
		default:
			if stageErr := s.runRestoreStage(ctx, restore); stageErr != nil && ctx.Err() == nil {
				failureLog.Do(func() {
					s.Logger.Warn("restored volumes cannot be attached until every peer has answered or is unpaired", "error", stageErr)
				})
				err = retry.Sleep(ctx, reconcileInterval)
			}
		}
		if err != nil {
			return err
		}
	}
}

// isCoordinator reports whether this node does the work that concerns all moves.
func (s *Service) isCoordinator() bool {
	return s.Members.GetSnapshot().SelectOwner(uint64(catalog.UnconfirmedMove)) == s.Self
}

func (s *Service) runRestoreStage(ctx context.Context, restore catalog.Restore) (err error) {
	next := restore
	var steps []catalog.Option
	if restore.IsMerging() {
		next.HasMergedMoves, err = true, s.mergeMoves(ctx, restore)
	} else if err = s.checkLostHydrationsMerged(ctx); err == nil { // The decisions depend on the moves that those merges reopen.
		next.IsUnconfirmed, next.HasUnknownPeers, err = false, false, s.selectOwners(ctx, restore)
		steps = append(steps, s.Registry.SetRestoreConfirmed(restore))
	}
	if err == nil {
		_, err = s.Catalog.Transact(ctx, append(steps, catalog.SetRestore(next))...)
	}
	return err
}

// DescribeRestoreWait says what restored volumes wait for, or else which ones the restore has lost. It returns "" if there are none.
func (s *Service) DescribeRestoreWait(ctx context.Context) (string, error) {
	restore, err := s.Catalog.GetRestore(ctx)
	if err != nil || restore.Time == 0 {
		return "", err
	}
	if !restore.IsUnconfirmed {
		return s.describeLostImports(ctx, restore)
	}
	if restore.HasUnknownPeers && !restore.IsMerging() {
		return "restored volumes do not attach, and no garbage is collected, because the backup precedes cluster version 3 and cannot prove their owner; " +
			"check that no other cluster has them, and run `varve cluster claim --all`", nil
	}
	peers, peersErr := s.Registry.ListPeers(ctx)
	missingPeers, missingErr := s.Registry.ListMissingPeers(ctx, peers)
	condition := "every paired cluster has answered; see `varve cluster peers`"
	if len(missingPeers) > 0 {
		condition = fmt.Sprintf("the clusters %q, which were paired after the backup, have answered; run `varve cluster pair` for each", missingPeers)
	}
	description := "restored volumes do not attach, and no garbage is collected, until " + condition + ", and `varve cluster unpair` for one that is gone"
	if restore.IsMerging() {
		description += "; a volume that arrived after the backup and lacks blocks also waits until every node has offered its blocks or is removed, " +
			"and while a missing or unreadable disk, here or at the source of its move, may have them"
		if names := s.ListNodesWithUnreadableDisks(ctx); len(names) > 0 {
			description += fmt.Sprintf("; the nodes %q have such a disk: restart each with it; only if it is lost, replace it, "+
				"remove its --extra-disk, or stop the node and run `varve node remove NODE --destroyed`", names)
		}
	}
	return description, errors.Join(peersErr, missingErr)
}

// describeLostImports returns "" from the first backup after restore.
func (s *Service) describeLostImports(ctx context.Context, restore catalog.Restore) (string, error) {
	names, err := s.Registry.ListLostImports(ctx, restore)
	if len(names) == 0 {
		return "", err
	}
	if backupTimes, err := s.Catalog.GetBackupTimes(ctx); err != nil || backupTimes.Latest > restore.Time {
		return "", err
	}
	return fmt.Sprintf("the catalog restore could not recover %d volumes that arrived after its backup, or some of their blocks or snapshots, including %q; "+
		"the next backup ends this warning", len(names), names[:min(len(names), maxLostNameCount)]), nil
}

func (s *Service) checkNoStraysInTime(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, strayCheckTimeout)
	defer cancel()
	if err := s.CheckNoStrays(ctx); err != nil {
		return fmt.Errorf("a volume that arrived after the backup may lack blocks: %w", err)
	}
	return nil
}

// checkMovesMerged must precede any decision about a move.
func (s *Service) checkMovesMerged(ctx context.Context) error {
	isMerging, err := s.Registry.IsMerging(ctx)
	if isMerging {
		return fmt.Errorf("%w: the catalog of cluster %q was restored, and waits until every peer has answered or is unpaired", ErrWrongState, s.Cluster)
	}
	return err
}

// requireMergedMoves returns handler, preceded by checkMovesMerged.
func requireMergedMoves[Request, Response any](
	s *Service, handler func(context.Context, string, Request) (Response, error),
) func(context.Context, string, Request) (Response, error) {
	return func(ctx context.Context, peer string, request Request) (response Response, err error) {
		if err := s.checkMovesMerged(ctx); err != nil {
			return response, err
		}
		return handler(ctx, peer, request)
	}
}
