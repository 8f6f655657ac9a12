package space

import (
	"math"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

// fillModel predicts how new blocks fill the nodes of one placement table.
type fillModel struct {
	table *placement.Table
	// partitions lists, for each node, the partitions that it is a target of.
	partitions [][]id.Partition
}

func newFillModel(table *placement.Table) fillModel {
	model := fillModel{table: table, partitions: make([][]id.Partition, len(table.GetNodes()))}
	for index := range table.GetPartitionCount() {
		for _, node := range table.GetTargets(id.Partition(index)) {
			model.partitions[node] = append(model.partitions[node], id.Partition(index))
		}
	}
	return model
}

// computeHeadroom returns the bytes of new blocks after which a partition has too few targets with space.
// Like a put, it replaces a full owner with a spare. freeBytes is indexed like the table's nodes, and is modified.
func (m fillModel) computeHeadroom(freeBytes []float64) int64 {
	// loads counts the partitions whose puts each node receives.
	loads, isFull := make([]float64, len(freeBytes)), make([]bool, len(freeBytes))
	for index := range m.table.GetPartitionCount() {
		for _, node := range m.table.GetOwners(id.Partition(index)) {
			loads[node]++
		}
	}
	var bytesPerPartition float64
	var remaining []placement.NodeIndex
	for {
		next, step := 0, math.Inf(1)
		for node, load := range loads {
			if load > 0 && freeBytes[node]/load < step {
				next, step = node, freeBytes[node]/load
			}
		}
		bytesPerPartition += step
		for node, load := range loads {
			freeBytes[node] = max(0, freeBytes[node]-step*load)
		}
		for _, partition := range m.partitions[next] {
			remaining = append(remaining[:0], m.table.GetTargets(partition)...)
			remaining = slices.DeleteFunc(remaining, func(node placement.NodeIndex) bool { return isFull[node] })
			if len(remaining) <= placement.OwnerCount {
				return int64(bytesPerPartition * float64(m.table.GetPartitionCount()))
			}
			if slices.Index(remaining, placement.NodeIndex(next)) < placement.OwnerCount {
				loads[remaining[placement.OwnerCount]]++
			}
		}
		loads[next], isFull[next] = 0, true
	}
}
