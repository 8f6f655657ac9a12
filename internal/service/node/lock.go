package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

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

// markDestroyed gives up the blocks and logs of a node. It is the only way to the state Destroyed, so it enforces the lock.
func (p *process) markDestroyed(ctx context.Context, member catalog.Member) error {
	return p.members.MarkDestroyed(ctx, member, retention.SerializeIfLocked(p.catalog, func() error { return p.checkOtherCopiesRemain(ctx, member.Node, membership.Node.IsStoreUp) }))
}

// applyDeclaration is voter.Config.ApplyDeclaration. A declaration that was made without a quorum stays pending while the lock refuses it.
func (p *process) applyDeclaration(ctx context.Context, member catalog.Member) error {
	if err := p.markDestroyed(ctx, member); !errors.Is(err, volume.ErrLocked) {
		return err
	}
	return nil
}

// checkUnlocked needs no cluster time, which a starting node lacks.
func (p *process) checkUnlocked(ctx context.Context) error {
	_, err := p.catalog.Transact(ctx, retention.SerializeIfLocked(p.catalog, func() error { return volume.ErrLocked }))
	return err
}

// checkLockAllowsDestruction asks the nodes, because the catalog lists a missing one as up for some seconds after its failure or a cold start.
func (s *clusterService) checkLockAllowsDestruction(ctx context.Context, name id.Node) error {
	if err := s.checkUnlocked(ctx); !errors.Is(err, volume.ErrLocked) {
		return err
	}
	reports := s.collectReports(ctx, s.members.GetSnapshot().ListNodes())
	return s.checkOtherCopiesRemain(ctx, name, func(node membership.Node) bool {
		_, hasAnswered := reports[node.Name]
		return hasAnswered && node.IsStoreUp()
	})
}

// checkLockAllowsDiskLoss returns volume.ErrLocked unless the cluster is unlocked, or all data has three copies on readable disks.
func (s *clusterService) checkLockAllowsDiskLoss(ctx context.Context) error {
	if err := s.checkUnlocked(ctx); !errors.Is(err, volume.ErrLocked) {
		return err
	}
	if status, err := s.GetStatus(ctx, nil); err != nil || status.Healthy {
		return err
	}
	return fmt.Errorf("%w and not healthy, so the disk may have the only copies of some history; wait for the repair, or see `varve cluster status`", volume.ErrLocked)
}

// checkOtherCopiesRemain returns volume.ErrLocked if name and the other missing nodes may have all copies of some data.
func (p *process) checkOtherCopiesRemain(ctx context.Context, name id.Node, isPresent func(membership.Node) bool) error {
	members, err := p.members.ReadSnapshot(ctx)
	if err != nil {
		return err
	}
	var missing []id.Node
	for _, node := range members.ListNodes() {
		if node.Name == name || !isPresent(node) || node.State == membership.Destroyed {
			missing = append(missing, node.Name)
		}
	}
	if len(missing) >= placement.OwnerCount && p.isStarted.Load() {
		missing, err = p.selectDataHolders(ctx, missing)
	}
	if err != nil || len(missing) < placement.OwnerCount || !slices.Contains(missing, name) {
		return err
	}
	return fmt.Errorf("%w, and the %d missing nodes %q may have the only copies of some history; start all but two of them, or wait for the repair",
		volume.ErrLocked, len(missing), missing)
}

// selectDataHolders removes from names the nodes whose blocks and logs other nodes have taken over.
func (p *process) selectDataHolders(ctx context.Context, names []id.Node) (_ []id.Node, err error) {
	table, awaited := p.tables.GetTable(), p.repair.Load().ListAwaitedNodes()
	listVolumes := sync.OnceValues(func() ([]catalog.Volume, error) { return p.catalog.ListVolumes(ctx) })
	names = slices.DeleteFunc(names, func(name id.Node) bool {
		if _, isListed := table.FindNode(name); isListed || slices.Contains(awaited, name) {
			return false
		}
		var volumes []catalog.Volume
		volumes, err = listVolumes()
		return !slices.ContainsFunc(volumes, func(record catalog.Volume) bool { return isLogMember(record, name) })
	})
	return names, err
}
