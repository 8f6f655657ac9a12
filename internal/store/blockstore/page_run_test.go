package blockstore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
)

func makeIncompressibleBlocks(random *rand.ChaCha8, count int) []block.Block {
	blocks, content := make([]block.Block, count), make([]byte, block.Size)
	for index := range blocks {
		_, _ = random.Read(content)
		blocks[index] = block.New(content)
	}
	return blocks
}

func TestLayoutAddsNoByteAndScansBackFromAnyOffset(t *testing.T) {
	const salt = 7
	random := rand.New(rand.NewPCG(1, 1))
	blocks := append(makeIncompressibleBlocks(rand.NewChaCha8([32]byte{1, 1, 1}), 3*minRunCount), makeBlocks(0, 6)...)
	for trial := range 300 {
		// The offsets cover the neighborhood of a page boundary densely.
		start := uint32([]int{block.Size - 100 + trial/2, block.Size + random.IntN(block.Size)}[trial%2])
		filler := newRecord(block.Hash{1}, 0, make([]byte, start-fileHeaderSize-recordHeaderSize))
		var records []record
		size, rawCount := 0, 0
		for _, added := range blocks[random.IntN(3*minRunCount) : 3*minRunCount+trial%3*3] {
			records = append(records, newRecord(added.Hash, 5, added.Encoded))
			if size += recordHeaderSize + len(added.Encoded); added.Encoded.IsRawBlock() {
				rawCount++
			}
		}
		parts, locations := layoutRecords(records, location{offset: start}, salt, true)
		content := append(appendRecord(make([]byte, fileHeaderSize), &filler, salt, fileHeaderSize), slices.Concat(parts...)...)
		require.Equal(t, int(start)+size, len(content))
		scanRecords := func(content []byte) (count int) {
			scanContent(t, content, salt, func(r scannedRecord) {
				if index := slices.Index(locations, r.location); index >= 0 && r.isPayloadIntact() {
					require.True(t, r.hash == records[index].hash && r.stamp == 5 && slices.Equal(r.payload, records[index].payload))
					require.True(t, r.location.offset%block.Size == 0 || !r.payload.IsRawBlock() || rawCount < minRunCount)
					count++
				}
			})
			return count
		}
		require.Equal(t, len(records), scanRecords(content))
		require.Less(t, scanRecords(content[:int(start)+random.IntN(size)]), len(records))
		content[start+uint32(random.IntN(recordHeaderSize))]++
		require.GreaterOrEqual(t, scanRecords(content), len(records)-2, "the only other header may be split by the pages")
	}
}

func TestStoreAlignsThePagesOfIncompressibleBlocks(t *testing.T) {
	store, blocks := openStore(t, makeConfig(vfs.NewMem())), makeIncompressibleBlocks(rand.NewChaCha8([32]byte{}), minRunCount)
	require.NoError(t, store.Put(t.Context(), blocks, 1, PutOptions{}))
	for _, stored := range blocks {
		entry, err := store.engine.index.findEntry(stored.Hash)
		require.NoError(t, err)
		read := store.engine.reader.planReads([]indexEntry{entry}).ranges[0]
		require.True(t, read.Offset%block.Size == 0 && read.Length == block.Size)
		require.EqualValues(t, formatVersion, readFile(t, store.config.FS, store.engine.packs.getPack(entry.location.pack).getPath())[8])
	}
	rebuildIndex(t, store)
	require.NoError(t, checkBlocks(store, blocks, 1))
	require.Zero(t, store.GetUsage().GarbageBytes)
}

func TestIntactPagesOutliveTheirHeaders(t *testing.T) {
	for _, isScrubbed := range []bool{false, true} {
		store, blocks := openStore(t, makeConfig(vfs.NewMem())), makeIncompressibleBlocks(rand.NewChaCha8([32]byte{}), minRunCount)
		require.NoError(t, store.Put(t.Context(), blocks, 1, PutOptions{}))
		for index := range 10 {
			flipBit(t, store.config.FS, store.engine.packs.listPacks()[0].getPath(), fileHeaderSize+index*pageHeaderSize)
		}
		corruptRecord(t, store, blocks[1].Hash, 100)
		dropBlocks(t, store, blocks[:1], 1)
		if isScrubbed {
			result, err := store.Scrub(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, 1, result.CorruptCount)
		} else {
			require.NoError(t, store.EraseGarbage(t.Context()))
		}
		rebuildIndex(t, store)
		require.NoError(t, checkBlocks(store, blocks[2:], 1))
		require.ErrorIs(t, store.Verify(blocks[1].Hash), ErrNotFound)
	}
}
