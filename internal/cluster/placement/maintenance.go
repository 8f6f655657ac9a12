package placement

import (
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// FindPostponedNodes returns the end of the maintenance of each node whose replacement is postponed.
// It omits a node that is one of several unavailable owners or former holders of a partition,
// because a block of that partition may have a single copy left. A spare or former holder in losses counts
// as one of them: it may have lost the third copy of a block that the node never received.
func (t *Table) FindPostponedNodes(members *membership.Snapshot, losses []id.Node, now time.Time) map[id.Node]time.Time {
	postponedUntil, isUnavailable := map[id.Node]time.Time{}, make([]bool, len(t.nodes))
	hasLoss := make([]bool, len(t.nodes))
	for index, node := range t.nodes {
		member, _ := members.GetNode(node.Name)
		isUnavailable[index], hasLoss[index] = !member.IsStoreUp(), slices.Contains(losses, node.Name)
		if !member.Up && member.State == membership.Active && now.Before(member.MaintenanceEnd) {
			postponedUntil[node.Name] = member.MaintenanceEnd
		}
	}
	var unavailable []NodeIndex
	for partition := range id.Partition(t.GetPartitionCount()) {
		if len(postponedUntil) == 0 {
			break
		}
		unavailable = unavailable[:0]
		for slot, index := range t.GetHolders(partition) {
			isSpare := slot >= OwnerCount && slot < len(t.GetTargets(partition))
			if isUnavailable[index] && !isSpare || hasLoss[index] && slot >= OwnerCount {
				unavailable = append(unavailable, index)
			}
		}
		if len(unavailable) > 1 {
			for _, index := range unavailable {
				delete(postponedUntil, t.nodes[index].Name)
			}
		}
	}
	return postponedUntil
}
