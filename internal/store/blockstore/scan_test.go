package blockstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLongScansReadTheIndexInLargeRequests(t *testing.T) {
	const blockCount, entriesPerRead = 2 * backgroundSnapshotCount, 500
	var injector faultInjector
	config := makeConfig(injector.wrapFS(vfs.NewMem()))
	config.PackBytes, config.CheckpointChangeCount = 0, 2*blockCount
	store := openStore(t, config)
	require.NoError(t, store.Put(t.Context(), makeTinyBlocks(0, blockCount), 1, PutOptions{}))
	require.NoError(t, store.engine.checkpoints.writeCheckpoint(t.Context().Err))
	readCount := countReads(&injector, ".segment")

	var scanned, swept []Entry
	require.NoError(t, store.Scan(AllHashes, func(entry Entry) error { scanned = append(scanned, entry); return nil }))
	require.Less(t, readCount.Swap(0), int64(blockCount/entriesPerRead))
	_, err := store.Sweep(t.Context(), AllHashes, 2, func(entry Entry) (bool, error) { swept = append(swept, entry); return true, nil })
	require.NoError(t, err)
	require.Less(t, readCount.Load(), int64(blockCount/entriesPerRead))
	require.Len(t, scanned, blockCount)
	require.Equal(t, scanned, swept)
}
