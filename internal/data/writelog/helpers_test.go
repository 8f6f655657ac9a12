package writelog_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/data/writelog/writelogtest"
)

// All durations in these tests are in the virtual time of a synctest bubble.
const testTimeout = 2 * time.Minute

// fixture is a cluster with one volume.
type fixture struct {
	*writelogtest.Cluster
	t        *testing.T
	ctx      context.Context
	volumeID id.Volume
}

func runWithConfig(t *testing.T, config writelogtest.Config, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		cluster := writelogtest.NewCluster(t, config)
		volume, err := cluster.Catalog.CreateVolume(ctx, catalog.Volume{Name: "data", SizeBytes: 1 << 30})
		require.NoError(t, err)
		test(t, &fixture{cluster, t, ctx, volume.ID})
	})
}

func runWithNodes(t *testing.T, nodeCount int, test func(*testing.T, *fixture)) {
	runWithConfig(t, writelogtest.Config{NodeCount: nodeCount}, test)
}

// runWithoutRestarts is for a test with thousands of commits. A crashable disk copies the whole file at each sync.
func runWithoutRestarts(t *testing.T, nodeCount int, test func(*testing.T, *fixture)) {
	runWithConfig(t, writelogtest.Config{NodeCount: nodeCount, WrapDisk: func(id.Node, vfs.FS) vfs.FS { return vfs.NewMem() }}, test)
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for start := time.Now(); !condition(); time.Sleep(time.Millisecond + time.Since(start)/20) {
		require.Less(f.t, time.Since(start), testTimeout, "timeout waiting until %s", description)
	}
}

func (f *fixture) getVolume() catalog.Volume {
	volume, err := f.Catalog.GetVolume(f.ctx, f.volumeID)
	require.NoError(f.t, err)
	return volume
}

func (f *fixture) updateVolume(mutate func(*catalog.Volume)) catalog.Volume {
	volume, err := f.Catalog.UpdateVolume(f.ctx, f.getVolume(), func(volume *catalog.Volume) error {
		mutate(volume)
		return nil
	})
	require.NoError(f.t, err)
	return volume
}

func (f *fixture) raiseEpoch() catalog.Volume {
	return f.updateVolume(func(volume *catalog.Volume) { volume.Epoch++ })
}

func (f *fixture) publishThrough(sequence id.Sequence) catalog.Volume {
	return f.updateVolume(func(volume *catalog.Volume) {
		volume.PublishedSequence = sequence
		writelog.DropPublishedSegments(volume)
	})
}

// listMembers returns the members of the newest segment in the writer's initial order of preference.
func (f *fixture) listMembers() []id.Node {
	segments := f.getVolume().Segments
	var names []id.Node
	for _, member := range segments[len(segments)-1].Members {
		names = append(names, member.Node)
	}
	return names
}

func (f *fixture) recoverLog(node id.Node, volume catalog.Volume) catalog.Volume {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, testTimeout)
	defer cancel()
	recovered, err := f.GetNode(node).Client.Recover(ctx, volume)
	require.NoError(f.t, err)
	return recovered
}

// takeOver fences the writer and returns the unpublished payloads.
func (f *fixture) takeOver(node id.Node) []string {
	f.t.Helper()
	return f.readPayloads(node, f.recoverLog(node, f.raiseEpoch()))
}

func (f *fixture) readPayloads(node id.Node, volume catalog.Volume) []string {
	f.t.Helper()
	var payloads []string
	var expected, actual []writelog.Summary
	first := volume.PublishedSequence + 1
	require.NoError(f.t, f.GetNode(node).Client.ReadRecords(f.ctx, volume, first, func(record writelog.Record) error {
		require.Equal(f.t, first+id.Sequence(len(payloads)), record.Sequence)
		payloads = append(payloads, string(record.Payload))
		expected = append(expected, writelog.Summary{
			Sequence: record.Sequence, Continued: record.Continued, PayloadSize: len(record.Payload),
			Prefix: record.Payload[:min(len(record.Payload), writelog.SummaryPrefixSize)],
		})
		return nil
	}))
	require.NoError(f.t, f.GetNode(node).Client.ReadSummaries(f.ctx, volume, first, func(summary writelog.Summary) error {
		actual = append(actual, summary)
		return nil
	}))
	require.Equal(f.t, expected, actual)
	return payloads
}

// testWriter records the callbacks of a Writer.
type testWriter struct {
	*writelog.Writer
	fixture                  *fixture
	durable                  atomic.Uint64
	destageCount, checkCount atomic.Int64
	isCheckFailing           atomic.Bool
	fenceErr                 atomic.Pointer[error]
}

func (f *fixture) openWriter(node id.Node) *testWriter {
	f.t.Helper()
	w := &testWriter{fixture: f}
	var err error
	w.Writer, err = f.GetNode(node).Client.OpenWriter(f.ctx, f.getVolume(), writelog.Callbacks{
		OnDurable:       func(through id.Sequence) { assert.Less(f.t, w.durable.Swap(uint64(through)), uint64(through)) },
		OnFenced:        func(err error) { assert.Nil(f.t, w.fenceErr.Swap(&err)) },
		OnDestageNeeded: func() { w.destageCount.Add(1) },
		RecordStaleTimestamps: func(context.Context) error {
			if w.isCheckFailing.Load() {
				return errors.New("the catalog is unreachable")
			}
			w.checkCount.Add(1)
			return nil
		},
	})
	require.NoError(f.t, err)
	f.t.Cleanup(w.Abort)
	return w
}

func (w *testWriter) getDurable() id.Sequence { return id.Sequence(w.durable.Load()) }

func (w *testWriter) startRequest(payloads ...string) id.Sequence {
	var records [][]byte
	for _, payload := range payloads {
		records = append(records, []byte(payload))
	}
	defer w.Dispatch()
	return w.Append(records...)
}

func (w *testWriter) waitUntilDurable(sequence id.Sequence) {
	w.fixture.t.Helper()
	synctest.Wait()
	w.fixture.waitUntil(fmt.Sprintf("sequence %d is durable", sequence), func() bool { return w.getDurable() >= sequence })
}

// writeEach commits each payload as a request of its own.
func (w *testWriter) writeEach(payloads ...string) {
	w.fixture.t.Helper()
	for _, payload := range payloads {
		w.waitUntilDurable(w.startRequest(payload))
	}
}

func (w *testWriter) waitUntilFenced() {
	w.fixture.t.Helper()
	w.fixture.waitUntil("the writer is fenced", func() bool { return w.fenceErr.Load() != nil })
	require.ErrorIs(w.fixture.t, *w.fenceErr.Load(), writelog.ErrFenced)
}
