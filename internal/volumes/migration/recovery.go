package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/ownership"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const minRecoveryDelay, maxRecoveryDelay = 100 * time.Millisecond, 2 * time.Second

// Recovery takes a restored catalog through its stages.
type Recovery struct {
	*core
	replayer          *replayer
	ownershipResolver *ownershipResolver
	claimLog          *claimLog
}

// recoverAfterRestores brings a restored catalog into agreement with the handover records and the other clusters,
// until ctx ends. The first stage replays the lost moves. The second selects the owner of each volume.
func (s *Recovery) recoverAfterRestores(ctx context.Context, restoreChanged <-chan struct{}) error {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for delay := minRecoveryDelay; ; {
		restore, err := s.Catalog.GetRestore(ctx)
		switch {
		case err != nil:
		case !restore.IsUnconfirmed:
			delay, err = minRecoveryDelay, notify.Wait(ctx, restoreChanged)
		case !s.isCoordinator():
			err = retry.Sleep(ctx, maxRecoveryDelay/4)
		default:
			if stageErr := s.runRecoveryStage(ctx, restore); stageErr != nil && ctx.Err() == nil {
				if delay == maxRecoveryDelay {
					failureLog.Do(func() { s.Logger.Warn("restored volumes are unconfirmed", "error", stageErr) })
				}
				delay, err = min(delay+minRecoveryDelay, maxRecoveryDelay), retry.Sleep(ctx, delay)
			}
		}
		if err != nil {
			return err
		}
	}
}

func (s *Recovery) runRecoveryStage(ctx context.Context, restore catalog.Restore) error {
	peers, err := s.Registry.ListPeers(ctx)
	var names []string
	for _, peer := range peers {
		names = append(names, peer.Name)
	}
	switch {
	case err != nil:
	case restore.IsReplaying():
		err = s.replayer.replayMoves(ctx, restore, "")
		restore.HasReplayedMoves, restore.ReplayedPeers = true, names
	case slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(restore.ReplayedPeers, name) }):
		restore.HasReplayedMoves = false // No move has started since, so the replay ends none that is running.
	default:
		err = s.ownershipResolver.resolveOwnership(ctx, restore)
		if err == nil {
			err = s.ownershipResolver.checkAllVolumesConfirmed(ctx)
		}
		if err == nil {
			err = s.reconcileFeeds(ctx)
		}
		restore.IsUnconfirmed, restore.HasUnknownPeers = false, false
	}
	if err == nil {
		_, err = s.Catalog.Transact(ctx, catalog.SetRestore(restore))
	}
	return err
}

func (s *Recovery) reconcileFeeds(ctx context.Context) error {
	moves, err := s.Registry.ListMoves(ctx, true)
	if err != nil {
		return err
	}
	return s.Standbys.ReconcileFeeds(ctx, moves)
}

// ClaimVolumes makes this cluster the owner of the unconfirmed volumes in names, or of all if names is empty.
// It refuses a volume that is known to have another owner, or omits it from all. It returns the names that it has confirmed.
// An unknown owner is fenced at its first contact with this cluster.
func (s *Recovery) ClaimVolumes(ctx context.Context, names []string) (claimedNames []string, _ error) {
	restore, restoreErr := s.Catalog.GetRestore(ctx)
	volumes, volumesErr := s.Catalog.ListVolumes(ctx)
	if err := errors.Join(restoreErr, volumesErr); err != nil {
		return nil, err
	}
	hasName := func(record catalog.Volume, name string) bool {
		return record.Name == name || record.ClaimedName == name
	}
	for _, name := range names {
		if !slices.ContainsFunc(volumes, func(record catalog.Volume) bool { return hasName(record, name) }) {
			return nil, fmt.Errorf("volume %q %w; see `varve volume list`", name, volume.ErrNotFound)
		}
	}
	selected := slices.DeleteFunc(volumes, func(record catalog.Volume) bool {
		return record.Leaving != catalog.UnconfirmedMove || len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return hasName(record, name) })
	})
	if restore.IsReplaying() {
		_ = s.Handovers.FetchFromAllNodes(ctx) // The claim replaces the records of the nodes that do not answer.
	}
	decisions, _, err := s.ownershipResolver.decideOwnership(ctx, selected)
	if err != nil {
		return nil, err
	}
	var owners []ownership.Decision
	var claims []ownership.Claim
	for _, decided := range decisions {
		if decided.Verdict == ownership.VerdictOwn || decided.Verdict == ownership.VerdictUnproved {
			claim := ownership.Claim{Cluster: s.Cluster, Name: decided.Volume.GetClaimedName(), Lineage: decided.Volume.GetLineage(), PreviousEpoch: decided.Epoch}
			claim.Epoch = max(decided.HighestEpoch+1, ownership.GetClaimEpoch(s.readTime()))
			decided.Epoch = claim.Epoch
			owners, claims, claimedNames = append(owners, decided), append(claims, claim), append(claimedNames, claim.Name)
		}
	}
	for _, decided := range decisions {
		if name := decided.Volume.GetClaimedName(); len(names) > 0 && !slices.Contains(claimedNames, name) {
			return nil, fmt.Errorf("%w: volume %q has moved to cluster %q since the backup; this copy is removed or renamed once every node and peer has answered or is removed",
				ErrWrongState, name, decided.Successors[0])
		}
	}
	if err := s.claimLog.recordClaims(ctx, restore, claims); err != nil {
		return nil, err
	}
	if err := s.ownershipResolver.confirmOwnedVolumes(ctx, restore, owners); err != nil {
		return nil, err
	}
	if restore.IsUnconfirmed && !restore.IsReplaying() && s.ownershipResolver.checkAllVolumesConfirmed(ctx) == nil {
		_ = s.runRecoveryStage(ctx, restore) // It only spares the caller the wait for the coordinator.
	}
	return claimedNames, nil
}
