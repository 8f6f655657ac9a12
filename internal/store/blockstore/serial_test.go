package blockstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func writeSerial(t *testing.T, store *Store, serial, lossCount uint64) (isWritten bool) {
	isWritten, err := store.WriteSerial(serial, lossCount)
	require.NoError(t, err)
	return isWritten
}

func TestLossResetsTheSerialUntilTheCallerKnowsOfIt(t *testing.T) {
	for name, detect := range map[string]func(*testing.T, *Store){
		"scrub": func(t *testing.T, store *Store) {
			_, err := store.Scrub(t.Context())
			require.NoError(t, err)
		},
		"recovery": func(t *testing.T, store *Store) { rebuildIndex(t, store) },
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			store, blocks := openStore(t, makeConfig(fs)), makeBlocks(0, 10)
			putBlocks(t, store, blocks, 1)
			require.NoError(t, store.Close())
			store = openStore(t, makeConfig(fs))
			require.True(t, writeSerial(t, store, 7, 0))
			require.EqualValues(t, 7, openAfterPowerLoss(t, fs).GetInitialSerial())

			corruptRecord(t, store, blocks[5].Hash, recordHeaderSize+100)
			detect(t, store)
			require.False(t, writeSerial(t, store, 8, 0))
			require.Zero(t, openAfterPowerLoss(t, fs).GetInitialSerial())

			require.True(t, writeSerial(t, store, 8, store.CountLosses()))
			restarted := openAfterPowerLoss(t, fs)
			require.EqualValues(t, 8, restarted.GetInitialSerial())
			_, err := restarted.GetEntry(blocks[5].Hash)
			require.ErrorIs(t, err, ErrNotFound)
		})
	}
}
