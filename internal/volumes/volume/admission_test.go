package volume_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// testClient is a connection whose peer or server can close.
type testClient struct {
	*scheduling.Client
	disk          disk
	hasPeerClosed atomic.Bool
	closeServer   context.CancelFunc
}

func (d disk) connectClient() *testClient {
	ctx, cancel := context.WithCancel(d.fixture.ctx)
	c := &testClient{disk: d, closeServer: cancel}
	c.Client = scheduling.NewClient(ctx, c.hasPeerClosed.Load)
	return c
}

// startRequest writes data at offset 0, or zeroes the volume if data is nil. It does not wait for the admission.
func (c *testClient) startRequest(data []byte) <-chan error {
	result := make(chan error, 1)
	done := func(err error) { result <- err }
	go func() {
		if data == nil {
			c.disk.StartZero(c.Client, 0, volumeBytes, done)
		} else {
			c.disk.StartWrite(c.Client, 0, data, done)
		}
		c.disk.Dispatch()
	}()
	return result
}

// queueRequest is startRequest, and returns once the request waits for admission.
func (c *testClient) queueRequest(data []byte) <-chan error {
	writer := c.disk.Backend.(*datapath.Writer)
	previousCount := writer.CountQueuedWrites()
	result := c.startRequest(data)
	c.disk.fixture.waitUntil("the request is queued", func() bool { return writer.CountQueuedWrites() > previousCount })
	return result
}

func (c *testClient) runRequest(data []byte) error {
	return c.disk.fixture.waitForResult(c.startRequest(data))
}

// gateClosers make the next write of the volume "data" wait, until the returned function is called.
var gateClosers = map[string]func(disk, *scheduling.MemoryBudget) (openGate func()){
	"write limit": func(d disk, _ *scheduling.MemoryBudget) func() {
		setLimit := func(bytesPerSecond uint64) {
			_, err := d.fixture.manager.SetWriteLimits(d.fixture.ctx, "data", nil, &bytesPerSecond)
			require.NoError(d.fixture.t, err)
		}
		setLimit(1)
		d.writeData(0, make([]byte, block.Size))
		return func() { setLimit(0) }
	},
	"tail memory": func(_ disk, memory *scheduling.MemoryBudget) func() {
		account := memory.Tails.NewAccount()
		account.AddUsage(scheduling.DefaultMemoryBytes)
		return func() { account.Release(scheduling.DefaultMemoryBytes) }
	},
}

func runWithEachGate(t *testing.T, test func(t *testing.T, d disk, openGate func())) {
	t.Parallel()
	for name, closeGate := range gateClosers {
		t.Run(name, func(t *testing.T) {
			memory := scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil)
			f := newFixture(t, volumetest.Options{Memory: memory})
			d := f.createDisk("data")
			test(t, d, closeGate(d, memory))
			f.detachVolume("data")
			f.waitUntil("all memory is released", func() bool { return memory.Tails.GetUsedBytes() == 0 && memory.Payloads.GetUsedBytes() == 0 })
		})
	}
}

func TestDelayedWritesAreAdmittedInArrivalOrder(t *testing.T) {
	runWithEachGate(t, func(t *testing.T, d disk, openGate func()) {
		const clientCount = 16
		expected := make([]byte, clientCount*block.Size)
		var results []<-chan error
		for index := range clientCount { // Each write is shorter than the previous one, so any inversion changes the content.
			data := generateData(index, (clientCount-index)*block.Size)
			copy(expected, data)
			results = append(results, d.connectClient().queueRequest(data))
		}
		openGate()
		for _, result := range results {
			require.NoError(t, d.fixture.waitForResult(result))
		}
		d.requireData(0, expected)
	})
}

func TestDiscardOfAnUnallocatedRangeFollowsADelayedWrite(t *testing.T) {
	runWithEachGate(t, func(t *testing.T, d disk, openGate func()) {
		written, discarded := d.connectClient().queueRequest(generateBlock(1)), d.connectClient().queueRequest(nil)
		openGate()
		require.NoError(t, d.fixture.waitForResult(written))
		require.NoError(t, d.fixture.waitForResult(discarded))
		d.requireData(0, make([]byte, block.Size))
	})
}

