package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

func TestMaintenanceOfAZoneLastsUntilItEndsOrAnotherZoneFails(t *testing.T) {
	now := time.Now()
	end := now.Add(time.Hour)
	var members []membership.Node
	var nodes []Node
	for index := range 9 {
		member := membership.Node{Name: id.Node(fmt.Sprint("n", index)), Zone: fmt.Sprint("zone-", index/3), CapacityBytes: 1 << 40, Up: index >= 3}
		if !member.Up {
			member.DownSince, member.MaintenanceEnd = now.Add(-time.Hour), end
		}
		members, nodes = append(members, member), append(nodes, convertMember(member))
	}
	table, err := NewTable(256, nodes)
	require.NoError(t, err)
	selectAt := func(members []membership.Node, now time.Time) nodeSelection {
		snapshot := membership.NewSnapshot(members)
		return selectNodes(nodes, snapshot, time.Minute, table.FindPostponedNodes(snapshot, nil, now), now)
	}
	require.Equal(t, nodeSelection{nodes: nodes, down: []id.Node{"n0", "n1", "n2"}, expiry: end}, selectAt(members, now))
	require.Equal(t, nodes[3:], selectAt(members, end).nodes)

	destroyed := slices.Clone(members)
	destroyed[0].State = membership.Destroyed
	require.Equal(t, nodes[1:], selectAt(destroyed, now).nodes)

	members[3].StoreFailedSince = now
	require.Equal(t, nodes[3:], selectAt(members, now).nodes)
}
