package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership/membershiptest"
)

// setZones gives the nodes of fiveNames one letter of zones each, and returns the capacity of a node.
func (f *controllerFixture) setZones(zones string) (capacityBytes uint64) {
	for index, name := range fiveNames {
		node := membershiptest.NewNode(name)
		node.Zone, capacityBytes = zones[index:index+1], node.CapacityBytes
		f.members.SetNode(node)
	}
	return capacityBytes
}

func (f *controllerFixture) releaseFormerHolders() {
	table := f.getTableAfter(time.Minute)
	for _, name := range fiveNames {
		f.releaseNode(name, name, table)
	}
}

func TestZoneLimitIsRelaxedOnlyWhileTheSmallZoneIsFull(t *testing.T) {
	runControllers(t, fiveNames, func(t *testing.T, f *controllerFixture) {
		const loneNode = id.Node("e")
		capacityBytes := f.setZones("xxyyz")
		f.requiredBytes.Store(2 * capacityBytes)
		f.releaseFormerHolders()
		require.Equal(t, 16, countOwnedPartitions(f.getTableAfter(time.Minute))[loneNode])

		f.requiredBytes.Store(3 * capacityBytes)
		relaxed := f.getTableAfter(time.Minute)
		require.True(t, relaxed.IsZoneLimitRelaxed())
		require.LessOrEqual(t, countOwnedPartitions(relaxed)[loneNode], 10)

		for _, requiredBytes := range []uint64{0, capacityBytes * 5 / 2} {
			f.requiredBytes.Store(requiredBytes)
			require.Equal(t, relaxed.Version, f.getTableAfter(time.Minute).Version)
		}
		f.requiredBytes.Store(2 * capacityBytes)
		require.Equal(t, 16, countOwnedPartitions(f.getTableAfter(time.Minute))[loneNode])
	})
}

func TestNearlyEqualZonesKeepTheirLimitWhenFull(t *testing.T) {
	_, canRelax := computeStrictFill(makeNodes(400, 3, 1<<40), 400<<40)
	require.False(t, canRelax)
}
