package volume_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

const (
	testTimeout  = 2 * time.Minute
	pollInterval = 2 * time.Millisecond
	volumeBytes  = 1 << 20
)

// smallLimits makes a few writes fill a batch, and a few batches fill the cache and the budget.
var smallLimits = datapath.Limits{
	NodeBytes: 64 << 20, VolumeBytes: 512 << 10, BatchBytes: 32 << 10, BatchAge: time.Hour, ShortTailBytes: 128 << 10, CacheBytes: 64 << 10,
	DirectQueueBytes: 2 * block.Size, DirectPutTimeout: 20 * time.Millisecond,
}

// clusterSlots limits the clusters that run at once. With dozens, the race detector spends most of its time in mmap.
var clusterSlots = make(chan struct{}, 4)

// fixture is a cluster of five nodes whose commands go through the last node.
type fixture struct {
	*volumetest.Cluster
	t       require.TestingT
	ctx     context.Context
	manager *volume.Manager
}

func newFixture(t *testing.T, options volumetest.Options) *fixture {
	t.Parallel()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	return newSerialFixture(t, options)
}

func newSerialFixture(t testing.TB, options volumetest.Options) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	cluster := volumetest.NewCluster(t, options)
	return &fixture{Cluster: cluster, t: t, ctx: ctx, manager: cluster.Nodes[4].Manager}
}

// disk is an attachment with blocking I/O.
type disk struct {
	volume.Backend
	fixture    *fixture
	attachment volume.Attachment
}

func (f *fixture) createVolume(name string, sizeBytes uint64) volume.Info {
	info, err := f.manager.Create(f.ctx, volume.CreateRequest{Name: name, SizeBytes: sizeBytes, Retention: time.Hour})
	require.NoError(f.t, err)
	return info
}

// createDisk creates a volume of volumeBytes and attaches it to node 0.
func (f *fixture) createDisk(name string) disk {
	f.createVolume(name, volumeBytes)
	return f.attachVolume(name, 0)
}

// createStableDisk is createDisk for a test that needs all nodes in the log and no destage. A first
// segment may omit a slow node, and its replacement starts a destage. So does the attach event, which follows the export.
func (f *fixture) createStableDisk(name string) disk {
	created := f.createDisk(name)
	f.waitUntil("all nodes are log members", func() bool {
		segments := f.getRecord(name).Segments
		return len(segments) == 1 && len(segments[0].Members) == len(f.Nodes)
	})
	f.waitUntil("the attach event is published", func() bool {
		history, err := f.Nodes[0].Manager.ReadHistory(f.ctx, volume.HistoryRequest{Name: name, Bucket: time.Hour})
		return err == nil && slices.ContainsFunc(history.Events, func(event timeindex.Event) bool { return event.Kind == timeindex.EventAttach })
	})
	f.publishVolume(name)
	return created
}

func (f *fixture) attachVolume(name string, nodeIndex int) disk {
	return f.openDisk(f.manager.Attach(f.ctx, volume.AttachRequest{Name: name, Node: f.Nodes[nodeIndex].Name, Force: true}))
}

func (f *fixture) openDisk(attachment volume.Attachment, err error) disk {
	require.NoError(f.t, err)
	var backend volume.Backend
	f.waitUntil("the attachment is exported", func() bool {
		backend = f.GetBackend(attachment)
		return backend != nil
	})
	return disk{Backend: backend, fixture: f, attachment: attachment}
}

func (f *fixture) detachVolume(name string) {
	require.NoError(f.t, f.manager.Detach(f.ctx, volume.DetachRequest{Name: name}))
}

func (f *fixture) restoreVolume(name string, to volume.Instant) volume.RestoreResult {
	result, err := f.manager.Restore(f.ctx, volume.RestoreRequest{Name: name, To: to, Force: true})
	require.NoError(f.t, err)
	return result
}

// readAt returns the whole content of a volume at an instant.
func (f *fixture) readAt(name string, at volume.Instant) []byte {
	view := f.openDisk(f.manager.AttachAt(f.ctx, volume.AttachAtRequest{Name: name, At: at}))
	content := view.readAll()
	require.NoError(f.t, f.manager.DetachView(f.ctx, name, view.attachment.ID))
	return content
}

