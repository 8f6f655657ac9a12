package blockstore

import (
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMetricsShowDiskFaults(t *testing.T) {
	var injector faultInjector
	config, registry := makeConfig(injector.wrapFS(vfs.NewMem())), prometheus.NewRegistry()
	config.Registerer, config.CountMissingDisks = registry, func() int { return 1 }
	store, blocks := openStore(t, config), makeBlocks(0, 2)
	getValue := func(name string) (value float64) {
		families, err := registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() == metricPrefix+name {
				value = family.Metric[0].GetGauge().GetValue() + family.Metric[0].GetCounter().GetValue()
			}
		}
		return value
	}
	t.Run("missing disk", func(t *testing.T) { require.EqualValues(t, 1, getValue("failed_disks")) })
	t.Run("corrupt and unreadable copies", func(t *testing.T) {
		putBlocks(t, store, blocks, 1)
		corruptRecord(t, store, blocks[0].Hash, recordHeaderSize+10)
		_, err := store.Scrub(t.Context())
		require.NoError(t, err)
		injector.setFunction(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".pack") {
				return unix.EIO
			}
			return nil
		})
		defer injector.setFunction(nil)
		_, err = getBlock(store, blocks[1].Hash)
		require.ErrorIs(t, err, errCopyUnreadable)
		require.EqualValues(t, 2, getValue("lost_blocks_total"))
	})
	t.Run("unavailable store", func(t *testing.T) {
		require.NoError(t, store.Close())
		require.True(t, math.IsNaN(getValue("fill_ratio")))
	})
}
