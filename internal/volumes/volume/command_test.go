package volume_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func getError[T any](_ T, err error) error { return err }

// callTwice requires that command succeeds twice with the same result.
func callTwice[T any](t *testing.T, command func() (T, error)) T {
	t.Helper()
	first, err := command()
	require.NoError(t, err)
	second, err := command()
	require.NoError(t, err)
	require.Equal(t, first, second)
	return first
}

func TestRejectedCommandsFenceNobody(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target, instant := f.createOverwrittenDisk("data")
	f.createVolume("younger", volumeBytes)
	before, err := f.manager.List(f.ctx, volume.ListRequest{IncludeDeleted: true})
	require.NoError(t, err)
	m, ctx := f.manager, f.ctx
	stale := volume.Precondition{Volume: before[0].ID, Epoch: before[0].Epoch - 1}
	restore := func(to volume.Instant, force bool, name string) error {
		return getError(m.Restore(ctx, volume.RestoreRequest{Name: name, To: to, Force: force}))
	}
	for expected, errs := range map[error][]error{
		volume.ErrInvalidArgument: {
			getError(m.Create(ctx, volume.CreateRequest{Name: "Not/Valid", SizeBytes: 1})),
			getError(m.Create(ctx, volume.CreateRequest{Name: "new"})),
			getError(m.Create(ctx, volume.CreateRequest{Name: "new", SizeBytes: 1<<64 - 1})),
			getError(m.Create(ctx, volume.CreateRequest{Name: "new", SizeBytes: 1, Retention: time.Second})),
			getError(m.Clone(ctx, volume.CloneRequest{Source: "data", Name: "new", SizeBytes: 1})),
			getError(m.Resize(ctx, "data", volumeBytes/2)),
			getError(m.Map(ctx, "data", volumeBytes, volume.Instant{})),
			getError(m.SetLabels(ctx, "data", map[string]string{"": "value"}, nil)),
			getError(m.ReadHistory(ctx, volume.HistoryRequest{Name: "data", Bucket: 1})),
			getError(m.Purge(ctx, "data")),
			restore(volume.Instant{}, true, "data"),
		},
		volume.ErrNotFound: {
			getError(m.Attach(ctx, volume.AttachRequest{Name: "data", Node: "unknown", Force: true})),
			restore(instant, true, "unknown"),
			restore(volume.Instant{Snapshot: "unknown"}, true, "data"),
		},
		volume.ErrExists: {
			getError(m.Create(ctx, volume.CreateRequest{Name: "data", SizeBytes: 1})),
			getError(m.Clone(ctx, volume.CloneRequest{Source: "data", Name: "younger"})),
		},
		volume.ErrAttached: {
			getError(m.Attach(ctx, volume.AttachRequest{Name: "data", Node: f.Nodes[1].Name})),
			m.Delete(ctx, volume.DeleteRequest{Name: "data"}),
			restore(f.readInstant(), false, "data"),
		},
		volume.ErrTimeOutOfRange: {
			restore(volume.Instant{Time: f.readTime().Add(time.Hour)}, true, "data"),
			restore(instant, true, "younger"),
		},
		volume.ErrPreconditionFailed: {
			getError(m.Attach(ctx, volume.AttachRequest{Name: "data", Force: true, Precondition: stale})),
			m.Detach(ctx, volume.DetachRequest{Name: "data", Precondition: stale}),
			m.Delete(ctx, volume.DeleteRequest{Name: "data", Force: true, Precondition: stale}),
			getError(m.Restore(ctx, volume.RestoreRequest{
				Name: "data", To: instant, Force: true, Precondition: stale,
			})),
		},
		volume.ErrShortensRetention: {getError(m.SetRetention(ctx, "data", time.Minute, false))},
	} {
		for index, err := range errs {
			require.ErrorIs(t, err, expected, "case %d", index)
		}
	}
	require.NoError(t, m.Detach(ctx, volume.DetachRequest{Name: "data", Node: f.Nodes[1].Name}))
	before[0].DetachCount++
	after, err := m.List(ctx, volume.ListRequest{IncludeDeleted: true})
	require.NoError(t, err)
	before[0].LogNodes, before[0].Usage = after[0].LogNodes, after[0].Usage // The writer may replace its segment and publish at any time.
	require.Equal(t, before, after)
	target.requireData(0, generateBlock(2))
	target.writeData(0, generateBlock(3))
	f.collectGarbage()
}