// publishVolume publishes the acknowledged writes of a volume.
func (f *fixture) publishVolume(name string) {
	_, err := f.manager.Map(f.ctx, name, 0, volume.Instant{})
	require.NoError(f.t, err)
}

// removeRecord retries after a conflict, because the maintenance may update the record at any time.
func (f *fixture) removeRecord(name string) {
	err := catalog.ErrConflict
	for errors.Is(err, catalog.ErrConflict) {
		err = f.Catalog.RemoveVolume(f.ctx, f.getRecord(name))
	}
	require.NoError(f.t, err)
}

func (f *fixture) getRecord(name string) catalog.Volume {
	record, err := f.Catalog.GetVolumeByName(f.ctx, name)
	require.NoError(f.t, err)
	return record
}

func (f *fixture) readTime() clock.Timestamp { return f.Clock.ReadWall() }

func (f *fixture) readInstant() volume.Instant { return volume.Instant{Time: f.readTime()} }

// collectGarbage waits until the finished commands have released their pins, and runs one GC cycle.
func (f *fixture) collectGarbage() {
	f.waitUntil("no process holds a pin", func() bool {
		pins, err := f.Catalog.ListPins(f.ctx)
		require.NoError(f.t, err)
		for _, pin := range pins {
			if pin.Owner.Node != "" {
				return false
			}
		}
		return true
	})
	require.NoError(f.t, f.CollectGarbage(f.ctx))
}

func (f *fixture) hasBlock(content []byte) bool {
	_, exists := f.Pool.GetStamp(block.ComputeHash(content))
	return exists
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	for !condition() {
		require.NoError(f.t, f.ctx.Err(), "waiting until %s", description)
		time.Sleep(pollInterval)
	}
}

func (f *fixture) waitForResult(result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-f.ctx.Done():
		require.FailNow(f.t, "request did not complete")
		return nil
	}
}

func (d disk) startWrite(offset block.Offset, data []byte) <-chan error {
	result := make(chan error, 1)
	d.StartWrite(nil, offset, data, func(err error) { result <- err })
	d.Dispatch()
	return result
}

func (d disk) tryWrite(offset block.Offset, data []byte) error {
	return d.fixture.waitForResult(d.startWrite(offset, data))
}

func (d disk) writeData(offset block.Offset, data []byte) {
	require.NoError(d.fixture.t, d.tryWrite(offset, data))
}

func (d disk) writeZeros(offset block.Offset, length uint64) {
	result := make(chan error, 1)
	d.StartZero(nil, offset, length, func(err error) { result <- err })
	d.Dispatch()
	require.NoError(d.fixture.t, d.fixture.waitForResult(result))
}

func (d disk) readData(offset block.Offset, length int) []byte {
	buffer := bytes.Repeat([]byte{0xee}, length)
	require.NoError(d.fixture.t, d.Read(d.fixture.ctx, offset, buffer))
	return buffer
}

func (d disk) Read(ctx context.Context, offset block.Offset, buffer []byte) error {
	return blockio.Read(ctx, d, offset, buffer)
}

func (d disk) readAll() []byte { return d.readData(0, int(d.GetSize())) }

func (d disk) requireData(offset block.Offset, expected []byte) {
	requireSameBytes(d.fixture.t, expected, d.readData(offset, len(expected)))
}

func (d disk) requireFenced() {
	require.Error(d.fixture.t, d.Read(d.fixture.ctx, 0, make([]byte, 1)))
	require.Error(d.fixture.t, d.tryWrite(0, []byte{1}))
	require.NoError(d.fixture.t, d.fixture.ctx.Err())
}

func requireSameBytes(t require.TestingT, expected, actual []byte) {
	require.Equal(t, len(expected), len(actual))
	if bytes.Equal(expected, actual) {
		return
	}
	for index := range expected {
		require.Equal(t, expected[index], actual[index], "byte %d", index)
	}
}

// generateData returns incompressible bytes that depend only on seed.
func generateData(seed, length int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	data := make([]byte, length)
	_, _ = rand.NewChaCha8(key).Read(data)
	return data
}

func generateBlock(seed int) []byte { return generateData(seed, block.Size) }
