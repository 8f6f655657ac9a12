package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/export/nbd/nbdtest"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/tools/bench"
)

const testVolumeSize = 4 << 20

// testCluster has five nodes, of which the first writes one volume.
type testCluster struct {
	t             *testing.T
	network       *transporttest.Network
	disks         [clusterSize]*vfs.MemFS
	nodes         [clusterSize]*node
	volume        *volume
	random        *rand.ChaCha8
	memberTimeout time.Duration
}

func newTestCluster(t *testing.T, memberTimeout time.Duration) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, memberTimeout: memberTimeout, network: transporttest.NewNetwork(t), random: rand.NewChaCha8([32]byte{})}
	for index := range nodeIndex(clusterSize) {
		c.startNode(index, vfs.NewCrashableMem())
	}
	ctx, cancel := context.WithCancel(context.Background())
	var background errgroup.Group
	writer := c.nodes[0]
	background.Go(func() error { return writer.runBackgroundWork(ctx) })
	var err error
	c.volume, err = writer.createVolume(ctx, testVolumeSize)
	t.Cleanup(func() {
		c.volume.index.Close()
		cancel()
		require.NoError(t, background.Wait())
	})
	require.NoError(t, err)
	return c
}

func (c *testCluster) startNode(index nodeIndex, disk *vfs.MemFS) {
	started, err := openNode(nodeConfig{
		self: index, nodeCount: clusterSize, endpoint: c.network.AddEndpoint(index.getName()), fs: disk, path: "/node",
		segmentSize: 1 << 20, memberTimeout: c.memberTimeout,
	})
	require.NoError(c.t, err)
	c.disks[index], c.nodes[index] = disk, started
}

func (c *testCluster) writeRandomBlocks(first block.Index, count int) []byte {
	data := make([]byte, count*block.Size)
	_, _ = c.random.Read(data)
	result := make(chan error, 1)
	c.volume.StartWrite(nil, first.Offset(), data, func(err error) { result <- err })
	c.volume.Dispatch()
	require.NoError(c.t, <-result)
	return data
}

func (c *testCluster) requireContent(expected []byte) {
	actual := bytes.Repeat([]byte{1}, len(expected))
	require.NoError(c.t, blockio.Read(c.t.Context(), c.volume, 0, actual))
	require.True(c.t, bytes.Equal(expected, actual))
}

func TestVerifiedLoadWithPublishesAndLostMembers(t *testing.T) {
	c := newTestCluster(t, time.Minute)
	uri := nbd.FormatURI(nbdtest.StartServer(t, nbd.NewServer(c.volume, nbd.Options{})), "")
	loadCtx, endLoad := context.WithCancel(t.Context())
	defer endLoad()
	var publisher errgroup.Group
	publisher.Go(func() (err error) {
		for ; err == nil && loadCtx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			err = c.nodes[0].publishVolumes(t.Context(), 0)
		}
		return err
	})
	config := bench.Config{
		VolumeCount: 1, VolumeSize: testVolumeSize, Shapes: []bench.Shape{bench.ShapeDatabase}, WriteRate: 1000, ReadRatio: 1,
		BurstFactor: 1, BurstPeriod: time.Second, BurstLength: time.Second, Duration: time.Second, Prefill: true,
		OnSchedule: func(time.Time) {
			time.AfterFunc(200*time.Millisecond, c.nodes[1].endpoint.Close)
			time.AfterFunc(400*time.Millisecond, c.nodes[2].endpoint.Close)
		},
	}
	result, err := bench.Run(t.Context(), config, []bench.Target{{Name: "test", URI: uri, Zeroed: true}}, nil, io.Discard)
	endLoad()
	require.NoError(t, publisher.Wait())
	require.NoError(t, err)
	require.NoError(t, result.Err())
}

func TestAcknowledgedRecordIsSyncedOnExactlyThreeNodes(t *testing.T) {
	c := newTestCluster(t, time.Minute)
	c.network.SetDelay("0", "2", 100*time.Millisecond)
	data := c.writeRandomBlocks(7, 1)
	location := c.volume.tail[7]
	members := segmentID(location.Pack).listMembers()
	require.Equal(t, []nodeIndex{0, 1, 2}, members)
	for _, member := range slices.Backward(members) {
		content, err := fileio.ReadFile(c.disks[member].CrashClone(vfs.CrashCloneCfg{}), c.nodes[member].segments.getPath(segmentID(location.Pack)))
		require.NoError(t, err)
		stored, _, err := decodeRecord(content[location.Offset-recordHeaderSize:])
		require.NoError(t, err)
		require.Equal(t, record{Block: block.New(data), volume: 1, sequence: 1, time: c.volume.lastTime, index: 7}, stored)
	}
	require.NoError(t, c.nodes[0].publishVolumes(t.Context(), 0))
	require.Zero(t, c.nodes[3].segments.usedBytes.Load()+c.nodes[4].segments.usedBytes.Load())
}

