package tail

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/pool/pooltest"
	"github.com/varve-storage/varve/internal/timeindex"
	"github.com/varve-storage/varve/internal/volume/record"
)

// linkReader blocks the gets of remote blocks while isDown is set.
type linkReader struct {
	*pooltest.Memory
	isRemote map[block.Hash]bool
	isDown   bool
}

func (*linkReader) PrefetchLookup(context.Context, timeindex.LookupPlan) bool { return false }

func (r *linkReader) GetMany(ctx context.Context, hashes []block.Hash, deliver func(int, []byte)) error {
	if r.isDown && slices.ContainsFunc(hashes, func(hash block.Hash) bool { return r.isRemote[hash] }) {
		<-ctx.Done()
		return ctx.Err()
	}
	return r.Memory.GetMany(ctx, hashes, deliver)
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
	history := [][]byte{bytes.Clone(content)}
	appendWrite := func(batch *Batch, offset, length, kind int) {
		data := content[offset:][:length]
		_, _ = source.Read(data)
		payload := record.EncodeWrite(block.Offset(offset), data)[0]
		switch kind {
		case 1:
			clear(data)
			payload = record.EncodeZero(block.Offset(offset), uint64(length))
		case 2:
			var blocks []block.Block
			payload, blocks, err = record.EncodeReferences(payload, nil)
			require.NoError(t, err)
			_, err = reader.Put(ctx, blocks, pool.PutOptions{})
			require.NoError(t, err)
		}
		record.SetTime(payload, clock.Timestamp(len(history)))
		require.NoError(t, batch.Append(id.Sequence(len(history)), payload))
		history = append(history, bytes.Clone(content))
	}

	image := Image{View: index.GetView(), Reader: reader}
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
			appendWrite(batch, offset, min(unit*(1+random.IntN(maxLength/unit)), len(content)-offset), random.IntN(3))
		}
		reader.isDown = random.IntN(5) > 0
		entries, blocks, err := batch.Resolve(ctx, image)
		require.NoError(t, err)
		_, err = reader.Put(ctx, blocks, pool.PutOptions{})
		require.NoError(t, err)
		if batchIndex == 0 {
			for _, stored := range blocks {
				reader.isRemote[stored.Hash] = true
			}
		}
		image.Batches, unpublished = append(image.Batches, batch), append(unpublished, entries...)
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
		clear(content)
		isRead := make(chan bool, 1)
		NewRead(block.Offset(offset), content[offset:]).TryFinish(image, func(result bool) { isRead <- result })
		if <-isRead {
			require.True(t, bytes.Equal(expected[offset:], content[offset:]), "content of TryFinish at instant %d", instant)
		}
		if image.View.MayHavePatches() {
			patchedCount++
		}
	}
	return patchedCount
}
