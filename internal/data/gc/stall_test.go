package gc

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

func (f *fixture) requireCollectionWithout(excluded id.Node) {
	requester := id.Node("n0")
	if requester == excluded {
		requester = "n1"
	}
	report, err := f.getCollector(requester).Collect(f.ctx, "")
	require.NoError(f.t, err)
	require.NotZero(f.t, report.FreedBytes)
	require.Len(f.t, report.Problems, 1)
	require.Contains(f.t, report.Problems[0], excluded)
}

func TestCollectionCompletesWithAStalledDiskOnItsCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stalledNode atomic.Value
		f := newFixtureWithOptions(t, pooltest.ClusterOptions{ConfigureStore: func(name id.Node, config *blockstore.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpRemove && stalledNode.Load() == name {
					<-t.Context().Done()
				}
				return nil
			}))
		}})
		f.putBlocks(f.generateBlocks(100))
		coordinator := f.Members.GetSnapshot().SelectCoordinator(coordinatorKey)
		stalledNode.Store(coordinator)
		time.AfterFunc(time.Minute, func() {
			f.Members.UpdateNode(coordinator, func(node *membership.Node) { node.StoreFailedSince = time.Now() })
		})
		f.requireCollectionWithout(coordinator)
	})
}

func TestCollectionCompletesWhileItsCoordinatorIsUpButUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putBlocks(f.generateBlocks(100))
		coordinator := f.Members.GetSnapshot().SelectCoordinator(coordinatorKey)
		f.GetNode(coordinator).Endpoint.Close()
		f.requireCollectionWithout(coordinator)
	})
}
