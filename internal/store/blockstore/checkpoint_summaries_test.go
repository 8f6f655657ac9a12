package blockstore

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/version"
)

// crashSummarizedStore returns the disk of a store whose checkpoint has summaries, and that has put, raised and dropped blocks since.
func crashSummarizedStore(t *testing.T, clusterVersion version.Cluster) (*vfs.MemFS, Config, []block.Block) {
	fs, blocks := vfs.NewCrashableMem(), makeBlocks(0, 420)
	config := makeConfig(fs)
	config.CheckpointChangeCount, config.GetClusterVersion = 64, func() version.Cluster { return clusterVersion }
	store := openStore(t, config)
	putBlocks(t, store, blocks[:400], 1)
	requireConsistentCounters(t, store)
	require.NoError(t, store.Close())
	store = openStore(t, config)
	dropBlocks(t, store, blocks[:5], 1)
	putBlocks(t, store, blocks[390:], 2)
	crashed := fs.CrashClone(vfs.CrashCloneCfg{})
	config.FS = crashed
	return crashed, config, blocks
}

func TestSummariesAfterACrashNeedNoScanFromClusterVersion3(t *testing.T) {
	for clusterVersion, needsScan := range map[version.Cluster]bool{version.Cluster2: true, version.Cluster3: false} {
		fs, config, blocks := crashSummarizedStore(t, clusterVersion)
		var injector faultInjector
		config.FS = injector.wrapFS(fs)
		store := openStore(t, config)
		var readCount atomic.Int64
		injector.setFunction(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".segment") {
				readCount.Add(1)
			}
			return nil
		})
		_, err := store.Summarize(AllHashes)
		require.NoError(t, err)
		require.Equal(t, needsScan, readCount.Load() > 100, "%d reads", readCount.Load())
		requireConsistentCounters(t, store)
		window, err := store.ReadWindow(AllHashes, 1<<16, nil)
		require.NoError(t, err)
		require.EqualValues(t, 2, window.Entries[blocks[419].Hash].Stamp)
		require.Equal(t, !needsScan, window.Entries[blocks[100].Hash].Stamp == 1)
		require.Equal(t, !needsScan, window.Others == Summary{})
	}
}

func TestSavedSummariesAreIgnoredAfterALossOrARaiseOfAllStamps(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, vfs.FS, []string){
		"missing pack": func(t *testing.T, fs vfs.FS, packs []string) { require.NoError(t, fs.Remove(packs[0])) },
		"corrupt replay": func(t *testing.T, fs vfs.FS, packs []string) {
			flipBit(t, fs, packs[len(packs)-1], fileHeaderSize+1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs, config, _ := crashSummarizedStore(t, version.Cluster3)
			damage(t, fs, slices.Sorted(slices.Values(listFiles(t, fs, "/disk0", ".pack"))))
			for range 2 {
				store := openStore(t, config)
				require.NoError(t, store.Compact(t.Context()))
				requireConsistentCounters(t, store)
				require.NoError(t, store.Close())
			}
		})
	}
}

func TestScrubCorrectsSummariesThatDifferFromTheIndex(t *testing.T) {
	config, blocks := makeConfig(vfs.NewMem()), makeBlocks(0, 101)
	var losses []HashRange
	config.OnLoss = func(loss HashRange) { losses = append(losses, loss) }
	store := openStore(t, config)
	putBlocks(t, store, blocks[1:], 1)
	requireConsistentCounters(t, store)
	_, err := store.Scrub(t.Context())
	require.NoError(t, err)
	require.Empty(t, losses)

	store.engine.index.stateMutex.Lock()
	store.engine.index.summaries.addEntry(Entry{Hash: blocks[0].Hash})
	store.engine.index.stateMutex.Unlock()
	_, err = store.Scrub(t.Context())
	require.NoError(t, err)
	requireConsistentCounters(t, store)
	require.Len(t, losses, 1)
	require.True(t, losses[0].contains(blocks[0].Hash))
}
