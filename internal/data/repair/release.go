package repair

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

const (
	// releaseDelayPerNode times the node count is the time between two releases of
	// one node, which limits a cluster to 100 catalog writes per second.
	releaseDelayPerNode = 10 * time.Millisecond
	// releaseDelayPerPartition adds to it, because each release costs its author
	// and the controller a pass over all partitions.
	releaseDelayPerPartition = 30 * time.Microsecond
)

// publishReleases tells the placement controller which former holders it may delist.
func (s *Service) publishReleases(ctx context.Context) error {
	var published placement.Release
	for notify.Wait(ctx, s.backlog.hasProgress) == nil {
		release, err := s.prepareRelease(ctx)
		if err == nil && len(release.Partitions) > 0 && !reflect.DeepEqual(release, published) {
			published, err = release, placement.PublishRelease(ctx, s.config.Catalog, s.self, release)
		}
		if err != nil {
			return fmt.Errorf("publish release of former holders: %w", err)
		}
		if table := s.config.Tables.GetTable(); table != nil {
			delay := time.Duration(len(table.GetNodes()))*releaseDelayPerNode + time.Duration(table.GetPartitionCount())*releaseDelayPerPartition
			_ = retry.Sleep(ctx, delay) // The loop checks ctx.
		}
	}
	return nil
}

// prepareRelease also records the destroyed nodes in its result that may have had the last copy of a block.
func (s *Service) prepareRelease(ctx context.Context) (placement.Release, error) {
	current, partitions := s.backlog.listCompletedTransfers()
	if len(partitions) == 0 {
		return placement.Release{}, nil
	}
	hasSkippedData := s.config.Server.HasUnreadableDisk() // Its return is a loss, so this is read first.
	// This follows the transfers, so it has every loss that they have met.
	set, err := s.diskLosses.fetchSet(ctx)
	if err != nil {
		return placement.Release{}, err
	}
	losses := set.nodes
	mayReleaseSelf, err := s.mayReleaseSelf(ctx, losses, hasSkippedData)
	if err != nil {
		return placement.Release{}, err
	}
	release := placement.Release{Version: current.table.Version, Partitions: map[id.Node]placement.SortedSet[id.Partition]{}}
	var destroyed []id.Node
	for _, partition := range partitions {
		for _, name := range current.listReleasable(partition, s.self, losses) {
			if name == s.self && !mayReleaseSelf {
				continue
			}
			release.Partitions[name] = append(release.Partitions[name], partition)
			if name != s.self && current.mayLackAllCopies(partition, losses) && !slices.Contains(losses, name) {
				destroyed = append(destroyed, name)
			}
		}
	}
	if len(destroyed) > 0 {
		err = s.diskLosses.addNodes(ctx, lossCertain, destroyed...)
	}
	return release, err
}

// mayReleaseSelf reports whether the pool is known not to need the copies that this node's handoffs could not see:
// its loss is resolved, and no retained block is missing that an unreadable disk may have.
func (s *Service) mayReleaseSelf(ctx context.Context, losses []id.Node, hasSkippedData bool) (bool, error) {
	if isUnresolved := slices.Contains(losses, s.self); isUnresolved || !hasSkippedData {
		return !isUnresolved, nil
	}
	damage, err := s.openDamageCollection().Get(ctx, damageKey)
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return false, fmt.Errorf("read the result of the last scrub: %w", err)
	}
	return !damage.Value.hasMissingBlocks(), nil
}

// listCompletedTransfers returns the partitions that have former holders and no work for this node, except for delegated blocks.
func (b *backlog) listCompletedTransfers() (current *view, partitions []id.Partition) {
	b.lockAndRefresh()
	defer b.mutex.Unlock()
	if b.view == nil {
		return nil, nil
	}
	for partition := range id.Partition(b.view.table.GetPartitionCount()) {
		if len(b.view.table.GetFormerHolders(partition)) > 0 && (b.items[partition] == nil || b.isPullDelegated(partition)) {
			partitions = append(partitions, partition)
		}
	}
	return b.view, partitions
}

// isPullDelegated reports whether this owner has stored or delegated every block since the last change of the holders or loss.
// As in classifyChange, a delisting is no such change, and no delegation follows it.
func (b *backlog) isPullDelegated(partition id.Partition) bool {
	item, holders := b.items[partition], b.view.listHolders(partition)
	hasChanged := func(current holder) bool { return !slices.Contains(item.delegatedHolders, current) }
	return !item.isDegraded && findHolder(holders, b.self).role == roleOwner && !slices.ContainsFunc(holders, hasChanged)
}

// listReleasable returns the former holders that self may release once it has no work for the partition.
func (v *view) listReleasable(partition id.Partition, self id.Node, losses []id.Node) (releasable []id.Node) {
	holders := v.listHolders(partition)
	switch selfRole := findHolder(holders, self).role; {
	case selfRole == roleFormer:
		return []id.Node{self}
	case selfRole != roleOwner || v.dependsOnDownHolder(partition, losses):
		return nil
	}
	for _, candidate := range holders {
		if candidate.isUnreachableFormer() {
			releasable = append(releasable, candidate.name)
		}
	}
	return releasable
}

// mayLackAllCopies reports whether the holders that are down and the nodes in losses may have had all
// copies of a block. Every node in losses counts, because it may have been delisted since its loss.
func (v *view) mayLackAllCopies(partition id.Partition, losses []id.Node) bool {
	var downSlots []int
	for slot, candidate := range v.listHolders(partition) {
		if candidate.isDown() && !slices.Contains(losses, candidate.name) {
			downSlots = append(downSlots, slot)
		}
	}
	return v.hasContemporaries(partition, downSlots, placement.OwnerCount-len(losses))
}

// hasContemporaries reports whether count of the holders in slots may have been targets of one table.
func (v *view) hasContemporaries(partition id.Partition, slots []int, count int) bool {
	if count <= 0 {
		return true
	}
	for index, slot := range slots {
		others := slices.DeleteFunc(slices.Clone(slots[index+1:]), func(other int) bool { return v.table.AreSuccessive(partition, slot, other) })
		if v.hasContemporaries(partition, others, count-1) {
			return true
		}
	}
	return false
}

// dependsOnDownHolder reports whether a holder that can return may have the last copy of a block.
func (v *view) dependsOnDownHolder(partition id.Partition, losses []id.Node) bool {
	return slices.ContainsFunc(v.listHolders(partition), holder.mayReturn) && v.mayLackAllCopies(partition, losses)
}

// isReleaseBlockedBy reports whether only losses keep a former holder of some partition listed.
func (v *view) isReleaseBlockedBy(losses []id.Node) bool {
	for partition := range id.Partition(v.table.GetPartitionCount()) {
		holders := v.listHolders(partition)
		if slices.ContainsFunc(holders, holder.isUnreachableFormer) && v.dependsOnDownHolder(partition, losses) && !v.dependsOnDownHolder(partition, nil) {
			return true
		}
	}
	return false
}