func TestCommandsAreSafeToRepeat(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	m, ctx := f.manager, f.ctx
	info := callTwice(t, func() (volume.Info, error) {
		return m.Create(ctx, volume.CreateRequest{Name: "data", SizeBytes: 5000, Labels: map[string]string{"a": "1"}})
	})
	require.EqualValues(t, 2*block.Size, info.SizeBytes)
	require.Equal(t, volume.DefaultRetention, info.Retention)
	info = callTwice(t, func() (volume.Info, error) {
		return m.SetLabels(ctx, "data", map[string]string{"b": "2"}, []string{"a"})
	})
	require.Equal(t, map[string]string{"b": "2"}, info.Labels)

	attachment := callTwice(t, func() (volume.Attachment, error) {
		return m.Attach(ctx, volume.AttachRequest{Name: "data", Node: f.Nodes[0].Name})
	})
	withDevice := callTwice(t, func() (volume.Attachment, error) {
		return m.Attach(ctx, volume.AttachRequest{Name: "data", Device: true})
	})
	require.Equal(t, attachment.URI, withDevice.URI)
	require.NotEmpty(t, withDevice.Device)
	require.True(t, f.getRecord("data").Attachment.Device)

	callTwice(t, func() (uint64, error) {
		info, err := m.Resize(ctx, "data", volumeBytes)
		return info.SizeBytes, err
	})
	f.openDisk(attachment, nil).writeData(volumeBytes-1, []byte{1})
	callTwice(t, func() (volume.Info, error) {
		info, err := m.Clone(ctx, volume.CloneRequest{Source: "data", Name: "copy"})
		info.Usage = volume.Usage{} // Maintenance measures it in the background.
		return info, err
	})
	callTwice(t, func() (volume.Snapshot, error) { return m.CreateSnapshot(ctx, "data", "first", volume.Instant{}) })
	require.ErrorIs(t, getError(m.CreateSnapshot(ctx, "data", "first", f.readInstant())), volume.ErrExists)
	view := callTwice(t, func() (volume.Attachment, error) {
		return m.AttachAt(ctx, volume.AttachAtRequest{Name: "data", At: volume.Instant{Snapshot: "first"}})
	})
	require.Equal(t, []volume.View{{Attachment: view, VolumeName: "data"}}, callTwice(t, func() ([]volume.View, error) { return m.ListViews(ctx, "data") }))
	require.ErrorIs(t, f.openDisk(view, nil).tryWrite(0, []byte{1}), datapath.ErrReadOnly)
	for range 2 {
		require.NoError(t, m.DetachView(ctx, "data", 0))
		require.NoError(t, m.DeleteSnapshot(ctx, "data", "first"))
		require.NoError(t, m.Detach(ctx, volume.DetachRequest{Name: "data"}))
		require.NoError(t, m.Delete(ctx, volume.DeleteRequest{Name: "data"}))
	}
	f.waitUntil("the exports are gone", func() bool { return f.GetBackend(attachment) == nil && f.GetBackend(view) == nil })
	callTwice(t, func() (volume.Info, error) { return m.Undelete(ctx, "data") })
}

func TestDryRunOfRestoreCountsChangesAndKeepsTheWriter(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createDisk("data")
	target.writeData(0, generateBlock(1))
	request := volume.RestoreRequest{Name: "data", To: f.readInstant(), Force: true, DryRun: true, CountChanges: true}
	target.writeData(0, generateData(2, 2*block.Size))
	result, err := f.manager.Restore(f.ctx, request)
	require.NoError(t, err)
	require.EqualValues(t, 2*block.Size, result.ChangedBytes)
	target.writeData(0, generateBlock(3))

	f.restoreVolume("data", request.To)
	require.Nil(t, f.getRecord("data").Attachment)
	f.attachVolume("data", 1).requireData(0, append(generateBlock(1), make([]byte, block.Size)...))
}

func TestResizeIsPartOfTheHistory(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	created := volume.Instant{Time: f.createVolume("data", block.Size).EarliestTime}
	require.NoError(t, getError(f.manager.Resize(f.ctx, "data", 2*block.Size)))
	f.attachVolume("data", 0).writeData(block.Size, generateBlock(1))
	require.Len(t, f.readAt("data", created), block.Size)
	f.restoreVolume("data", created)
	requireSameBytes(t, make([]byte, 2*block.Size), f.attachVolume("data", 0).readAll())
}

