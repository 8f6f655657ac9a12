package placement

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
)

// makeNodes cycles through zoneCount zones and through capacities, which are in TiB.
func makeNodes(count, zoneCount int, capacities ...uint64) []Node {
	nodes := make([]Node, count)
	for index := range nodes {
		nodes[index] = Node{
			Name:          id.Node(fmt.Sprintf("node-%04d", index)),
			Zone:          fmt.Sprintf("zone-%d", index%zoneCount),
			CapacityBytes: capacities[index/zoneCount%len(capacities)] << 40,
		}
	}
	return nodes
}

func makeTable(t require.TestingT, partitionCount int, nodes []Node) *Table {
	table, err := NewTable(partitionCount, nodes)
	require.NoError(t, err)
	return table
}

func reassignTable(t require.TestingT, table *Table, nodes []Node, suspended ...id.Node) *Table {
	next, err := table.Reassign(nodes, suspended)
	require.NoError(t, err)
	return next
}

func countOwnedPartitions(table *Table) map[id.Node]int {
	counts := map[id.Node]int{}
	for partition := range id.Partition(table.GetPartitionCount()) {
		for _, owner := range table.GetOwners(partition) {
			counts[table.nodes[owner].Name]++
		}
	}
	return counts
}

// measureImbalance returns the largest relative deviation from a share proportional to capacity.
func measureImbalance(table *Table) float64 {
	totalWeight, largest := 0.0, 0.0
	for _, node := range table.listTargetNodes() {
		totalWeight += getWeight(node)
	}
	counts := countOwnedPartitions(table)
	for _, node := range table.listTargetNodes() {
		expected := float64(OwnerCount*table.GetPartitionCount()) * getWeight(node) / totalWeight
		largest = max(largest, math.Abs(float64(counts[node.Name])/expected-1))
	}
	return largest
}

// measureMovement returns the number of new owners, relative to the number of
// partitions that the joining or leaving nodes own.
func measureMovement(before, after *Table) float64 {
	movedCount, minimum := 0, 0
	for partition := range id.Partition(before.GetPartitionCount()) {
		for _, owner := range after.ListHolders(partition)[:OwnerCount] {
			if !slices.Contains(before.ListHolders(partition)[:OwnerCount], owner) {
				movedCount++
			}
		}
	}
	countsBefore, countsAfter := countOwnedPartitions(before), countOwnedPartitions(after)
	for _, node := range after.nodes {
		if countsBefore[node.Name] == 0 || countsAfter[node.Name] == 0 {
			minimum += countsBefore[node.Name] + countsAfter[node.Name]
		}
	}
	return float64(movedCount) / float64(minimum)
}

// measureLossProbability returns the chance that three random nodes are the owners of some partition.
func measureLossProbability(table *Table) float64 {
	triples := map[[OwnerCount]NodeIndex]bool{}
	for partition := range id.Partition(table.GetPartitionCount()) {
		triples[[OwnerCount]NodeIndex(slices.Sorted(slices.Values(table.GetOwners(partition))))] = true
	}
	count := float64(len(table.nodes))
	return float64(len(triples)) / (count * (count - 1) * (count - 2) / 6)
}

func countLargestZone(table *Table, holders []NodeIndex) int {
	counts, largest := map[string]int{}, 0
	for _, holder := range holders {
		counts[table.nodes[holder].Zone]++
		largest = max(largest, counts[table.nodes[holder].Zone])
	}
	return largest
}

// With -v, this test prints the placement figures of journal/placement.md.
func TestLargeClustersAreBalancedAndMoveLittle(t *testing.T) {
	for _, nodeCount := range []int{400, 1000} {
		for name, nodes := range map[string][]Node{
			"one zone":         makeNodes(nodeCount+1, 1, 8),
			"three zones":      makeNodes(nodeCount+1, 3, 8),
			"mixed capacities": makeNodes(nodeCount+1, 10, 4, 8, 16),
		} {
			t.Run(fmt.Sprintf("%d nodes, %s", nodeCount, name), func(t *testing.T) {
				t.Parallel()
				table := makeTable(t, 16384, nodes[:nodeCount])
				joined, left := reassignTable(t, table, nodes), reassignTable(t, table, nodes[1:nodeCount])
				imbalance := max(measureImbalance(table), measureImbalance(joined), measureImbalance(left))
				joinMovement, leaveMovement := measureMovement(table, joined), measureMovement(table, left)
				encoded, err := table.MarshalBinary()
				require.NoError(t, err)
				t.Logf("imbalance %.2f%%, movement %.3f (join) %.3f (leave), loss probability %.4f%%, %d bytes",
					100*imbalance, joinMovement, leaveMovement, 100*measureLossProbability(table), len(encoded))
				require.Less(t, imbalance, 0.05)
				require.Less(t, max(joinMovement, leaveMovement), 1.1)
				require.Less(t, len(encoded), 140_000)
			})
		}
	}
}