func TestGetByNameAfterPowerLossWithoutTwoNodes(t *testing.T) {
	c := newTestCluster(t, time.Minute)
	flushed := c.writeRandomBlocks(0, 70)
	require.NoError(t, c.nodes[0].publishVolumes(t.Context(), 0))
	for _, owner := range c.nodes {
		require.NoError(t, owner.directory.flushIndex(1))
	}
	journaled := c.writeRandomBlocks(0, 30)
	require.NoError(t, c.nodes[0].publishVolumes(t.Context(), 0))
	c.startNode(0, vfs.NewCrashableMem())
	c.startNode(1, vfs.NewCrashableMem())
	for index := nodeIndex(2); index < clusterSize; index++ {
		c.startNode(index, c.disks[index].CrashClone(vfs.CrashCloneCfg{}))
	}
	for expected := range slices.Chunk(append(flushed, journaled...), block.Size) {
		actual, err := c.nodes[4].getBlock(t.Context(), block.ComputeHash(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	_, err := c.nodes[4].getBlock(t.Context(), block.ComputeHash(nil))
	require.ErrorIs(t, err, errNotFound)
}

func TestReadSkipsCorruptCopiesAndFailsWithoutAny(t *testing.T) {
	c := newTestCluster(t, time.Minute)
	expected := append(c.writeRandomBlocks(0, 1), make([]byte, block.Size)...)
	location := c.volume.tail[0]
	require.NoError(t, c.nodes[0].publishVolumes(t.Context(), 0))
	require.Empty(t, c.volume.tail)
	for _, member := range segmentID(location.Pack).listMembers() {
		c.requireContent(expected)
		_, err := c.nodes[member].segments.findFile(segmentID(location.Pack)).handle.WriteAt([]byte("corrupt"), int64(location.Offset)+100)
		require.NoError(t, err)
	}
	require.ErrorIs(t, blockio.Read(t.Context(), c.volume, 0, expected), block.ErrCorrupt)
}

func TestWriteMovesToOtherMembersAfterTimeout(t *testing.T) {
	c := newTestCluster(t, 500*time.Millisecond)
	c.writeRandomBlocks(0, 1)
	c.network.Isolate("1")
	c.requireContent(c.writeRandomBlocks(0, 1))
	require.NotContains(t, segmentID(c.volume.tail[0].Pack).listMembers(), nodeIndex(1))
}

func TestExpiryRecyclesSegmentsAndKeepsLiveBlocks(t *testing.T) {
	c := newTestCluster(t, time.Minute)
	first := c.writeRandomBlocks(0, 100)
	firstSegment := segmentID(c.volume.tail[0].Pack)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go c.nodes[2].bulkStream.maintainSegments(ctx)
	duplicate := block.New(first[50*block.Size:][:block.Size])
	_, err := c.nodes[2].Put(ctx, []block.Block{duplicate}, pool.PutOptions{})
	require.NoError(t, errors.Join(err, c.nodes[2].announceQueuedLocations(ctx)))
	var latest []byte
	for range 8 {
		latest = c.writeRandomBlocks(10, 90)
		require.NoError(t, c.nodes[0].expireHistory(t.Context(), clock.FromTime(time.Now())))
	}
	for _, member := range firstSegment.listMembers() {
		require.Nil(t, c.nodes[member].segments.findFile(firstSegment))
	}
	c.requireContent(slices.Concat(first[:10*block.Size], latest))
	_, err = c.nodes[4].getBlock(t.Context(), duplicate.Hash)
	require.NoError(t, err)
	_, err = c.nodes[4].getBlock(t.Context(), block.ComputeHash(first[:block.Size]))
	require.NoError(t, err)
	_, err = c.nodes[4].getBlock(t.Context(), block.ComputeHash(first[99*block.Size:]))
	require.ErrorIs(t, err, errNotFound)
}

func FuzzVerifyRecords(f *testing.F) {
	f.Add([]byte("content"))
	f.Fuzz(func(t *testing.T, content []byte) {
		_ = verifyRecords(content) // It must not panic.
		encoded := appendRecord(nil, record{Block: block.New(append(content, 0))}, append(content, 0))
		require.Equal(t, len(content) < block.MaxPageSize, verifyRecords(encoded) == nil)
		require.ErrorIs(t, verifyRecords(encoded[:len(encoded)-1]), block.ErrCorrupt)
		encoded[0]++
		require.ErrorIs(t, verifyRecords(encoded), block.ErrCorrupt)
	})
}
