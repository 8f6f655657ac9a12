package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

func TestSuccessiveHoldersWereNeverTargetsOfOneTable(t *testing.T) {
	random, nodes := rand.New(rand.NewPCG(1, 2)), makeNodes(14, 3, 1)
	history, successiveCount := []*Table{makeTable(t, 16, nodes)}, 0
	for range 6 {
		random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		table := decodeCopy(t, reassignTable(t, history[len(history)-1], nodes[3:], nodes[0].Name, nodes[1].Name))
		history = append(history, table)
		for partition := range id.Partition(table.GetPartitionCount()) {
			holders := table.ListHolders(partition)
			for slot := range holders {
				for otherSlot := range slot {
					if !table.AreSuccessive(partition, slot, otherSlot) {
						continue
					}
					successiveCount++
					for _, earlier := range history {
						targets := earlier.ListHolders(partition)[:MaxTargetCount]
						require.False(t, slices.Contains(targets, holders[slot]) && slices.Contains(targets, holders[otherSlot]))
					}
				}
			}
		}
	}
	require.NotZero(t, successiveCount)
}

func TestHolderThatLosesItsSlotHasSuccessorsOnlyIfItIsDown(t *testing.T) {
	nodes := makeNodes(12, 3, 1)
	table, err := makeTable(t, 64, nodes[:6]).Reassign(nodes, nil, nodes[0].Name)
	require.NoError(t, err)
	formerCount := 0
	for partition := range id.Partition(table.GetPartitionCount()) {
		for slot, name := range table.ListHolders(partition) {
			isDownFormer := slot >= MaxTargetCount && name == nodes[0].Name
			require.Equal(t, isDownFormer, table.HasSuccessors(partition, slot))
			if isDownFormer {
				formerCount++
			}
		}
	}
	require.NotZero(t, formerCount)
}

func TestTimeoutOfOneNodeReplacesThoseThatAreDownHalfAsLong(t *testing.T) {
	nodes, now := makeNodes(8, 3, 1), time.Now()
	var members []membership.Node
	for index, node := range nodes {
		members = append(members, membership.Node{Name: node.Name, Zone: node.Zone, CapacityBytes: node.CapacityBytes, Up: index > 2})
	}
	for index, downtime := range []time.Duration{59 * time.Second, 40 * time.Second, 10 * time.Second} {
		members[index].DownSince = now.Add(-downtime)
	}
	current, snapshot := slices.SortedFunc(slices.Values(nodes), compareNames), membership.NewSnapshot(members)
	require.Empty(t, selectNodesTogether(current, snapshot, time.Minute, nil, now).suspended)
	selection := selectNodesTogether(current, snapshot, time.Minute, nil, now.Add(time.Second))
	require.ElementsMatch(t, []id.Node{nodes[0].Name, nodes[1].Name}, selection.suspended)
	require.Equal(t, []id.Node{nodes[2].Name}, selection.down)
}
