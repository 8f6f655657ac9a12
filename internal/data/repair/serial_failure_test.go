package repair

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

func TestInvalidationOfDiskImagesFailsUntilTheSerialIsRecorded(t *testing.T) {
	for name, expected := range map[string]error{
		"unwritable serial": errorfs.ErrInjected, "unavailable catalog": context.DeadlineExceeded, "hung catalog": context.DeadlineExceeded,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var isUnwritable atomic.Bool
				f := newFixture(t, pooltest.ClusterOptions{PartitionCount: 1, ConfigureStore: func(_ id.Node, config *blockstore.Config) {
					config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
						if isUnwritable.Load() && strings.Contains(operation.Path, "SERIAL") {
							return errorfs.ErrInjected
						}
						return nil
					}))
				}})
				f.putBlocks(1, 10)
				time.Sleep(3 * minSerialInterval)
				node := f.GetNode(f.ListNodes()[0].Tables.GetTable().ListHolders(0)[0])
				image := node.Disk.CrashClone(vfs.CrashCloneCfg{})

				faultContext, endFault := context.WithCancel(f.ctx)
				defer endFault()
				isUnwritable.Store(name == "unwritable serial")
				node.CatalogStore.SetUnavailable(name == "unavailable catalog")
				if name == "hung catalog" {
					node.CatalogStore.SetBeforeCommit(func(context.Context, []catalog.Write) { <-faultContext.Done() })
				}
				for range 2 { // The second call finds the first one's write still in progress, if that hangs.
					require.ErrorIs(t, f.getService(node.Name).InvalidateDiskImages(f.ctx), expected)
				}

				endFault()
				isUnwritable.Store(false)
				node.CatalogStore.SetUnavailable(false)
				require.NoError(t, f.getService(node.Name).InvalidateDiskImages(f.ctx))
				f.CrashNode(node.Name)
				f.StartNode(node.Name, image)
				f.waitUntilHealthy()
				requests, err := f.Catalog.ListErasureRequests(f.ctx)
				require.NoError(t, err)
				require.Len(t, requests, 1)
			})
		})
	}
}
