package tail

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
)

// linkReader blocks the gets of remote blocks while isDown is set.
type linkReader struct {
	*pooltest.Memory
	isRemote map[block.Hash]bool
	isDown   bool
}

func (*linkReader) PrefetchLookup(context.Context, timeindex.LookupPlan, pool.GetOptions) bool {
	return false
}

func (r *linkReader) GetMany(ctx context.Context, hashes []block.Hash, options pool.GetOptions, deliver func(int, []byte)) error {
	if r.isDown && slices.ContainsFunc(hashes, func(hash block.Hash) bool { return r.isRemote[hash] }) {
		<-ctx.Done()
		return ctx.Err()
	}
	return r.Memory.GetMany(ctx, hashes, options, deliver)
}

// memoryLog has the payload of sequence n at index n-1.
type memoryLog struct {
	payloads  [][]byte
	readCount atomic.Int64
}

func (l *memoryLog) ReadPayloads(_ context.Context, from, end id.Sequence, visit func(id.Sequence, []byte) error) (err error) {
	for ; from < end && err == nil; from++ {
		l.readCount.Add(1)
		err = visit(from, l.payloads[from-1])
	}
	return err
}

// appendRecord timestamps payload with its sequence.
func (l *memoryLog) appendRecord(t testing.TB, batch *Batch, payload []byte) {
	l.payloads = append(l.payloads, payload)
	record.SetTime(payload, clock.Timestamp(len(l.payloads)))
	require.NoError(t, batch.Append(id.Sequence(len(l.payloads)), payload))
}

// indexHeaders returns batch as the next writer sees it.
func (l *memoryLog) indexHeaders(t *testing.T, batch *Batch) *Batch {
	indexed := new(Batch)
	for sequence := batch.first; sequence <= batch.GetLastSequence(); sequence++ {
		require.NoError(t, indexed.AppendHeader(sequence, record.GetHeader(l.payloads[sequence-1])))
	}
	return indexed
}

func TestEveryInstantIsExactAcrossLinkOutages(t *testing.T) {
	patchedCount := 0
	for seed := range byte(100) {
		synctest.Test(t, func(t *testing.T) { patchedCount += checkRandomWrites(t, rand.NewChaCha8([32]byte{seed})) })
	}
	require.Positive(t, patchedCount)
}

// checkRandomWrites resolves batches while their predecessors may be unpublished. It returns the number of instants with patches.
func checkRandomWrites(t *testing.T, source *rand.ChaCha8) (patchedCount int) {
	ctx, random := t.Context(), rand.New(source)
	reader := &linkReader{Memory: pooltest.NewMemory(), isRemote: map[block.Hash]bool{}}
	index, err := timeindex.NewStore(timeindex.Config{}).Open(ctx, reader.Memory, block.Hash{})
	require.NoError(t, err)
	content := make([]byte, 6*block.Size)
	history, log := [][]byte{bytes.Clone(content)}, new(memoryLog)
	appendWrite := func(batch *Batch, offset, length, kind int) {
		data := content[offset:][:length]
		_, _ = source.Read(data)
		payload := record.EncodeWrite(block.Offset(offset), data)[0]
		switch kind {
		case 1:
			clear(data)
			payload = record.EncodeZero(block.Offset(offset), uint64(length))
		case 3:
			clear(data)
			payload = record.EncodeWrite(block.Offset(offset), data)[0]
		case 2:
			var blocks []block.Block
			payload, blocks, err = record.EncodeReferences(payload, nil)
			require.NoError(t, err)
			_, err = reader.Put(ctx, blocks, pool.PutOptions{})
			require.NoError(t, err)
		}
		log.appendRecord(t, batch, payload)
		history = append(history, bytes.Clone(content))
	}

	image := Image{View: index.GetView(), Reader: reader, Log: log}
	var unpublished []timeindex.Entry
	const batchCount = 12
	for batchIndex := range batchCount {
		batch := new(Batch)
		if batchIndex == 0 {
			appendWrite(batch, 0, len(content), 0)
		}
		for range 1 + random.IntN(4) {
			unit := []int{1, 2048}[random.IntN(2)]
			offset, maxLength := random.IntN(len(content)/unit)*unit, []int{2048, 2048, 2048, 4 * block.Size}[random.IntN(4)]
			appendWrite(batch, offset, min(unit*(1+random.IntN(maxLength/unit)), len(content)-offset), random.IntN(4))
		}
		reader.isDown = random.IntN(5) > 0
		switch random.IntN(3) {
		case 0:
			batch.EvictPayloads()
		case 1:
			batch = log.indexHeaders(t, batch)
		}
		batch.Freeze()
		getPartBytes := func() int64 { return random.Int64N(4 * block.Size) }
		require.NoError(t, batch.VisitParts(ctx, image, getPartBytes, func(part *Batch, base Image) error {
			entries, blocks, err := part.Resolve(ctx, base)
			require.NoError(t, err)
			for _, stored := range blocks {
				reader.isRemote[stored.Hash] = reader.isRemote[stored.Hash] || batchIndex == 0
			}
			unpublished = append(unpublished, entries...)
			_, err = reader.Put(ctx, blocks, pool.PutOptions{})
			return err
		}))
		image.Batches, reader.isDown = append(image.Batches, batch), false
		actual := make([]byte, len(content))
		require.NoError(t, NewRead(0, actual).Finish(ctx, image))
		require.True(t, bytes.Equal(content, actual), "content after batch %d", batchIndex)
		if batchIndex == 0 || batchIndex == batchCount-1 || random.IntN(2) == 0 {
			update, err := index.Prepare(ctx, timeindex.Change{Entries: unpublished})
			require.NoError(t, err)
			index.Commit(update)
			image.View, image.Batches, unpublished = index.GetView(), nil, nil
		}
	}

	reader.isDown = false
	for instant, expected := range history {
		image.View, err = index.GetViewAt(ctx, clock.Timestamp(instant))
		require.NoError(t, err)
		offset := random.IntN(block.Size)
		require.NoError(t, NewRead(block.Offset(offset), content[offset:]).Finish(ctx, image))
		require.True(t, bytes.Equal(expected[offset:], content[offset:]), "content at instant %d", instant)
		if image.View.MayHavePatches() {
			patchedCount++
		}
	}
	return patchedCount
}
