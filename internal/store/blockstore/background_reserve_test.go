package blockstore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestIndexPagesLeaveSpaceForTrimmingAndCompaction(t *testing.T) {
	t.Parallel()
	config := makeConfig(vfs.NewMem())
	config.CapacityBytes = 16 << 20
	store, seed := openStore(t, config), 0
	raiseStamps := func() error {
		_, err := store.RaiseStamps(t.Context(), makeEntries(makeBlocks(0, 1000), 2))
		return err
	}
	for _, reserve := range []Reserve{IndexReserve, BackgroundReserve} {
		firstSeed := seed
		for store.Put(t.Context(), makeBlocks(seed, 8), 1, PutOptions{Reserve: reserve}) == nil {
			seed += 8
		}
		require.Greater(t, seed, firstSeed, "reserve %d", reserve)
		require.ErrorIs(t, raiseStamps(), ErrFull)
	}
	_, err := store.Sweep(t.Context(), AllHashes, 2, func(entry Entry) (bool, error) { return entry.Hash[31]%2 == 0, nil })
	require.NoError(t, errors.Join(err, store.ReclaimSpace(t.Context())))
	require.False(t, store.GetUsage().Full)
}
