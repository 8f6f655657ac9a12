package volume_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func TestIsolatedWriterServesNoStaleReadAfterAForcedAttach(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	deposed := f.createDisk("data")
	deposed.writeData(0, generateBlock(1))
	f.IsolateNode(0)
	refused := deposed.startWrite(block.Size, generateBlock(9))
	successor := f.attachVolume("data", 1)
	successor.requireData(0, generateBlock(1))
	successor.writeData(0, generateBlock(2))

	ctx, cancel := context.WithTimeout(f.ctx, 50*time.Millisecond)
	defer cancel()
	require.Error(t, deposed.Read(ctx, 0, make([]byte, block.Size)))
	f.Heal()
	require.Error(t, f.waitForResult(refused))
	deposed.requireFenced()
	successor.requireData(0, append(generateBlock(2), make([]byte, block.Size)...))
	f.waitUntil("the old export is gone", func() bool { return f.GetBackend(deposed.attachment) == nil })
}

func TestLogOfADeadWriterIsPublishedWithoutACommand(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createDisk("data")
	target.writeData(10, generateBlock(1))
	f.CrashNode(0)
	f.CrashNode(1)
	f.waitUntil("the log is published", func() bool { return len(f.getRecord("data").Segments) == 0 })
	require.Equal(t, target.attachment.Epoch, f.getRecord("data").Epoch)
	health, err := f.manager.GetHealth(f.ctx)
	require.NoError(t, err)
	require.Equal(t, volume.Health{VolumeCount: 1, LogicalBytes: volumeBytes, AttachmentCounts: map[id.Node]int{"node0": 1}, UsageByName: health.UsageByName, Records: health.Records}, health)
	f.detachVolume("data")
	f.attachVolume("data", 2).requireData(10, generateBlock(1))
}

func TestHealthNamesTheNodesThatARecoveryNeeds(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createStableDisk("data").writeData(0, generateBlock(1))
	f.Nodes[0].CatalogStore.SetUnavailable(true)
	for _, index := range []int{1, 2, 0} {
		f.CrashNode(index)
	}
	health, err := f.manager.GetHealth(f.ctx)
	require.NoError(t, err)
	require.Len(t, health.Problems, 1)
	require.ElementsMatch(t, []any{f.Nodes[0].Name, f.Nodes[1].Name, f.Nodes[2].Name}, health.Problems[0].Nodes)
}

func TestIsolatedWriterAdoptsTheRootOfAnotherNode(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createDisk("data")
	expected := generateBlock(1)
	target.writeData(0, expected)
	f.publishVolume("data")
	target.writeData(0, []byte("acknowledged"))
	f.IsolateNode(0)
	pending := target.startWrite(100, []byte("pending"))
	copy(expected, "acknowledged")
	copy(expected[100:], "pending")

	require.NoError(t, f.manager.ResizeAsOlderRelease(f.ctx, f.getRecord("data").ID, 2*volumeBytes))
	f.expireHistory(2 * time.Hour)
	require.False(t, f.hasBlock(generateBlock(1)), "the writer's view is collected")
	f.Heal()
	require.NoError(t, f.waitForResult(pending))
	target.requireData(0, expected)
	f.publishVolume("data")
	require.EqualValues(t, 2*volumeBytes, target.GetSize())
	f.attachVolume("data", 1).requireData(0, expected)
}

func TestCommandsProceedWithoutAWriterThatLacksTheCatalog(t *testing.T) {
	for name, command := range map[string]func(*fixture){
		"detach":  func(f *fixture) { f.detachVolume("data") },
		"restore": func(f *fixture) { f.restoreVolume("data", f.readInstant()) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, volumetest.Options{})
			target, _ := f.createOverwrittenDisk("data")
			f.Nodes[0].CatalogStore.SetUnavailable(true)
			command(f)
			target.requireFenced()
			f.attachVolume("data", 1).requireData(0, generateBlock(2))
		})
	}
}

func TestAttachmentsSurviveRestarts(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createDisk("data")
	target.writeData(0, generateBlock(0))
	view := f.openDisk(f.manager.AttachAt(f.ctx, volume.AttachAtRequest{Name: "data", At: f.readInstant(), Node: f.Nodes[0].Name}))
	for seed, stopNode := range []func(int){f.CrashNode, f.StopNode} {
		target.writeData(0, generateBlock(seed+1))
		stopNode(0)
		f.StartNode(0)
		target = f.openDisk(target.attachment, nil)
		target.requireData(0, generateBlock(seed+1))
		f.expireHistory(2 * time.Hour)
		f.openDisk(view.attachment, nil).requireData(0, generateBlock(0))
	}
	require.Equal(t, target.attachment.Epoch+2, f.getRecord("data").Epoch)
}

