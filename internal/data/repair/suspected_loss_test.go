package repair

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

func TestWalkAfterAPowerLossIsPostponedUntilTheSourceOfAMoveReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{})
		_, blocks := f.createVolume(1)
		f.deleteAllCopies(blocks[0].Hash)
		f.isLinkDown.Store(true)
		for _, node := range f.ListNodes() {
			require.NoError(t, node.Store.EraseGarbage(f.ctx)) // The crash would undo the deletion.
			f.StartNode(node.Name, f.CrashNode(node.Name))
		}
		time.Sleep(2 * sourceRetryDelay)
		require.Empty(t, f.getStatus().Problems)
		require.Len(t, f.getStatus().Warnings, 1)

		f.isLinkDown.Store(false)
		time.Sleep(2 * sourceRetryDelay)
		require.Equal(t, []string{"the last scrub found no copy of 1 retained blocks"}, f.getStatus().Problems)
		require.Empty(t, f.getStatus().Warnings)
	})
}

func TestThreeCertainLossesStayUnhealthyWithoutTheSourceOfAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{})
		_, blocks := f.createVolume(1)
		f.isLinkDown.Store(true)
		f.wipeNodes(f.listOwners(blocks[0].Hash)...)
		f.requireUnhealthyFor(sourceRetryDelay)
	})
}

func TestPoolIsHealthyAfterAPowerLossBeforeItHasPulledTheRemoteBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{})
		_, blocks := f.createVolume(1)
		f.copyToSource(blocks[0].Hash)
		f.deleteAllCopies(blocks[0].Hash)
		f.pullDelay.Store(int64(20 * time.Second))
		for _, node := range f.ListNodes() {
			require.NoError(t, node.Store.EraseGarbage(f.ctx)) // The crash would undo the deletion.
			f.StartNode(node.Name, f.CrashNode(node.Name))
		}
		f.waitUntilHealthy()
		require.Empty(t, f.ListCopies(blocks[0].Hash))

		require.NoError(t, f.getService("n0").WaitUntilLossesAreChecked(f.ctx))
		f.requireThreeCopies(blocks[:1])
		time.Sleep(time.Second)
		require.Empty(t, f.getStatus().Warnings)
	})
}

func TestPostponedWalkWaitsForTheFirstPlacementTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		starting := &Service{config: Config{Tables: placement.NewCache(placement.CacheConfig{})}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, starting.repeatPostponedWalk(ctx), context.DeadlineExceeded)
	})
}

func TestStatusReportsLostCopiesOnlyAfterThreeCertainLosses(t *testing.T) {
	for name, test := range map[string]struct{ blockCount, wipedCount int }{
		"empty pool": {0, 0}, "intact disks": {100, 0}, "two lost disks": {100, 2}, "three lost disks": {100, 3},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, pooltest.ClusterOptions{})
				f.putBlocks(1, test.blockCount)
				f.isPublishFailing.Store(true) // The check of the retained blocks cannot end.
				for index, node := range f.ListNodes() {
					if index < test.wipedCount {
						f.wipeNodes(node.Name)
					} else {
						f.StartNode(node.Name, f.CrashNode(node.Name))
					}
				}
				time.Sleep(5 * time.Second)
				status := f.getStatus()
				require.False(t, status.Healthy)
				require.Len(t, status.Problems, 1)
				require.Equal(t, test.wipedCount >= placement.OwnerCount, strings.Contains(status.Problems[0], "lost"), status.Problems)
			})
		})
	}
}
