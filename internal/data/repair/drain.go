package repair

import (
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

// describeDrainWaits returns ClusterStatus.DrainWaits. It follows the conditions of sendOffer and mayReleaseSelf.
func describeDrainWaits(current *view, reports []*nodeReport, losses []id.Node, damage damageRecord) map[id.Node]string {
	waits := map[id.Node]string{}
	for index, node := range current.nodes {
		if member, _ := current.members.GetNode(node.name); member.State != membership.Draining {
			continue
		}
		hasLoss := slices.Contains(losses, node.name)
		downNode, fullNode := findDrainBlockers(current, reports, node.name, hasLoss)
		switch report := reports[index]; {
		case downNode != "":
			waits[node.name] = fmt.Sprintf("node %s, which is down or has no block store, to return or be replaced; start it, end any maintenance of it, or declare it destroyed if its disk is gone", downNode)
		case fullNode != "":
			waits[node.name] = fmt.Sprintf("space on node %s; free some, or add a node", fullNode)
		case hasLoss:
			waits[node.name] = "the repair of the pool, because it has crashed or lost a copy"
		case report != nil && report.HasUnreadableDisk && damage.hasMissingBlocks():
			waits[node.name] = "its unreadable disk, which may have lost blocks; restore the disk and restart the node, or stop the node and declare it destroyed"
		default:
			waits[node.name] = "other nodes to copy its blocks"
		}
	}
	return waits
}

// findDrainBlockers returns one node that is down and one that is full, or empty names, of the owners of the
// partitions of drained. If hasLoss, downNode can be any owner or spare, because each one delays the resolution of a loss.
func findDrainBlockers(current *view, reports []*nodeReport, drained id.Node, hasLoss bool) (downNode, fullNode id.Node) {
	isReceiver := make([]bool, len(current.nodes))
	for _, partition := range current.table.ListPartitions(drained) {
		for _, owner := range current.table.GetOwners(partition) {
			isReceiver[owner] = true
		}
	}
	for index, node := range current.nodes {
		switch {
		case node.name == drained:
		case node.mayReturn() && (isReceiver[index] || hasLoss && !current.table.IsFormerOnly(placement.NodeIndex(index))):
			downNode = node.name
		case isReceiver[index] && reports[index] != nil && reports[index].IsFull:
			fullNode = node.name
		}
	}
	return downNode, fullNode
}
