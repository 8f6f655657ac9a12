package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/membership"
)

func TestDrainThatDoesNotFitIsRefusedUnlessItHasBegun(t *testing.T) {
	members := membership.NewSnapshot([]membership.Node{
		{Name: "n0", State: membership.Active, CapacityBytes: 100},
		{Name: "n1", State: membership.Active, CapacityBytes: 100},
		{Name: "n2", State: membership.Draining, CapacityBytes: 100},
	})
	require.NoError(t, checkDrainFits(members, "n0", 100))
	require.ErrorContains(t, checkDrainFits(members, "n0", 101), "add a node or free space")
	require.NoError(t, checkDrainFits(members, "n2", 1000))
}