func TestDelayedWritesOfClosedClientsAreDropped(t *testing.T) {
	runWithEachGate(t, func(t *testing.T, d disk, openGate func()) {
		first, second, third := d.connectClient(), d.connectClient(), d.connectClient()
		var results []<-chan error
		for _, client := range []*testClient{first, second, third} {
			results = append(results, client.queueRequest(generateBlock(1)))
		}
		second.closeServer()
		require.ErrorIs(t, d.fixture.waitForResult(results[1]), scheduling.ErrClientClosed)
		first.closeServer()
		require.ErrorIs(t, d.fixture.waitForResult(results[0]), scheduling.ErrClientClosed)
		third.hasPeerClosed.Store(true)
		// This takes the writer's mutex, so an attempt that began before the close has ended at the closed gate.
		require.LessOrEqual(t, d.Backend.(*datapath.Writer).CountQueuedWrites(), 1)
		openGate()
		require.ErrorIs(t, d.fixture.waitForResult(results[2]), scheduling.ErrClientClosed)
		require.ErrorIs(t, third.runRequest(generateBlock(2)), scheduling.ErrClientClosed, "no write follows a dropped one")
		d.requireData(0, make([]byte, block.Size))
	})
}

func TestUnreadWriteOfAClosedClientDoesNotFollowItsSuccessor(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	for name, data := range map[string][]byte{"skipped-discard": nil, "partial": generateData(1, 100), "direct": generateData(2, 16*block.Size)} {
		d := f.createDisk(name)
		closed, successor := d.connectClient(), d.connectClient()
		require.NoError(t, closed.runRequest(make([]byte, 16*block.Size)))
		release, err := d.ReserveWrite(closed.Client, block.Size)
		require.NoError(t, err)
		if data == nil {
			release() // A reservation would keep the discard from being skipped.
		}
		closed.hasPeerClosed.Store(true)
		require.NoError(t, successor.runRequest(data))
		require.ErrorIs(t, closed.runRequest(generateBlock(3)), scheduling.ErrClientClosed)
		require.ErrorIs(t, closed.runRequest(generateBlock(4)), scheduling.ErrClientClosed)
		d.requireData(0, append(data, make([]byte, block.Size)...))
	}
}

func TestUnreadWriteOfAClosedClientDoesNotFollowARead(t *testing.T) {
	d := newFixture(t, volumetest.Options{}).createDisk("data")
	closed := d.connectClient()
	require.NoError(t, closed.runRequest(generateBlock(1)))
	closed.hasPeerClosed.Store(true)
	d.requireData(0, generateBlock(1))
	require.ErrorIs(t, closed.runRequest(generateBlock(2)), scheduling.ErrClientClosed)
}

func TestReadWaitsOnlyForAnOverlappingWriteOfAClosedClient(t *testing.T) {
	f := newFixture(t, newDirectOptions())
	d := f.createStableDisk("data")
	previous, data, paused := d.writeDirectly(0, 1), generateData(2, directWriteBytes), newBreakpoint()
	f.interceptPuts(data, func(ctx context.Context, _ pool.PutOptions) error { return paused.waitForResume(ctx) })
	closed := d.connectClient()
	writeResult := closed.startRequest(data)
	f.waitUntil("the write is admitted", paused.isReached.Load)
	d.requireData(0, previous)

	closed.hasPeerClosed.Store(true)
	buffer, readResult := make([]byte, block.Size), make(chan error, 1)
	d.StartRead(f.ctx, block.Size, buffer, func(err error) { readResult <- err })
	d.requireData(directWriteBytes, make([]byte, block.Size))
	close(paused.resumed)
	require.NoError(t, f.waitForResult(readResult))
	requireSameBytes(t, data[block.Size:][:block.Size], buffer)
	require.NoError(t, f.waitForResult(writeResult))
}

