package repair

import (
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

// StartedEmpty reports whether the block store had no block at the start of the process.
func (s *Service) StartedEmpty() bool { return s.backlog.isStoreEmpty }

// ListStopObstacles returns why stopping the nodes in names would endanger the pool. There is none if its only problem is
// the absence of some of them, and each partition loses at most one owner or former holder and two holders in all.
// Every block then keeps two copies, or one if it awaits a handoff from a stopped spare, and puts keep three targets.
func (c ClusterStatus) ListStopObstacles(names []id.Node) []string {
	excused := []string{c.absentOwnerProblem}
	for _, name := range names {
		excused = append(excused, c.absenceProblems[name])
	}
	obstacles := slices.DeleteFunc(slices.Clone(c.Problems), func(problem string) bool { return slices.Contains(excused, problem) })
	if c.table == nil {
		return obstacles
	}
	isStopped := make([]bool, len(c.table.GetNodes()))
	for index, node := range c.table.GetNodes() {
		isStopped[index] = slices.Contains(names, node.Name)
	}
	var example []id.Node
	endangeredCount := 0
	for partition := range id.Partition(c.table.GetPartitionCount()) {
		if isEndangered(c.table, partition, isStopped) {
			if endangeredCount++; example == nil {
				example = slices.DeleteFunc(c.table.ListHolders(partition), func(name id.Node) bool { return !slices.Contains(names, name) })
			}
		}
	}
	if endangeredCount > 0 {
		obstacles = append(obstacles, fmt.Sprintf("%d of %d partitions would keep fewer than two copies or three nodes for puts, such as one on %v; stop fewer nodes at a time",
			endangeredCount, c.table.GetPartitionCount(), example))
	}
	return obstacles
}

// isEndangered takes isStopped by placement.NodeIndex.
func isEndangered(table *placement.Table, partition id.Partition, isStopped []bool) bool {
	countStopped := func(indexes []placement.NodeIndex) (count int) {
		for _, index := range indexes {
			if isStopped[index] {
				count++
			}
		}
		return count
	}
	targets := table.GetTargets(partition)
	return countStopped(table.GetOwners(partition))+countStopped(table.GetFormerHolders(partition)) > 1 ||
		countStopped(table.GetHolders(partition)) >= placement.OwnerCount ||
		len(targets)-countStopped(targets) < placement.OwnerCount
}
