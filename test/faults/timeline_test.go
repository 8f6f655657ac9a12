package faults

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

const (
	timelineBlockCount = 20
	maxTimestamp       = clock.Timestamp(math.MaxInt64)
)

// blockVersions is the content of a timelineVolume: the number of the write that each block holds, or 0.
type blockVersions [timelineBlockCount]uint64

// contentChange is a write or a restore.
type contentChange struct {
	result blockVersions
	// inFlight contains every cluster time from the request to its acknowledgement. Until then it is unbounded.
	inFlight clock.Interval
}

// timelineVolume is written continuously, one request at a time, and records each change in cluster time.
// Unlike a record of `varve verify`, that remains valid when the clocks step.
type timelineVolume struct {
	t           *testing.T
	cluster     *testbed.Cluster
	name        string
	contentSeed [32]byte
	// stopWrites may leave the last write unacknowledged.
	stopWrites func()

	// writerMutex is held during each change, and guards the next three fields.
	writerMutex sync.Mutex
	node        *testbed.Node
	connection  *nbd.Client
	writeCount  uint64

	mutex   sync.Mutex
	changes []contentChange
	// cancelAttempt interrupts the present attempt to write. nextNode, if set, gets the next attempt.
	cancelAttempt context.CancelFunc
	nextNode      *testbed.Node
}

// startTimelineVolume creates a volume with the default retention, and writes to it through node.
func startTimelineVolume(t *testing.T, cluster *testbed.Cluster, name string, node *testbed.Node, writeInterval time.Duration) *timelineVolume {
	v := &timelineVolume{t: t, cluster: cluster, name: name, node: node, contentSeed: [32]byte(harness.GenerateBytes(32)), cancelAttempt: func() {}}
	start := cluster.Clock.Read()
	cluster.CLI.CreateVolume(t, name, timelineBlockCount*block.Size)
	v.changes = []contentChange{{inFlight: cluster.Clock.GetBounds(start, cluster.Clock.Read())}}
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for retry.Sleep(ctx, writeInterval) == nil && ctx.Err() == nil {
			v.writeNextBlock(ctx)
		}
	})
	v.stopWrites = func() {
		cancel()
		writer.Wait()
		v.closeConnection()
	}
	t.Cleanup(v.stopWrites)
	return v
}

func (v *timelineVolume) listChanges() []contentChange {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.Clone(v.changes)
}

func (v *timelineVolume) generateBlock(version uint64) []byte {
	content, seed := make([]byte, block.Size), v.contentSeed
	if version != 0 {
		binary.LittleEndian.PutUint64(seed[:], version)
		_, _ = rand.NewChaCha8(seed).Read(content) // It never fails.
		binary.LittleEndian.PutUint64(content, version)
	}
	return content
}

// writeNextBlock repeats one write until it is acknowledged. Each block is written half as often as the one
// before it, so that every state has blocks of all ages.
func (v *timelineVolume) writeNextBlock(ctx context.Context) {
	v.writerMutex.Lock()
	defer v.writerMutex.Unlock()
	blockIndex := min(bits.TrailingZeros64(v.writeCount), timelineBlockCount-1)
	v.writeCount++
	v.mutex.Lock()
	previous := v.changes[len(v.changes)-1].result
	next := previous
	next[blockIndex] = v.writeCount
	v.changes = append(v.changes, contentChange{result: next, inFlight: clock.Interval{Latest: maxTimestamp}})
	v.mutex.Unlock()

	start := v.cluster.Clock.Read()
	err := retry.UntilSuccess(ctx, func() error {
		attemptCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		v.startAttempt(cancel)
		err := v.ensureConnection(attemptCtx, previous, next)
		if err == nil {
			err = v.connection.Write(attemptCtx, block.Offset(blockIndex*block.Size), v.generateBlock(v.writeCount))
		}
		if err != nil {
			v.closeConnection()
		}
		return err
	})
	if err != nil {
		return
	}
	inFlight := v.cluster.Clock.GetBounds(start, v.cluster.Clock.Read())
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.changes[len(v.changes)-1].inFlight = inFlight
}