func TestWriteStallIsReportedAtEveryGateButTheWriteLimit(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	limited, blocked := f.createDisk("limited"), f.createDisk("blocked")
	_, err := f.manager.SetWriteLimits(f.ctx, "limited", nil, new(uint64(1)))
	require.NoError(t, err)
	limited.writeData(0, generateBlock(1))
	limited.connectClient().queueRequest(generateBlock(2))

	paused, client := newBreakpoint(), blocked.connectClient()
	f.Pool.SetHooks(pooltest.Hooks{BeforePut: func(ctx context.Context, _ []block.Block, _ pool.PutOptions) error { return paused.waitForResume(ctx) }})
	require.NoError(t, client.runRequest(generateData(3, volumeBytes)))
	result := client.queueRequest(generateBlock(4))
	var stalls []string
	f.waitUntil("a stall is reported", func() bool {
		stalls = f.Nodes[0].Manager.DetectStalls()
		return len(stalls) > 0
	})
	require.Len(t, stalls, 1)
	require.Regexp(t, "^volume blocked is stalled: writes have waited .* for destage to free the log budget$", stalls[0])
	close(paused.resumed)
	require.NoError(t, f.waitForResult(result))
}

func TestMissingPayloadDoesNotBlockItsVolume(t *testing.T) {
	runWithEachGate(t, func(t *testing.T, d disk, openGate func()) {
		slow, reserved := d.connectClient(), make(chan error, 1)
		var release func()
		go func() {
			var err error
			release, err = d.ReserveWrite(slow.Client, block.Size)
			reserved <- err
		}()
		d.fixture.waitUntil("the reservation is queued", func() bool { return d.Backend.(*datapath.Writer).CountQueuedWrites() == 1 })
		later := d.connectClient().queueRequest(generateBlock(1))
		openGate()
		require.NoError(t, d.fixture.waitForResult(reserved))
		require.NoError(t, d.fixture.waitForResult(later))
		require.NoError(t, slow.runRequest(generateBlock(2)))
		release()
		d.requireData(0, generateBlock(2))
	})
}

func TestIdleTailsAreDestagedWhenAWriteNeedsTheirMemory(t *testing.T) {
	memory, limits := scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil), datapath.DefaultLimits
	memory.Tails, limits.BatchAge = scheduling.NewMemoryPool(8*volumeBytes, 8*volumeBytes), time.Hour
	f := newFixture(t, volumetest.Options{Memory: memory, Limits: limits})
	for index := range 10 { // They leave too little for the large write and its three copies.
		f.createStableDisk(fmt.Sprint("idle-", index)).writeData(0, generateData(index, volumeBytes/4))
	}
	f.createDisk("large").writeData(0, generateData(9, volumeBytes))
	require.LessOrEqual(t, memory.Tails.GetUsedBytes(), memory.Tails.GetHeavyCapacity())
}

func TestVolumesWithBlockedDestageYieldTheirTailMemory(t *testing.T) {
	memory, limits := scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil), datapath.DefaultLimits
	memory.Tails, limits.BatchBytes, limits.DirectQueueBytes = scheduling.NewMemoryPool(8*volumeBytes, 8*volumeBytes), volumeBytes/4, 0
	f := newFixture(t, volumetest.Options{Memory: memory, Limits: limits})
	large, data := f.createDisk("large"), generateData(1, volumeBytes/4)
	var blocked []disk
	for index := range 10 { // They leave too little for the large write and its three copies.
		blocked = append(blocked, f.createStableDisk(fmt.Sprint("blocked-", index)))
	}
	paused := newBreakpoint()
	f.interceptPuts(data, func(ctx context.Context, _ pool.PutOptions) error { return paused.waitForResume(ctx) })
	for _, d := range blocked {
		d.writeData(0, data)
	}
	require.NoError(t, large.connectClient().runRequest(generateData(2, volumeBytes)))
	close(paused.resumed)
	f.publishVolume("blocked-0")
	blocked[0].requireData(0, data)
}

func TestLargestWriteFitsInTheSmallestBudget(t *testing.T) {
	f := newFixture(t, volumetest.Options{Memory: scheduling.NewMemoryBudget(scheduling.MinMemoryBytes, nil)})
	d := f.createDisk("data")
	release, err := d.ReserveWrite(d.connectClient().Client, datapath.MaxRequestSize)
	require.NoError(t, err)
	release()
}
