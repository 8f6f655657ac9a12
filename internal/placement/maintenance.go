package placement

import (
	"time"

	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
)

// FindPostponedNodes returns the end of the maintenance of each node whose replacement is postponed.
// It omits a node that is one of several unavailable owners or former holders of a partition,
// because a block of that partition may have a single copy left.
func (t *Table) FindPostponedNodes(members *membership.Snapshot, now time.Time) map[id.Node]time.Time {
	postponedUntil, isUnavailable := map[id.Node]time.Time{}, make([]bool, len(t.nodes))
	for index, node := range t.nodes {
		member, _ := members.GetNode(node.Name)
		isUnavailable[index] = !member.IsStoreUp()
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
			if isUnavailable[index] && !isSpare {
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
