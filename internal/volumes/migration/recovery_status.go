package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// maxListedNameCount bounds the volumes or nodes that the status names.
const maxListedNameCount = 20

// RecoveryStatus describes the recovery from the latest restore of the catalog.
type RecoveryStatus struct {
	// Description says what restored volumes wait for, or else which ones the restore has lost. It is empty if there are none.
	Description string
	// IsProblem means that volumes wait for nothing but this cluster's own nodes.
	IsProblem bool
}

func (s *Recovery) getStatus(ctx context.Context) (status RecoveryStatus, _ error) {
	restore, err := s.Catalog.GetRestore(ctx)
	if err != nil || restore.Time == 0 {
		return status, err
	}
	if !restore.IsUnconfirmed {
		status.Description, err = s.describeLostArrivals(ctx, restore)
		return status, err
	}
	peers, peersErr := s.Registry.ListPeers(ctx)
	missingPeers, missingErr := s.Registry.ListMissingPeers(ctx, peers)
	unconfirmed, volumesErr := s.ownershipResolver.listUnconfirmedVolumes(ctx)
	status.IsProblem = len(peers)+len(missingPeers) == 0 && (restore.IsReplaying() || !restore.HasUnknownPeers && len(restore.UnpairedPeers) == 0)
	status.Description = "restored volumes do not attach, and no garbage is collected, until " + s.describeWait(ctx, restore, missingPeers)
	if len(unconfirmed) > 0 {
		var names []string
		for _, record := range unconfirmed[:min(len(unconfirmed), maxListedNameCount)] {
			names = append(names, record.GetClaimedName())
		}
		status.Description += fmt.Sprintf("; %d volumes are unconfirmed, including %q; `varve cluster claim` confirms those that you know to be in no other cluster", len(unconfirmed), names)
	}
	losses, lossesErr := s.describeLostArrivals(ctx, restore)
	if losses != "" {
		status.Description += "; " + losses
	}
	return status, errors.Join(peersErr, missingErr, volumesErr, lossesErr)
}

func (s *Recovery) describeWait(ctx context.Context, restore catalog.Restore, missingPeers []string) string {
	const unpairHint = ", and `varve cluster unpair` for one that is gone"
	var downNodes []id.Node
	for _, node := range s.Members.GetSnapshot().ListNodes() {
		if !node.Up && node.State != membership.Destroyed && len(downNodes) < maxListedNameCount {
			downNodes = append(downNodes, node.Name)
		}
	}
	switch {
	case !restore.IsReplaying() && restore.HasUnknownPeers:
		return "they are claimed, because a backup below cluster version 3 cannot prove their owner"
	case !restore.IsReplaying():
		return "every paired cluster has said which volumes it owns, and each volume with an undecided move to an unpaired cluster is claimed"
	case len(downNodes) > 0:
		return fmt.Sprintf("the nodes %q have given their records of moves; start each, or run `varve node remove NODE --destroyed` if its disk is lost", downNodes)
	case len(missingPeers) > 0:
		return fmt.Sprintf("the clusters %q, which were paired after the backup, have answered; run `varve cluster pair` for each", missingPeers) + unpairHint
	}
	if names := s.ListNodesWithUnreadableDisks(ctx); len(names) > 0 {
		return fmt.Sprintf("every paired cluster has answered, and no missing or unreadable disk may have blocks of a volume that arrived after the backup; "+
			"the nodes %q have such a disk: restart each with it; only if it is lost, replace it, "+
			"remove its --extra-disk, or stop the node and run `varve node remove NODE --destroyed`", names)
	}
	return "every node and every paired cluster has answered, which needs release 0.3.0 there, and the volumes that arrived after the backup are checked; " +
		"see `varve cluster peers`" + unpairHint
}

// describeLostArrivals returns "" from the first backup after restore.
func (s *Recovery) describeLostArrivals(ctx context.Context, restore catalog.Restore) (string, error) {
	if backupTimes, err := s.Catalog.GetBackupTimes(ctx); err != nil || backupTimes.Latest > restore.Time {
		return "", err
	}
	moves, err := s.Registry.ListMoves(ctx, true)
	names, promotionsErr := s.Standbys.Records.ListLostPromotions(ctx, restore.Time)
	err = errors.Join(err, promotionsErr)
	for _, move := range moves {
		if move.Direction == registry.Incoming && move.RestoreTime == restore.Time && move.Reason == reasonLostArrival {
			names = append(names, move.Name)
		}
	}
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) == 0 {
		return "", err
	}
	return fmt.Sprintf("the catalog restore could not recover %d volumes that arrived after its backup by a move or a promotion, or some of their blocks or snapshots, including %q; "+
		"the next backup ends this warning", len(names), names[:min(len(names), maxListedNameCount)]), nil
}
