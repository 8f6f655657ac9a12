package fleet

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func TestNewCoordinatorCausesNoSecondAnalysis(t *testing.T) {
	cluster := volumetest.NewCluster(t, volumetest.Options{})
	node := cluster.Nodes[0]
	_, err := node.Manager.Create(t.Context(), volume.CreateRequest{Name: "data", SizeBytes: 1 << 20, Retention: time.Hour})
	require.NoError(t, err)
	record, err := cluster.Catalog.GetVolumeByName(t.Context(), "data")
	require.NoError(t, err)
	monitor := NewMonitor(Config{
		Catalog: cluster.Catalog, Volumes: node.Manager, Members: cluster.Log.Members, Endpoint: node.Endpoint, Clock: node.Clock, Registerer: prometheus.NewRegistry(),
	})
	batch := []task{newTask(record, Result{}, false)}
	first := monitor.runBatch(t.Context(), batch)
	require.Empty(t, first[0].Failure)
	require.NotZero(t, first[0].End)

	monitor.config.Volumes = nil // Any read of the timeline would panic.
	require.Equal(t, first, monitor.runBatch(t.Context(), batch))
}

func TestOldResultIsUsedOnlyForItsOwnRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache resultCache
		isUsable := func(root block.Hash) bool {
			_, isUsable := cache.findResult(catalog.Volume{ID: 1, Root: root})
			return isUsable
		}
		require.False(t, isUsable(block.Hash{}))
		cache.storeResult(1, Result{Root: block.Hash{1}})
		require.True(t, isUsable(block.Hash{2}))
		time.Sleep(maxExtendedResultAge)
		require.True(t, isUsable(block.Hash{1}))
		require.False(t, isUsable(block.Hash{2}))
	})
}
