package volume_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// breakpoint blocks the goroutines that reach it until the test resumes them.
type breakpoint struct {
	isReached atomic.Bool
	resumed   chan struct{}
}

func newBreakpoint() *breakpoint { return &breakpoint{resumed: make(chan struct{})} }

func (b *breakpoint) waitForResume(ctx context.Context) error {
	b.isReached.Store(true)
	select {
	case <-b.resumed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestRequestLimits(t *testing.T) {
	const sizeBytes = 2 << 40
	f := newFixture(t, volumetest.Options{})
	f.createVolume("data", sizeBytes)
	target := f.attachVolume("data", 0)
	data := generateData(1, datapath.MaxRequestSize+1)
	require.ErrorIs(t, target.tryWrite(0, data), datapath.ErrInvalidRange)
	require.ErrorIs(t, target.tryWrite(sizeBytes-1, data[:2]), datapath.ErrInvalidRange)
	require.ErrorIs(t, target.Read(f.ctx, 1<<64-1, data[:2]), datapath.ErrInvalidRange)

	offset, data := block.Offset(sizeBytes-len(data)), data[1:]
	target.writeData(offset, data)
	target = f.attachVolume("data", 1)
	target.requireData(offset, data)
	target.writeZeros(1, sizeBytes-3)
	f.publishVolume("data")
	clear(data[:len(data)-1])
	target.requireData(offset, data)
}

func TestWriteIsInvisibleUntilDurable(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createDisk("data")
	target.writeData(0, generateBlock(1))
	f.pauseMachine(0) // The other members refuse its appends, but confirm its reads.
	result := target.startWrite(0, generateBlock(2))
	target.requireData(0, generateBlock(1))
	require.Empty(t, result)
	f.Nodes[0].Clock.IsCutOff.Store(false)
	require.NoError(t, f.waitForResult(result))
	target.requireData(0, generateBlock(2))
}

func TestPartialWriteDoesNotWaitForARead(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target, expected, gets := f.createDisk("data"), generateBlock(1), newBreakpoint()
	target.writeData(0, expected)
	f.publishVolume("data")
	f.Pool.SetHooks(pooltest.Hooks{BeforeGet: func(ctx context.Context, _ block.Hash, _ pool.GetOptions) error { return gets.waitForResume(ctx) }})
	target.writeData(100, []byte("partial"))
	close(gets.resumed)
	copy(expected[100:], "partial")
	mapping, err := f.manager.Map(f.ctx, "data", 100, volume.Instant{})
	require.NoError(t, err)
	require.Equal(t, block.ComputeHash(expected), mapping.Hash)
}

func TestExtentsCombinePublishedAndUnpublishedWrites(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createDisk("data")
	target.writeData(2*block.Size, generateData(1, 8*block.Size))
	f.publishVolume("data")
	target.writeZeros(4*block.Size, 3*block.Size)
	target.writeData(10*block.Size, generateBlock(2))
	var lengths []uint64
	require.NoError(t, target.ListExtents(f.ctx, 0, 20*block.Size, func(length uint64, allocated bool) bool {
		require.Equal(t, len(lengths)%2 == 1, allocated)
		lengths = append(lengths, length/block.Size)
		return true
	}))
	require.Equal(t, []uint64{2, 2, 3, 4, 9}, lengths)
}

func TestFullBudgetDelaysOnlyItsOwnVolume(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	hot, neighbour, puts := f.createDisk("hot"), f.createDisk("neighbour"), newBreakpoint()
	f.Pool.SetHooks(pooltest.Hooks{BeforePut: func(ctx context.Context, _ []block.Block, _ pool.PutOptions) error { return puts.waitForResume(ctx) }})
	data := generateData(1, volumeBytes)
	var (
		acknowledgedBytes atomic.Int64
		writing           sync.WaitGroup
	)
	writing.Go(func() {
		for offset := 0; offset < len(data) && <-hot.startWrite(block.Offset(offset), data[offset:][:block.Size]) == nil; offset += block.Size {
			acknowledgedBytes.Add(block.Size)
		}
	})
	f.waitUntil("the budget is nearly full", func() bool { return acknowledgedBytes.Load() > smallLimits.VolumeBytes*9/10 })
	for seed := range 50 {
		neighbour.writeData(0, generateBlock(seed))
	}
	require.LessOrEqual(t, acknowledgedBytes.Load(), smallLimits.VolumeBytes)
	hot.requireData(0, data[:acknowledgedBytes.Load()])
	close(puts.resumed)
	writing.Wait()
	hot.requireData(0, data)
}

func TestSlowVolumePublishesByAgeOnly(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createDisk("data")
	roots := map[block.Hash]bool{}
	for seed := range 200 {
		target.writeData(0, generateBlock(seed))
		roots[f.getRecord("data").Root] = true
	}
	require.Less(t, len(roots), 10, "only the attach event and a replaced log segment cause a publish")

	limits := datapath.DefaultLimits
	limits.BatchAge = 20 * time.Millisecond
	f = newSerialFixture(t, volumetest.Options{Limits: limits})
	f.createDisk("data").writeData(0, generateBlock(1))
	f.waitUntil("the write is published", func() bool { return f.getRecord("data").PublishedSequence == 1 })
}

func TestIOContinuesWithoutTheCatalog(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	target := f.createDisk("data")
	f.Nodes[0].CatalogStore.SetUnavailable(true)
	for seed := range 40 {
		target.writeData(0, generateBlock(seed))
		target.requireData(0, generateBlock(seed))
	}
	f.Nodes[0].CatalogStore.LoseReplies(3)
	f.Heal()
	history, err := f.manager.ReadHistory(f.ctx, volume.HistoryRequest{Name: "data", Bucket: time.Hour})
	require.NoError(t, err)
	require.EqualValues(t, 40, history.Buckets[0].WriteCount)
}

func TestPublishBelowTheFloorPutsItsBlocksAgain(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	target, data := f.createDisk("data"), generateData(1, int(smallLimits.BatchBytes))
	f.Nodes[0].CatalogStore.SetUnavailable(true)
	target.writeData(0, data)
	f.waitUntil("the batch is stored", func() bool { return f.hasBlock(data[:block.Size]) })
	f.collectGarbage()
	require.False(t, f.hasBlock(data[:block.Size]))
	f.Heal()
	f.detachVolume("data")
	f.attachVolume("data", 1).requireData(0, data)
}

func TestReadOfACollectedViewIsRepeated(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target, gets := f.createDisk("data"), newBreakpoint()
	target.writeData(0, generateBlock(1))
	f.publishVolume("data")
	f.Pool.SetHooks(pooltest.Hooks{BeforeGet: func(ctx context.Context, hash block.Hash, _ pool.GetOptions) error {
		if hash != block.ComputeHash(generateBlock(1)) {
			return nil
		}
		return gets.waitForResume(ctx)
	}})
	buffer, result := make([]byte, block.Size), make(chan error, 1)
	go func() { result <- target.Read(f.ctx, 0, buffer) }()
	f.waitUntil("the read has selected its block", gets.isReached.Load)
	target.writeData(0, generateBlock(2))
	f.expireHistory(2 * time.Hour)
	require.False(t, f.hasBlock(generateBlock(1)))
	close(gets.resumed)
	require.NoError(t, f.waitForResult(result))
	requireSameBytes(t, generateBlock(2), buffer)
}

func TestReadCombinesPublishedAndUnpublishedWrites(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target, expected := f.createDisk("data"), append(generateData(1, 3*block.Size), make([]byte, block.Size)...)
	target.writeData(0, expected[:3*block.Size])
	f.publishVolume("data")
	copy(expected[100:], generateBlock(2))
	target.writeData(100, generateBlock(2))
	target.requireData(7, expected[7:])
}

func TestReadOfALostBlockFails(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createDisk("data")
	target.writeData(0, generateBlock(1))
	f.publishVolume("data")
	f.Pool.Delete(block.ComputeHash(generateBlock(1)))
	require.ErrorIs(t, target.Read(f.ctx, 0, make([]byte, 1)), pool.ErrNotFound)
	target.writeData(0, generateBlock(2))
	target.requireData(0, generateBlock(2))
}

func TestTailAndRestoreUseTheReserveOfAFullPool(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	target := f.createDisk("data")
	target.writeData(0, generateBlock(1))
	instant := f.readInstant()
	f.Pool.SetHooks(pooltest.Hooks{BeforePut: func(_ context.Context, _ []block.Block, options pool.PutOptions) error {
		if options.Reserve != blockstore.NoReserve {
			return nil
		}
		return pool.ErrFull
	}})
	f.publishVolume("data")
	target.requireData(0, generateBlock(1))
	target.writeZeros(0, volumeBytes)
	f.restoreVolume("data", instant)
	target = f.attachVolume("data", 0)
	target.requireData(0, generateBlock(1))

	f.Pool.SetHooks(pooltest.Hooks{})
	f.waitUntil("writes are accepted", func() bool { return target.tryWrite(0, generateBlock(2)) == nil })
}

func TestWritesContinueAfterClusterTimeStepsBack(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createDisk("data")
	target.writeData(0, generateBlock(1))
	beforeStep := f.readInstant()
	f.Clock.Advance(time.Minute)
	f.sampleClocks()
	f.Clock.StepWall(30 * time.Minute)
	target.writeData(0, generateBlock(2))
	f.Clock.StepWall(-30 * time.Minute)
	target.writeData(0, generateBlock(3))
	ambiguous := f.readInstant()
	f.attachVolume("data", 1).writeData(0, generateBlock(4))

	_, err := f.manager.Map(f.ctx, "data", 0, ambiguous)
	require.ErrorIs(t, err, volume.ErrTimeOutOfRange)
	requireSameBytes(t, generateBlock(4), f.readAt("data", volume.Instant{})[:block.Size])
	f.restoreVolume("data", beforeStep)
	target = f.attachVolume("data", 0)
	target.requireData(0, generateBlock(1))

	f.Clock.Advance(31 * time.Minute)
	target.writeData(0, generateBlock(5))
	afterStep := f.readInstant()
	target.writeData(0, generateBlock(6))
	requireSameBytes(t, generateBlock(5), f.readAt("data", afterStep)[:block.Size])
}
