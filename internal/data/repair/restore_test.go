package repair

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

func TestRestoredCatalogWhoseBlocksWereCollectedIsNeverHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 3, PartitionCount: 1})
		_, blocks := f.createVolume()
		disks := map[id.Node]*vfs.MemFS{}
		for _, node := range f.ListNodes() {
			f.deleteCopy(node.Name, blocks[49].Hash)
		}
		for _, node := range f.ListNodes() {
			require.NoError(t, node.Store.Close()) // A crash would start the walk by itself.
			disks[node.Name] = f.CrashNode(node.Name)
		}
		_, err := f.Catalog.Transact(f.ctx, catalog.SetRestore(catalog.Restore{Time: 1}))
		require.NoError(t, err)
		for name, disk := range disks {
			f.StartNode(name, disk)
		}
		f.requireOneLostBlock()
	})
}
