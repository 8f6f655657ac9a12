package node

import (
	"context"
	"fmt"
	"slices"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/service/api"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

func addLockStatus(status *varvev1.ClusterStatus, lock volume.LockStatus) {
	formatted := api.FormatLock(lock)
	status.Locked, status.UnlockDelay, status.UnlockTime = formatted.Locked, formatted.UnlockDelay, formatted.UnlockTime
	if lock.UnlockTime != 0 {
		addFinding(&status.Warnings, "an unlock is pending, so history can be destroyed from %s on; unless that is intended, "+
			"run `varve cluster lock --unlock-delay %s`, and revoke the credential that `varve cluster audit` shows", lock.UnlockTime, units.FormatDuration(lock.UnlockDelay))
	}
}

// checkLockAllowsDestruction refuses, in a locked cluster, to give up the disks of name while the missing nodes may have all copies of some data.
// The voters record the declaration, so no transaction can check this. Without a quorum, the last state that this process has read counts.
func (s *clusterService) checkLockAllowsDestruction(ctx context.Context, name id.Node, members *membership.Snapshot, hasQuorum bool) (err error) {
	var missing []id.Node
	for _, node := range members.ListNodes() {
		if node.Name == name || !node.Up || node.State == membership.Destroyed {
			missing = append(missing, node.Name)
		}
	}
	if len(missing) < placement.OwnerCount {
		return nil
	}
	isLocked := s.IsStarted() && s.volumes.WasLocked()
	if hasQuorum {
		isLocked, err = retention.HasStoredLock(ctx, s.catalog)
	}
	if err != nil || !isLocked {
		return err
	}
	if hasQuorum && s.IsStarted() {
		if missing, err = s.selectDataHolders(ctx, missing); err != nil || len(missing) < placement.OwnerCount || !slices.Contains(missing, name) {
			return err
		}
	}
	return fmt.Errorf("%w, and the %d missing nodes %q may have the only copies of some history; start all but two of them, or wait for the repair",
		volume.ErrLocked, len(missing), missing)
}

// selectDataHolders removes from names the nodes whose blocks and logs other nodes have taken over.
func (s *clusterService) selectDataHolders(ctx context.Context, names []id.Node) ([]id.Node, error) {
	volumes, err := s.catalog.ListVolumes(ctx)
	table, awaited := s.tables.GetTable(), s.repair.Load().ListAwaitedNodes()
	return slices.DeleteFunc(names, func(name id.Node) bool {
		_, isListed := table.FindNode(name)
		return !isListed && !slices.Contains(awaited, name) && !slices.ContainsFunc(volumes, func(record catalog.Volume) bool { return isLogMember(record, name) })
	}), err
}