func TestZoneLossLeavesTwoOwnersAndThreeTargets(t *testing.T) {
	nodes := makeNodes(30, 3, 8)
	table := makeTable(t, 256, nodes[:5])
	for _, count := range []int{6, 7, 30, 11, 5} {
		table = reassignTable(t, table, nodes[:count])
		for partition := range id.Partition(256) {
			require.Equal(t, 1, countLargestZone(table, table.GetOwners(partition)))
			require.Equal(t, 2, countLargestZone(table, table.GetTargets(partition)))
		}
	}
}

func TestFirstNodeOfNewZoneIsNotOverloaded(t *testing.T) {
	nodes := makeNodes(41, 2, 8)
	nodes[40].Zone = "new"
	table := reassignTable(t, makeTable(t, 1024, nodes[:40]), nodes)
	require.Less(t, measureImbalance(table), 0.05)
	for partition := range id.Partition(1024) {
		require.LessOrEqual(t, countLargestZone(table, table.GetOwners(partition)), 2)
	}
}

func TestGrowthFromFiveNodesIsBalanced(t *testing.T) {
	nodes := makeNodes(99, 3, 8)
	table := makeTable(t, 4096, nodes[:5])
	for _, count := range []int{6, 30, 99} {
		next := reassignTable(t, table, nodes[:count])
		require.Less(t, measureImbalance(next), 0.05)
		require.Less(t, measureMovement(table, next), 1.1)
		table = next
	}
}

func TestSuspendedNodeRegainsItsPartitions(t *testing.T) {
	nodes := makeNodes(20, 3, 8)
	original := makeTable(t, 512, nodes)
	suspended := reassignTable(t, original, nodes[1:], nodes[0].Name)
	returned := reassignTable(t, decodeCopy(t, suspended.delistReleased(nil)), nodes)
	for partition := range id.Partition(512) {
		require.Equal(t, original.ListHolders(partition)[:OwnerCount], returned.ListHolders(partition)[:OwnerCount])
	}
	require.Empty(t, returned.suspendedSlots)
}

func TestReassignKeepsEveryHolderListed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := makeNodes(12, 1, 1)
		for index := range all {
			all[index].Zone = rapid.SampledFrom([]string{"", "a", "b", "c"}).Draw(t, "zone")
			all[index].CapacityBytes = rapid.SampledFrom([]uint64{0, 1 << 30, 1 << 40, 3 << 40, math.MaxUint64}).Draw(t, "capacity")
		}
		table := makeTable(t, 1<<rapid.IntRange(0, 5).Draw(t, "bits"), all[:3])
		for range 4 {
			shuffled, count := rapid.Permutation(all).Draw(t, "nodes"), rapid.IntRange(3, 11).Draw(t, "count")
			next := reassignTable(t, table, shuffled[:count], shuffled[count].Name)
			require.Equal(t, table.Version+1, next.Version)
			require.Equal(t, next, decodeCopy(t, next))
			for partition := range id.Partition(next.GetPartitionCount()) {
				holders := next.ListHolders(partition)
				require.Subset(t, holders, table.ListHolders(partition))
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(holders))), len(holders))
				require.Len(t, next.GetTargets(partition), min(count, MaxTargetCount))
				for _, target := range next.GetTargets(partition) {
					require.Contains(t, shuffled[:count], next.nodes[target])
				}
			}
			table = next
		}
	})
}

func TestPartitionRangesCoverAllHashes(t *testing.T) {
	for _, count := range []int{1, 2, 256} {
		table := makeTable(t, count, makeNodes(3, 1, 1))
		var expectedFirst uint64
		for partition := range id.Partition(count) {
			first, last := table.GetRange(partition)
			require.Equal(t, expectedFirst, first)
			require.Equal(t, partition, table.GetPrefixPartition(first))
			require.Equal(t, partition, table.GetPrefixPartition(last))
			expectedFirst = last + 1
		}
		require.Zero(t, expectedFirst)
		require.EqualValues(t, count/2, table.GetPartition(block.Hash{0x80}))
	}
}

func TestNewTableRejectsInvalidArguments(t *testing.T) {
	for _, count := range []int{0, -4, 3, 2 * MaxPartitionCount} {
		_, err := NewTable(count, makeNodes(3, 1, 1))
		require.ErrorContains(t, err, "partition count")
	}
	_, err := NewTable(4, makeNodes(2, 1, 1))
	require.ErrorContains(t, err, "node count 2")
}

func BenchmarkReassign(b *testing.B) {
	nodes := makeNodes(1000, 3, 8)
	for _, initialCount := range []int{5, 500, 999} {
		b.Run(fmt.Sprintf("%d to 1000 nodes", initialCount), func(b *testing.B) {
			table := makeTable(b, 16384, nodes[:initialCount])
			for b.Loop() {
				reassignTable(b, table, nodes)
			}
		})
	}
}

func TestEachPartitionOfALostNodeGoesToADifferentNode(t *testing.T) {
	nodes := makeNodes(400, 1, 8)
	table := makeTable(t, 16384, nodes)
	before := countOwnedPartitions(table)
	for name, count := range countOwnedPartitions(reassignTable(t, table, nodes[1:])) {
		require.LessOrEqual(t, count-before[name], 1, name)
	}
}
