package volume_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

const directWriteBytes = 4 * block.Size

// writeDirectly writes new data until a write is direct, and returns that data. Its blocks are then
// in the pool, although the limits of newDirectOptions have started no destage.
func (d disk) writeDirectly(offset block.Offset, seed int) (data []byte) {
	seed <<= 16
	d.fixture.waitUntil("a write is direct", func() bool {
		seed++
		data = generateData(seed, directWriteBytes)
		d.writeData(offset, data)
		return d.fixture.hasBlock(data[:block.Size])
	})
	return data
}

func newDirectOptions() volumetest.Options {
	limits := smallLimits
	limits.VolumeBytes, limits.BatchBytes, limits.DirectPutTimeout = limits.NodeBytes, limits.NodeBytes, testTimeout
	return volumetest.Options{Limits: limits}
}

// interceptPuts runs hook before each put of the first block of data.
func (f *fixture) interceptPuts(data []byte, hook func(context.Context, pool.PutOptions) error) {
	hash := block.ComputeHash(data[:block.Size])
	f.Pool.SetHooks(pooltest.Hooks{BeforePut: func(ctx context.Context, blocks []block.Block, options pool.PutOptions) error {
		if slices.ContainsFunc(blocks, func(added block.Block) bool { return added.Hash == hash }) {
			return hook(ctx, options)
		}
		return nil
	}})
}

func (f *fixture) waitForHoldRelease() {
	f.waitUntil("the GC hold is released", func() bool { return f.getRecord("data").GCHold == nil })
}

func TestScrubLearnsOfDirectWritesThatAFullPoolKeepsUnpublished(t *testing.T) {
	f := newFixture(t, newDirectOptions())
	writer := f.createStableDisk("data")
	writer.writeDirectly(0, 1)
	f.Pool.SetHooks(pooltest.Hooks{BeforePut: func(context.Context, []block.Block, pool.PutOptions) error { return pool.ErrFull }})
	writer.writeData(0, []byte("partial"))
	require.ErrorIs(t, f.manager.PublishDirectWrites(f.ctx), volume.ErrPoolFull)
	require.NoError(t, f.manager.AdvanceGCHolds(f.ctx))
}

func TestDirectWriteSurvivesCollectionAndTakeover(t *testing.T) {
	f := newFixture(t, newDirectOptions())
	writer := f.createStableDisk("data")
	expected := writer.writeDirectly(0, 1)
	copy(expected[block.Size-2:], "patch")
	writer.writeData(block.Size-2, []byte("patch"))
	f.collectGarbage()
	writer.requireData(0, expected)

	f.CrashNode(0)
	f.collectGarbage()
	successor := f.attachVolume("data", 1)
	successor.requireData(0, expected)
	f.waitForHoldRelease()
	f.collectGarbage()
	successor.requireData(0, expected)
}

func TestPublishReleasesHoldOfIdleWriter(t *testing.T) {
	f := newFixture(t, newDirectOptions())
	writer := f.createStableDisk("data")
	expected := writer.writeDirectly(0, 1)
	require.NotNil(t, f.getRecord("data").GCHold)
	require.NoError(t, f.manager.PublishDirectWrites(f.ctx))
	require.Nil(t, f.getRecord("data").GCHold)
	f.collectGarbage()
	writer.requireData(0, expected)
}

func TestFailedDirectPutIsLoggedInOrder(t *testing.T) {
	for name, hook := range map[string]func(context.Context, pool.PutOptions) error{
		"timeout":             func(ctx context.Context, _ pool.PutOptions) error { <-ctx.Done(); return ctx.Err() },
		"full pool":           func(context.Context, pool.PutOptions) error { return pool.ErrFull },
		"unavailable holders": func(context.Context, pool.PutOptions) error { return pool.ErrUnavailable },
	} {
		t.Run(name, func(t *testing.T) {
			options := newDirectOptions()
			options.Limits.DirectPutTimeout = smallLimits.DirectPutTimeout
			f := newFixture(t, options)
			writer := f.createStableDisk("data")
			writer.writeDirectly(0, 1)
			expected := generateData(2, directWriteBytes)
			f.interceptPuts(expected, hook)
			first := writer.startWrite(0, expected)
			writer.writeZeros(1, 10)
			require.NoError(t, f.waitForResult(first))
			clear(expected[1:11])
			writer.requireData(0, expected)

			f.Pool.SetHooks(pooltest.Hooks{})
			f.CrashNode(0)
			f.attachVolume("data", 1).requireData(0, expected)
		})
	}
}