func TestRepeatedAttachExportsTheSizeOfAResizeThatMissedTheWriter(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createDisk("data")
	f.IsolateNode(0)
	require.NoError(t, f.manager.ResizeAsOlderRelease(f.ctx, f.getRecord("data").ID, 2*volumeBytes))
	f.Heal()
	var attachment volume.Attachment
	f.waitUntil("the node is reachable again", func() bool {
		var err error
		attachment, err = f.manager.Attach(f.ctx, volume.AttachRequest{Name: "data", Node: f.Nodes[0].Name})
		return err == nil
	})
	require.EqualValues(t, 2*volumeBytes, f.GetBackend(attachment).GetSize())
}

func TestResizeFailsUntilTheDeviceHasGrown(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createDisk("data")
	require.NoError(t, getError(f.manager.Attach(f.ctx, volume.AttachRequest{Name: "data", Device: true})))
	f.IsolateNode(0)
	require.ErrorIs(t, getError(f.manager.Resize(f.ctx, "data", 2*volumeBytes)), volume.ErrNodeUnavailable)
	info, err := f.manager.Get(f.ctx, "data")
	require.NoError(t, err)
	require.EqualValues(t, volumeBytes, info.SizeBytes)
	f.Heal()
	f.waitUntil("the node is reachable again", func() bool { return getError(f.manager.Resize(f.ctx, "data", 2*volumeBytes)) == nil })
	require.EqualValues(t, 2*volumeBytes, target.GetSize())
}

func TestResizeNeedsTheWriterAndChangesNoEarlierInstant(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createDisk("data")
	target.writeData(0, generateBlock(1))
	before := f.readInstant()
	f.IsolateNode(0)
	require.ErrorIs(t, f.resizeVolume("data", 2*volumeBytes), volume.ErrNodeUnavailable)
	require.EqualValues(t, volumeBytes, f.getRecord("data").SizeBytes)
	f.Heal()
	f.waitUntil("the node is reachable again", func() bool { return f.resizeVolume("data", 2*volumeBytes) == nil })
	target.writeData(volumeBytes, generateBlock(2))
	require.Len(t, f.readAt("data", before), volumeBytes)
}

func TestHistoryAndDiff(t *testing.T) {
	f := newFixture(t, volumetest.Options{ClockErrors: []time.Duration{20 * time.Millisecond}})
	target := f.createDisk("data")
	empty := f.readInstant()
	target.writeData(0, generateData(1, 3*block.Size))
	target.writeData(8*block.Size, generateBlock(2))

	var ranges []volume.Range
	require.NoError(t, f.manager.Diff(f.ctx, "data", empty, volume.Instant{}, block.Size, func(changed volume.Range) bool {
		ranges = append(ranges, changed)
		return true
	}))
	require.Equal(t, []volume.Range{{Offset: block.Size, Length: 2 * block.Size}, {Offset: 8 * block.Size, Length: block.Size}}, ranges)

	require.NoError(t, getError(f.manager.CreateSnapshot(f.ctx, "data", "written", f.readInstant())))
	f.restoreVolume("data", empty)
	history, err := f.manager.ReadHistory(f.ctx, volume.HistoryRequest{Name: "data", Bucket: time.Hour})
	require.NoError(t, err)
	require.EqualValues(t, 4*block.Size, history.Buckets[0].WrittenBytes)
	var kinds []timeindex.EventKind
	for _, event := range history.Events {
		kinds = append(kinds, event.Kind)
	}
	require.ElementsMatch(t, []timeindex.EventKind{
		timeindex.EventCreate, timeindex.EventAttach, timeindex.EventClockBound, timeindex.EventSnapshot, timeindex.EventDetach, timeindex.EventRestore,
	}, kinds)
}

func TestSnapshotsDoNotChangeTheVolumeRecord(t *testing.T) {
	const snapshotCount = 1500
	f := newFixture(t, volumetest.Options{})
	f.createOverwrittenDisk("data")
	f.detachVolume("data")
	before := f.getRecord("data")
	for index := range snapshotCount {
		require.NoError(t, getError(f.manager.CreateSnapshot(f.ctx, "data", fmt.Sprint("snapshot-", index), volume.Instant{})))
	}
	require.Equal(t, before, f.getRecord("data"))
	snapshots, err := f.manager.ListSnapshots(f.ctx, "")
	require.NoError(t, err)
	require.Len(t, snapshots, snapshotCount)
	require.Equal(t, "snapshot-2", snapshots[2].Name)
}
