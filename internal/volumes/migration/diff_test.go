package migration

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func TestDiffComparesTheContentOfPatchedBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		source := f.startCluster(&testCluster{name: "a"})
		destination := f.startCluster(&testCluster{name: "b", isHydrationDisabled: true})
		f.pairClusters(source, destination)
		f.createVolume(source).writeAndSnapshot(source)
		require.NoError(t, moveVolume(f.ctx, source.Service, "b"))
		source.crashNodes()
		destination.crashNodes() // This and the drop remove the copies of the warm-up.
		destination.startNodes()
		warmed := blockstore.Entry{Hash: block.New(bytes.Repeat([]byte{1}, block.Size)).Hash, Stamp: math.MaxInt64}
		for _, node := range destination.nodes.ListNodes() {
			_, err := node.Store.DropIfStampAtMost([]blockstore.Entry{warmed})
			require.NoError(t, err)
		}

		attachment, err := destination.Volumes.Attach(f.ctx, volume.AttachRequest{Name: volumeName})
		require.NoError(t, err)
		for _, value := range []byte{1, 2} {
			backend, result := destination.exporter.GetBackend(attachment.ID), make(chan error, 1)
			backend.StartWrite(nil, 0, bytes.Repeat([]byte{value}, 512), func(err error) { result <- err })
			backend.Dispatch()
			require.NoError(t, <-result)
			_, err := destination.Volumes.CreateSnapshot(f.ctx, volumeName, fmt.Sprint("sector-", value), volume.Instant{})
			require.NoError(t, err)
		}
		source.startNodes()

		for snapshot, expected := range map[string][]volume.Range{"sector-1": nil, "sector-2": {{Length: block.Size}}} {
			var actual []volume.Range
			require.NoError(t, destination.Volumes.Diff(f.ctx, volumeName, volume.Instant{Snapshot: "1"}, volume.Instant{Snapshot: snapshot}, 0,
				func(changed volume.Range) bool {
					actual = append(actual, changed)
					return true
				}))
			require.Equal(t, expected, actual, snapshot)
		}
	})
}