func TestSlowDirectPutIsNotLoggedAgain(t *testing.T) {
	options := newDirectOptions()
	options.Limits.DirectPutTimeout = datapath.DefaultLimits.DirectPutTimeout
	f := newFixture(t, options)
	writer := f.createStableDisk("data")
	writer.writeDirectly(0, 1)
	expected := generateData(2, directWriteBytes)
	var putCount atomic.Int64
	f.interceptPuts(expected, func(context.Context, pool.PutOptions) error {
		putCount.Add(1)
		time.Sleep(200 * time.Millisecond)
		return nil
	})
	writer.writeData(0, expected)
	f.publishVolume("data")
	require.EqualValues(t, 1, putCount.Load())
	writer.requireData(0, expected)
}

func TestLargeWritesContinueWithoutCatalog(t *testing.T) {
	f := newFixture(t, newDirectOptions())
	withHold, withoutHold := f.createStableDisk("data"), f.createStableDisk("other")
	withHold.writeDirectly(0, 1)
	f.Nodes[0].CatalogStore.SetUnavailable(true)
	withHold.requireData(0, withHold.writeDirectly(0, 2))
	logged := generateData(3, directWriteBytes)
	withoutHold.writeData(0, logged)
	withoutHold.requireData(0, logged)
	require.False(t, f.hasBlock(logged[:block.Size]))
}

// resumeAfterCollection returns the data of an acknowledged write whose blocks were collected while its writer was cut off.
func resumeAfterCollection(f *fixture) (writer disk, data []byte) {
	writer = f.createStableDisk("data")
	writer.writeDirectly(0, 1)
	f.IsolateNode(0)
	data = generateData(2, directWriteBytes)
	result := writer.startWrite(0, data)
	f.waitUntil("the direct put has ended", func() bool { return f.hasBlock(data[:block.Size]) })
	f.Log.Members.SetUp(f.Nodes[0].Name, false)
	f.waitForHoldRelease()
	f.collectGarbage()
	require.False(f.t, f.hasBlock(data[:block.Size]))

	f.Log.Members.SetUp(f.Nodes[0].Name, true)
	f.Heal()
	require.NoError(f.t, f.waitForResult(result))
	return writer, data
}

func TestWriterPutsAgainAfterLosingItsHold(t *testing.T) {
	f := newFixture(t, newDirectOptions())
	writer, expected := resumeAfterCollection(f)
	f.collectGarbage()
	writer.requireData(0, expected)
}

func TestHoldAdvancesWhileFullPoolPreventsPublish(t *testing.T) {
	for name, isWriterDown := range map[string]bool{"running writer": false, "crashed writer": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newDirectOptions())
			garbage, logged := generateBlock(1), generateBlock(2)
			_, err := f.Pool.Put(f.ctx, []block.Block{block.New(garbage)}, pool.PutOptions{})
			require.NoError(t, err)
			writer := f.createStableDisk("data")
			f.interceptPuts(logged, func(context.Context, pool.PutOptions) error { return pool.ErrFull })
			writer.writeData(0, logged)
			direct := writer.writeDirectly(block.Size, 3)
			if isWriterDown {
				f.CrashNode(0)
			}
			f.waitUntil("the garbage is collected", func() bool {
				require.NoError(t, f.manager.ApplyRetention(f.ctx))
				f.collectGarbage()
				return !f.hasBlock(garbage)
			})
			require.Zero(t, f.getRecord("data").PublishedSequence)
			f.Pool.SetHooks(pooltest.Hooks{})
			f.attachVolume("data", 1).requireData(0, slices.Concat(logged, direct))
		})
	}
}

