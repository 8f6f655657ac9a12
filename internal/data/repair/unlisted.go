package repair

import (
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

// selectUnlistedNodes returns the delisted nodes that are not destroyed, if losses may have cost a block all its
// copies or a walk has not found one. Their disks have the blocks that they held, until they hand them off.
func selectUnlistedNodes(table *placement.Table, members *membership.Snapshot, losses []id.Node, damage damageRecord) (up, down []id.Node) {
	if len(losses) < placement.OwnerCount && damage.Unknown.Count == 0 {
		return nil, nil
	}
	for _, node := range members.ListNodes() {
		switch _, isListed := table.FindNode(node.Name); {
		case isListed || node.State == membership.Destroyed:
		case node.IsStoreUp():
			up = append(up, node.Name)
		default:
			down = append(down, node.Name)
		}
	}
	return up, down
}

// listUnlistedNodes is a pool.UnlistedSource.
func (s *Service) listUnlistedNodes(table *placement.Table) (up, down []id.Node) {
	return selectUnlistedNodes(table, s.config.Members.GetSnapshot(), s.diskLosses.getSet().nodes, s.getDamage())
}

// ListAwaitedNodes returns the delisted nodes that are down and may have the last copy of a block.
func (s *Service) ListAwaitedNodes() (names []id.Node) {
	if table := s.config.Tables.GetTable(); table != nil {
		_, names = s.listUnlistedNodes(table)
	}
	return names
}
