package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
)

const (
	maxNodeCount = 1 << 14
	vacant       = NodeIndex(math.MaxUint16)
)

// targetRow has the owners and spares of one partition during planning.
type targetRow [MaxTargetCount]NodeIndex

// NewTable returns version 1 of a table for at least three nodes.
func NewTable(partitionCount int, nodes []Node) (*Table, error) {
	if err := ValidatePartitionCount(partitionCount); err != nil {
		return nil, err
	}
	return buildTable(0, nil, make([][]id.Node, partitionCount)).Reassign(nodes, nil)
}

// Reassign returns the next version of t, balanced over nodes with as few changed
// owners as it can find. A node in suspended is expected to return with its
// data, and then regains the partitions that it owned. down has those of nodes that are down.
func (t *Table) Reassign(nodes []Node, suspended []id.Node, down ...id.Node) (*Table, error) {
	nodes = slices.SortedFunc(slices.Values(nodes), compareNames)
	if err := validateNodes(nodes); err != nil {
		return nil, err
	}
	targets := t.copyTargets(nodes)
	targetCount := min(len(nodes), MaxTargetCount)
	random := rand.New(rand.NewPCG(uint64(t.Version), 0))
	assignSlots(targets, nodes, 0, OwnerCount, t.getZoneOverload(), random)
	assignSlots(targets, nodes, OwnerCount, targetCount, t.getZoneOverload(), random)

	rows := make([][]id.Node, len(targets))
	for partition, row := range targets {
		var names []id.Node
		for _, index := range row[:targetCount] {
			names = append(names, nodes[index].Name)
		}
		for _, holder := range t.ListHolders(id.Partition(partition)) {
			if !slices.Contains(names[:targetCount], holder) {
				names = append(names, holder)
			}
		}
		slices.Sort(names[targetCount:])
		rows[partition] = names
	}
	next := buildTable(t.Version+1, nodes, rows)
	next.suspendedSlots, next.isZoneLimitRelaxed = t.collectOwnerSlots(suspended), t.isZoneLimitRelaxed
	next.inheritSuccessors(t, func(_ id.Partition, former id.Node) bool {
		return slices.Contains(suspended, former) || slices.Contains(down, former)
	})
	return next, nil
}

func validateNodes(nodes []Node) error {
	if len(nodes) < OwnerCount || len(nodes) > maxNodeCount {
		return fmt.Errorf("node count %d is not from %d to %d", len(nodes), OwnerCount, maxNodeCount)
	}
	for index, node := range nodes[1:] {
		if compareNames(nodes[index], node) >= 0 {
			return fmt.Errorf("node name %q is repeated or out of order", node.Name)
		}
	}
	return nil
}

// copyTargets returns t's targets as indexes into nodes. The slots of other
// nodes are vacant, and returning nodes have their suspended slots.
func (t *Table) copyTargets(nodes []Node) []targetRow {
	newIndexes := slices.Repeat([]NodeIndex{vacant}, len(t.nodes))
	for oldIndex, node := range t.nodes {
		if index, exists := findNode(nodes, node.Name); exists {
			newIndexes[oldIndex] = index
		}
	}
	rows := slices.Repeat([]targetRow{{vacant, vacant, vacant, vacant, vacant}}, t.GetPartitionCount())
	for partition := range rows {
		for slot, target := range t.GetTargets(id.Partition(partition)) {
			rows[partition][slot] = newIndexes[target]
		}
	}
	for index, node := range nodes {
		for _, slot := range t.suspendedSlots[node.Name] {
			rows[slot/OwnerCount][slot%OwnerCount] = NodeIndex(index)
		}
	}
	return rows
}

// collectOwnerSlots returns the owner slots that each named node has, or had
// when it was suspended.
func (t *Table) collectOwnerSlots(names []id.Node) map[id.Node]SortedSet[uint32] {
	collected := map[id.Node]SortedSet[uint32]{}
	for _, name := range names {
		if slots, isSuspended := t.suspendedSlots[name]; isSuspended {
			collected[name] = slots
			continue
		}
		index, exists := t.FindNode(name)
		if !exists {
			continue
		}
		for partition := range t.GetPartitionCount() {
			if slot := slices.Index(t.GetOwners(id.Partition(partition)), index); slot >= 0 {
				collected[name] = append(collected[name], uint32(partition*OwnerCount+slot))
			}
		}
	}
	return collected
}