func TestHoldAdvancesWhileDirectPutsTimeOut(t *testing.T) {
	options := newDirectOptions()
	options.Limits.DirectPutTimeout = smallLimits.DirectPutTimeout
	f := newFixture(t, options)
	writer := f.createStableDisk("data")
	writer.writeDirectly(0, 1)
	f.collectGarbage()

	late, resume := generateData(2, directWriteBytes), make(chan struct{})
	var isDestaging atomic.Bool
	f.interceptPuts(late, func(ctx context.Context, options pool.PutOptions) error {
		if options.FailsFast {
			<-ctx.Done()
			return ctx.Err()
		}
		isDestaging.Store(true)
		<-resume
		return nil
	})
	writer.writeData(0, late)
	published := make(chan error, 1)
	go func() { published <- f.manager.PublishDirectWrites(f.ctx) }()
	f.waitUntil("the destage has begun", isDestaging.Load)
	writer.writeData(0, late) // This write stays unpublished, so the hold does not end.
	close(resume)
	require.NoError(t, f.waitForResult(published))
	roots, err := f.Catalog.ListRoots(f.ctx)
	require.NoError(t, err)
	require.EqualValues(t, 1, roots.GetSweepLimit(1))
}

func TestUnacknowledgedDirectWritesCountAgainstTheBudget(t *testing.T) {
	options := newDirectOptions()
	options.Limits.VolumeBytes = 4 * volumeBytes
	f := newFixture(t, options)
	writer := f.createStableDisk("data")
	writer.writeDirectly(0, 1)
	f.IsolateNode(0) // The log stalls, and the pool does not.
	var storedCount atomic.Int64
	result := make(chan error, 1)
	go func() {
		var last <-chan error
		for seed := range 8 {
			data := generateData(seed, volumeBytes)
			last = writer.startWrite(0, data)
			for !f.hasBlock(data[:block.Size]) && len(last) == 0 && f.ctx.Err() == nil {
				time.Sleep(pollInterval)
			}
			storedCount.Add(1)
		}
		result <- <-last
	}()
	require.Never(t, func() bool { return storedCount.Load() == 8 }, time.Second, pollInterval)
	f.Heal()
	require.NoError(t, f.waitForResult(result))
}

func (f *fixture) countDirectPuts() *atomic.Int64 {
	count := new(atomic.Int64)
	f.Pool.SetHooks(pooltest.Hooks{BeforePut: func(_ context.Context, _ []block.Block, options pool.PutOptions) error {
		if options.FailsFast {
			count.Add(1)
		}
		return nil
	}})
	return count
}

func TestVolumeWithCommitsLogsOnlyAShortBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shortBytes, longBytes = 2 << 20, 6 << 20
		f := newVirtualTimeFixture(t, volumetest.Options{Limits: datapath.DefaultLimits})
		f.createVolume("data", longBytes)
		writer, seed, directPutCount := f.attachVolume("data", 0), 0, f.countDirectPuts()
		isWriteDirect := func(length int) bool {
			seed++
			writer.writeData(0, generateData(seed, length))
			return directPutCount.Swap(0) > 0
		}
		f.waitUntil("a write is direct", func() bool { return isWriteDirect(shortBytes) })
		for length, expectsDirect := range map[int]bool{shortBytes: false, longBytes: true} {
			require.False(t, isWriteDirect(block.Size))
			require.Equal(t, expectsDirect, isWriteDirect(length), "length %d", length)
		}
		require.False(t, isWriteDirect(block.Size))
		time.Sleep(time.Second)
		require.True(t, isWriteDirect(shortBytes))
	})
}

func TestLoneLargeWritesAreDirectUntilASmallWrite(t *testing.T) {
	const writeBytes = 1 << 20
	f := newFixture(t, volumetest.Options{Limits: datapath.DefaultLimits})
	f.createVolume("data", writeBytes)
	writer, seed := f.attachVolume("data", 0), 0
	directPutCount := f.countDirectPuts()
	isWriteDirect := func() bool {
		seed++
		writer.writeData(0, generateData(seed, writeBytes))
		return directPutCount.Swap(0) > 0
	}
	f.waitUntil("a write is direct", isWriteDirect)
	writer.writeData(0, generateData(0, block.Size))
	require.False(t, isWriteDirect())
}