func TestWritesSurviveACrashOfAllNodes(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	target := f.createDisk("data")
	load := startCounterLoad(target, 0)
	load.waitForWrites(100)
	for index := range f.Nodes {
		f.CrashNode(len(f.Nodes) - 1 - index)
	}
	f.waitUntil("the crashed writer fails a write", func() bool { return load.failure.Load() != nil })
	require.Error(t, load.stopWrites())
	for index := range f.Nodes {
		f.StartNode(index)
	}
	load.sampleBounds().requirePrefix(t, f.openDisk(target.attachment, nil).readAll())
}

func TestCompetingForcedAttachesLeaveOneWriter(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createDisk("data").writeData(0, generateBlock(1))
	var group sync.WaitGroup
	attachments, errs := make([]volume.Attachment, 8), make([]error, 8)
	for index := range attachments {
		group.Go(func() {
			attachments[index], errs[index] = f.Nodes[index%4].Manager.Attach(f.ctx, volume.AttachRequest{Name: "data", Force: true})
		})
	}
	group.Wait()
	winnerCount := 0
	for index, attachment := range attachments {
		switch {
		case errs[index] != nil:
			require.ErrorIs(t, errs[index], volume.ErrPreconditionFailed)
		case attachment.ID == f.getRecord("data").Attachment.ID:
			winnerCount++
			f.openDisk(attachment, nil).requireData(0, generateBlock(1))
		default:
			f.waitUntil("the fenced export is gone", func() bool { return f.GetBackend(attachment) == nil })
		}
	}
	require.Equal(t, 1, winnerCount)
}

func TestFailedExportLeavesTheVolumeDetached(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createVolume("data", volumeBytes)
	f.Nodes[4].Exporter.SetFailure(errors.New("no loop device"))
	_, err := f.manager.Attach(f.ctx, volume.AttachRequest{Name: "data", Device: true})
	require.ErrorContains(t, err, "no loop device")
	require.Nil(t, f.getRecord("data").Attachment)
}

func TestViewsOfRemovedNodesAreEndedWithTheirPins(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createVolume("data", volumeBytes)
	var views []volume.Attachment
	for index := range 3 {
		view, err := f.manager.AttachAt(f.ctx, volume.AttachAtRequest{Name: "data", Node: f.Nodes[index].Name, At: f.readInstant()})
		require.NoError(t, err)
		views = append(views, view)
		f.StopNode(index)
	}
	f.Log.Members.SetState(f.Nodes[1].Name, membership.Destroyed)
	f.Log.Members.RemoveNode(f.Nodes[2].Name)
	f.waitUntil("one pin is left", func() bool {
		pins, err := f.Catalog.ListPins(f.ctx)
		return err == nil && len(slices.DeleteFunc(pins, func(pin catalog.Pin) bool { return pin.Owner != catalog.Member{} })) == 1
	})
	remaining, err := f.manager.ListViews(f.ctx, "data")
	require.NoError(t, err)
	require.Equal(t, []volume.View{{Attachment: views[0], VolumeName: "data"}}, remaining, "the view of a node that is only down remains")
}

func TestPinsOfDeadProcessesAreRemoved(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	info := f.createVolume("data", volumeBytes)
	var pins []catalog.Pin
	for _, owner := range []catalog.Member{{}, {Node: f.Nodes[1].Name, Boot: f.Nodes[1].Boot}, {Node: f.Nodes[0].Name, Boot: f.Nodes[0].Boot}} {
		pin, _, err := f.Catalog.PinVolume(f.ctx, catalog.Pin{Volume: info.ID, Owner: owner})
		require.NoError(t, err)
		pins = append(pins, pin)
	}
	// The lowest ID is listed first, so this pin would be removed before the other one of its owner.
	mapPin, _, err := f.Catalog.PinVolume(f.ctx, catalog.Pin{ID: 1, Volume: info.ID, Purpose: catalog.PinMap, Owner: pins[2].Owner})
	require.NoError(t, err)
	f.CrashNode(0)
	f.StartNode(0)
	f.waitUntil("the pin is removed", func() bool {
		_, err := f.Catalog.GetPin(f.ctx, pins[2].ID)
		return errors.Is(err, catalog.ErrNotFound)
	})
	remaining, err := f.Catalog.ListPins(f.ctx)
	require.NoError(t, err)
	require.ElementsMatch(t, []catalog.Pin{pins[0], pins[1], mapPin}, remaining)
}
