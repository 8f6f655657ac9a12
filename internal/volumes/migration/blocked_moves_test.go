package migration

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/migration/hydration"
)

func (c *testCluster) joinWarnings() string {
	var warnings []string
	for _, service := range c.services.Range {
		warnings = append(warnings, service.(*Service).ListWarnings()...)
	}
	return strings.Join(warnings, "\n")
}

func TestBlockedMovesAreReportedUntilTheyAdvance(t *testing.T) {
	runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
		c := m.startCluster(&testCluster{name: "c", isHydrationDisabled: true})
		m.pairClusters(b, c)
		m.writeLongHistory(a)
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		require.NoError(m.t, moveVolume(m.ctx, b.Service, "c"))
		a.crashNodes()
		for _, destination := range []*testCluster{b, c} {
			destination.crashNodes()
			destination.isHydrationDisabled = false
			destination.startNodes()
		}
		time.Sleep(2 * hydration.StallTimeout)

		require.Contains(m.t, b.joinWarnings(), `the incoming move of volume "db" with cluster "a" is hydrating`)
		require.Contains(m.t, c.joinWarnings(), `the incoming move of volume "db" with cluster "b" is hydrating`)
		for _, destination := range []*testCluster{b, c} {
			moves, err := destination.Registry.ListMoves(m.ctx, false)
			require.NoError(m.t, err)
			for _, status := range destination.Reporter.GetStatuses(m.ctx, moves) {
				require.NotEmpty(m.t, status.Progress.Failure, "%s move of cluster %s", status.Move.Direction, destination.name)
			}
		}

		a.startNodes()
		m.waitUntilSettled()
		synctest.Wait()
		require.Empty(m.t, a.joinWarnings()+b.joinWarnings()+c.joinWarnings())
	})
}

func TestNodeWithoutALinkIsReportedUntilItHasOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		f.nodesWithoutLink.Store("a-n0", true)
		a, b := f.startCluster(&testCluster{name: "a"}), f.startCluster(&testCluster{name: "b"})
		f.pairClusters(a, b)
		require.NoError(t, a.Pairing.CheckPeer(f.ctx, "b"))
		time.Sleep(time.Minute)
		require.Contains(t, a.joinWarnings(), `cannot reach cluster "b"`)

		f.nodesWithoutLink.Delete("a-n0")
		time.Sleep(time.Minute)
		require.Empty(t, a.joinWarnings())
	})
}
