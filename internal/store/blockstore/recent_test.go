package blockstore

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
)

func collectScan(t *testing.T, scan func(HashRange, func(Entry) error) error, hashRange HashRange) (entries []Entry) {
	require.NoError(t, scan(hashRange, func(entry Entry) error {
		entries = append(entries, entry)
		return nil
	}))
	return entries
}

func TestScanRecentFirstEqualsScan(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	store, blocks := openStore(t, makeConfig(fs)), makeBlocks(0, 1500)
	for step := range id.Generation(60) {
		first := random.IntN(len(blocks))
		selected := blocks[first : first+random.IntN(len(blocks)-first)]
		switch random.IntN(6) {
		case 0:
			require.NoError(t, store.Close())
			store = openStore(t, makeConfig(fs))
		case 1, 2:
			dropBlocks(t, store, selected, step)
		default:
			putBlocks(t, store, selected, step)
		}
		for _, hashRange := range []HashRange{AllHashes, {0, 1<<60 - 1}, {3 << 54, 4<<54 - 1}, {5, 1 << 62}} {
			require.Equal(t, collectScan(t, store.Scan, hashRange), collectScan(t, store.ScanRecentFirst, hashRange), "step %d", step)
		}
	}
}

func countIndexReads(injector *faultInjector) *atomic.Int64 {
	readCount := new(atomic.Int64)
	injector.setFunction(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".segment") {
			readCount.Add(1)
		}
		return nil
	})
	return readCount
}

func TestScanRecentFirstReadsNoIndexPageAfterDrops(t *testing.T) {
	var injector faultInjector
	store, blocks := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()))), makeBlocks(0, 1010)
	putBlocks(t, store, blocks[:1000], 1)
	require.NoError(t, store.engine.checkpoints.writeCheckpoint(t.Context().Err))
	dropBlocks(t, store, blocks[:1000], 1)
	putBlocks(t, store, blocks[1000:], 1)
	_, err := store.Summarize(AllHashes)
	require.NoError(t, err)
	readCount := countIndexReads(&injector)
	require.Len(t, collectScan(t, store.ScanRecentFirst, AllHashes), 10)
	require.Zero(t, readCount.Load())
	require.Len(t, collectScan(t, store.Scan, AllHashes), 10)
	require.Positive(t, readCount.Load())
}

func TestWindowReadsNoIndexPageForOlderRememberedChanges(t *testing.T) {
	var injector faultInjector
	store, blocks := openStore(t, makeConfig(injector.wrapFS(vfs.NewMem()))), makeBlocks(0, 3000)
	putBlocks(t, store, blocks[:30], 1)
	dropBlocks(t, store, blocks[:10], 1)
	putBlocks(t, store, blocks[10:20], 2)
	putBlocks(t, store, blocks[30:], 1)
	require.NoError(t, store.engine.checkpoints.writeCheckpoint(t.Context().Err))
	total, err := store.Summarize(AllHashes)
	require.NoError(t, err)
	var hashes []block.Hash
	expected := map[block.Hash]Entry{}
	for _, requested := range blocks[:30] {
		hashes, expected[requested.Hash] = append(hashes, requested.Hash), Entry{Hash: requested.Hash}
	}
	for _, hash := range hashes[10:] {
		expected[hash], err = store.GetEntry(hash)
		require.NoError(t, err)
		total.Add(SummarizeEntry(expected[hash]).negate())
	}
	readCount := countIndexReads(&injector)
	window, err := store.ReadWindow(AllHashes, 0, hashes)
	require.NoError(t, err)
	require.Zero(t, readCount.Load())
	require.Equal(t, Window{Entries: expected, Others: total, HasMore: true}, window)
}
