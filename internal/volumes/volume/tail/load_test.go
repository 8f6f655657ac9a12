package tail

import (
	"bytes"
	"context"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
)

// newEvictedImage returns an empty view followed by one batch of writes to offset 0.
func newEvictedImage(t *testing.T, writes ...[]byte) (Image, *memoryLog) {
	blocks, log, batch := pooltest.NewMemory(), new(memoryLog), new(Batch)
	index, err := timeindex.NewStore(timeindex.Config{}).Open(t.Context(), blocks, block.Hash{})
	require.NoError(t, err)
	for _, data := range writes {
		log.appendRecord(t, batch, record.EncodeWrite(0, data)[0])
	}
	batch.Freeze()
	batch.EvictPayloads()
	return Image{View: index.GetView(), Reader: blocks, Log: log, Batches: []*Batch{batch}}, log
}

func TestRewrittenSectorIsReadFromTheLogOnce(t *testing.T) {
	writes := [][]byte{bytes.Repeat([]byte{0xff}, block.Size)}
	for value := range byte(100) {
		writes = append(writes, bytes.Repeat([]byte{value}, 512))
	}
	image, log := newEvictedImage(t, writes...)
	actual := make([]byte, block.Size)
	require.NoError(t, NewRead(0, actual).Finish(t.Context(), image))
	require.Equal(t, append(writes[100], writes[0][512:]...), actual)
	require.EqualValues(t, 2, log.readCount.Load())
}

func TestCostOfAReadIsIndependentOfTheRewritesOfItsSectors(t *testing.T) {
	const batchCount, writesPerBatch, sectorCount, sectorSize = 10, 100, 2, 512
	var image Image
	log := new(memoryLog)
	for range batchCount {
		batch := new(Batch)
		for index := range block.Offset(writesPerBatch) {
			log.appendRecord(t, batch, record.EncodeWrite(index%sectorCount*sectorSize, bytes.Repeat([]byte{1}, sectorSize))[0])
		}
		batch.Freeze()
		image.Batches = append(image.Batches, batch)
	}
	read, visitCount := NewRead(0, make([]byte, block.Size)), 0
	read.addBatches(image)
	require.Len(t, read.sources, sectorCount)
	image.Batches[0].visitWrites(0, func(*write) { visitCount++ })
	require.Equal(t, sectorCount, visitCount)
}

// countingLog counts the calls of ReadPayloads, each of which costs at least one whole log batch.
type countingLog struct {
	Log
	callCount atomic.Int64
}

func (l *countingLog) ReadPayloads(ctx context.Context, from, end id.Sequence, visit func(id.Sequence, []byte) error) error {
	l.callCount.Add(1)
	return l.Log.ReadPayloads(ctx, from, end, visit)
}

func TestBasesOfSectorWritesShareTheirLogReads(t *testing.T) {
	const blockCount, sectorSize, batchCount, writesPerBatch = 128, 512, 4, 1000
	image, log := newEvictedImage(t, make([]byte, block.Size))
	source := rand.NewChaCha8([32]byte{})
	content := make([]byte, blockCount*block.Size)
	var expected []block.Hash
	for range batchCount {
		batch := new(Batch)
		for expected = nil; len(expected) < writesPerBatch; {
			offset := block.Offset(rand.New(source).IntN(len(content)/sectorSize) * sectorSize)
			_, _ = source.Read(content[offset:][:sectorSize])
			log.appendRecord(t, batch, record.EncodeWrite(offset, content[offset:][:sectorSize])[0])
			expected = append(expected, block.ComputeHash(content[offset.Index().Offset():][:block.Size]))
		}
		batch.Freeze()
		batch.EvictPayloads()
		image.Batches = append(image.Batches, batch)
	}
	counter, last, partCount := &countingLog{Log: log}, image.Batches[batchCount], 0
	image.Batches, image.Log = image.Batches[:batchCount], counter
	var actual []block.Hash
	require.NoError(t, last.VisitParts(t.Context(), image, func() int64 { return 1 << 20 }, func(part *Batch, base Image) error {
		entries, _, err := part.Resolve(t.Context(), base)
		for _, entry := range entries {
			actual = append(actual, entry.Hash)
		}
		partCount++
		return err
	}))
	require.Equal(t, expected, actual)
	require.LessOrEqual(t, int(counter.callCount.Load()), 5*partCount)
}

func TestAnotherRecordAtTheSameSequenceIsRefused(t *testing.T) {
	image, log := newEvictedImage(t, bytes.Repeat([]byte{1}, block.Size), bytes.Repeat([]byte{2}, block.Size))
	log.payloads[1] = log.payloads[0]
	require.ErrorIs(t, NewRead(0, make([]byte, 1)).Finish(t.Context(), image), ErrWrongRecord)
	err := image.Batches[0].VisitParts(t.Context(), image, func() int64 { return 1 << 20 }, func(*Batch, Image) error { return nil })
	require.ErrorIs(t, err, ErrWrongRecord)
}

// BenchmarkLongTailLookup measures a read that misses 1 GiB of unpublished random 4 KiB writes, and the memory of their index.
func BenchmarkLongTailLookup(b *testing.B) {
	const batchCount, writesPerBatch, blockCount = 136, 1914, 1 << 28
	var image Image
	var before, after runtime.MemStats
	data, sequence := make([]byte, block.Size), id.Sequence(0)
	runtime.GC()
	runtime.ReadMemStats(&before)
	for range batchCount {
		batch := new(Batch)
		for range writesPerBatch {
			sequence++
			require.NoError(b, batch.AppendHeader(sequence, record.GetHeader(record.EncodeWrite(rand.N[block.Index](blockCount).Offset(), data)[0])))
		}
		batch.Freeze()
		image.Batches = append(image.Batches, batch)
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	for b.Loop() {
		read := NewRead(rand.N[block.Index](blockCount).Offset(), data)
		read.addBatches(image)
		read.release()
	}
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(sequence), "bytes/write")
}