func (v *timelineVolume) startAttempt(cancel context.CancelFunc) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.cancelAttempt = cancel; v.nextNode != nil {
		v.node, v.nextNode = v.nextNode, nil
		v.closeConnection()
	}
}

// startFailover abandons the present writer, and continues with a forced attach to node.
func (v *timelineVolume) startFailover(node *testbed.Node) {
	v.cluster.Logf("failover of %s to %s", v.name, node)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.nextNode = node
	v.cancelAttempt()
}

// ensureConnection attaches the volume unless it is connected. The content must then be one of expected.
func (v *timelineVolume) ensureConnection(ctx context.Context, expected ...blockVersions) error {
	if v.connection != nil {
		return nil
	}
	attachment, err := v.cluster.Client.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: v.name, Node: v.node.Name, Force: true})
	if err != nil {
		return err
	}
	actual, err := v.readVersions(ctx, attachment.NbdUri)
	if err != nil {
		return err
	}
	if !slices.Contains(expected, actual) {
		v.t.Errorf("violation of durability: after an attach to %s, volume %s holds %v, expected one of %v", v.node, v.name, actual, expected)
	}
	v.connection, err = nbd.Dial(ctx, attachment.NbdUri)
	return err
}

func (v *timelineVolume) closeConnection() {
	if v.connection != nil {
		_ = v.connection.Close() // The connection may have failed.
		v.connection = nil
	}
}

// readVersions reads an export of the volume or of a clone, and compares every byte.
func (v *timelineVolume) readVersions(ctx context.Context, uri string) (versions blockVersions, err error) {
	connection, err := nbd.Dial(ctx, uri)
	if err != nil {
		return versions, err
	}
	content := make([]byte, timelineBlockCount*block.Size)
	if err := errors.Join(connection.Read(ctx, 0, content), connection.Close()); err != nil {
		return versions, err
	}
	for index := range versions {
		actual := content[index*block.Size:][:block.Size]
		if versions[index] = binary.LittleEndian.Uint64(actual); !bytes.Equal(actual, v.generateBlock(versions[index])) {
			v.t.Errorf("violation of integrity: block %d of volume %s holds %.16x, which was never written", index, v.name, actual)
		}
	}
	return versions, nil
}

// restoreInPlace suspends the writes, restores the volume to instant and returns its content.
func (v *timelineVolume) restoreInPlace(api varvev1.VolumeServiceClient, instant *varvev1.Instant) (blockVersions, error) {
	v.writerMutex.Lock()
	defer v.writerMutex.Unlock()
	v.closeConnection()
	ctx, start := harness.NewContext(v.t), v.cluster.Clock.Read()
	if _, err := api.RestoreVolume(ctx, &varvev1.RestoreVolumeRequest{Name: v.name, To: instant, Force: true}); err != nil {
		return blockVersions{}, err
	}
	inFlight := v.cluster.Clock.GetBounds(start, v.cluster.Clock.Read())
	attachment, err := api.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: v.name, Node: v.node.Name})
	if err != nil {
		return blockVersions{}, err
	}
	result, err := v.readVersions(ctx, attachment.NbdUri)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.changes = append(v.changes, contentChange{result: result, inFlight: inFlight})
	return result, err
}

// waitForWrites waits until each volume has had count more writes issued and acknowledged.
func waitForWrites(volumes []*timelineVolume, count int) {
	var targetCounts []int
	for _, v := range volumes {
		targetCounts = append(targetCounts, len(v.listChanges())+count+1)
	}
	for index, v := range volumes {
		harness.WaitUntil(v.t, "writes to "+v.name+" are acknowledged", func() bool { return len(v.listChanges()) >= targetCounts[index] })
	}
}
