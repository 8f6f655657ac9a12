package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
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
