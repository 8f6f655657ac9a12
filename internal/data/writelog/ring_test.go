package writelog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership/membershiptest"
)

func TestEveryNodeReceivesTheLogsOfEquallyMany(t *testing.T) {
	const nodeCount = 60
	for _, zoneCount := range []int{1, 3, 12} {
		view := membershiptest.NewView()
		for index := range nodeCount {
			node := membershiptest.NewNode(id.Node(fmt.Sprint("node", index)))
			node.Zone = fmt.Sprint("zone", index*zoneCount/nodeCount)
			view.SetNode(node)
		}
		snapshot, logCounts := view.GetSnapshot(), map[id.Node]int{}
		for _, writer := range snapshot.ListNodes() {
			zones := map[string]bool{}
			for _, name := range rankCandidates(snapshot, writer.Name)[:quorumSize] {
				member, _ := snapshot.GetNode(name)
				logCounts[name]++
				zones[member.Zone] = true
			}
			require.Len(t, zones, min(zoneCount, quorumSize))
		}
		for name, logCount := range logCounts {
			require.Equal(t, quorumSize, logCount, "%s with %d zones", name, zoneCount)
		}
	}
}
