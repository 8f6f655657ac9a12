package volume_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func (f *fixture) attachView(name string, nodeIndex int) volume.Attachment {
	view, err := f.manager.AttachAt(f.ctx, volume.AttachAtRequest{Name: name, At: f.readInstant(), Node: f.Nodes[nodeIndex].Name})
	require.NoError(f.t, err)
	return view
}

func (f *fixture) countViewPins() int {
	pins, err := f.Catalog.ListPins(f.ctx)
	require.NoError(f.t, err)
	return len(slices.DeleteFunc(pins, func(pin catalog.Pin) bool { return pin.Purpose != catalog.PinRead || pin.Owner != catalog.Member{} }))
}

func TestViewEndsWithItsVolume(t *testing.T) {
	commands := map[string]func(*fixture) error{
		"delete": func(f *fixture) error { return f.manager.Delete(f.ctx, volume.DeleteRequest{Name: "data"}) },
		"move": func(f *fixture) error {
			_, err := f.manager.Fence(f.ctx, f.getRecord("data"), func(record *catalog.Volume) error {
				record.Leaving = 7
				return nil
			})
			return err
		},
	}
	faults := map[string]func(*fixture) (heal func()){
		"up": func(*fixture) func() { return nil },
		"down": func(f *fixture) func() {
			f.CrashNode(0)
			return func() { f.StartNode(0) }
		},
		"cut off": func(f *fixture) func() {
			f.IsolateNode(0)
			return f.Heal
		},
	}
	for commandName, runCommand := range commands {
		for faultName, injectFault := range faults {
			t.Run(commandName+"/"+faultName, func(t *testing.T) {
				f := newFixture(t, volumetest.Options{})
				f.createVolume("data", volumeBytes)
				f.createVolume("other", volumeBytes)
				view, otherView := f.attachView("data", 0), f.attachView("other", 0)
				heal := injectFault(f)
				require.NoError(t, runCommand(f))
				require.Equal(t, 1, f.countViewPins())
				if heal != nil {
					heal()
					f.waitUntil("only the other view is exported", func() bool { return f.GetBackend(otherView) != nil && f.GetBackend(view) == nil })
				}
				require.Nil(t, f.GetBackend(view))
				require.NotNil(t, f.GetBackend(otherView))
				_, err := f.manager.AttachAt(f.ctx, volume.AttachAtRequest{Name: "data", At: f.readInstant()})
				require.Error(t, err)
				require.Equal(t, 1, f.countViewPins())
			})
		}
	}
}

func TestViewOfARemovedVolumeRecordEnds(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createVolume("data", volumeBytes)
	view := f.attachView("data", 0)
	f.removeRecord("data")
	f.waitUntil("the view and its pin are gone", func() bool { return f.GetBackend(view) == nil && f.countViewPins() == 0 })
}

func TestViewResumesAfterAFailedExport(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createDisk("data").writeData(0, generateBlock(1))
	view := f.attachView("data", 1)
	f.CrashNode(1)
	pins, err := f.Catalog.ListPins(f.ctx)
	require.NoError(t, err)
	pin := pins[slices.IndexFunc(pins, func(pin catalog.Pin) bool { return pin.Purpose == catalog.PinRead && pin.Owner == catalog.Member{} })]
	unreadable := pin
	unreadable.Root[0]++
	require.NoError(t, getError(f.Catalog.Transact(f.ctx, catalog.SetPin(unreadable))))
	f.StartNode(1)
	f.openDisk(f.Nodes[1].Manager.AttachAt(f.ctx, volume.AttachAtRequest{Name: "data", At: f.readInstant()})).requireData(0, generateBlock(1))
	require.Nil(t, f.GetBackend(view))
	require.NoError(t, getError(f.Catalog.Transact(f.ctx, catalog.SetPin(pin))))
	f.openDisk(view, nil).requireData(0, generateBlock(1))
}

func TestConcurrentIdenticalRequestsShareOneView(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createVolume("data", volumeBytes)
	request, views := volume.AttachAtRequest{Name: "data", At: f.readInstant()}, make([]volume.Attachment, 8)
	f.Nodes[4].Exporter.SetFailure(errors.New("no socket"))
	require.ErrorContains(t, getError(f.manager.AttachAt(f.ctx, request)), "no socket")
	require.Zero(t, f.countViewPins())
	f.Nodes[4].Exporter.SetFailure(nil)
	var group errgroup.Group
	for index := range views {
		group.Go(func() (err error) {
			views[index], err = f.manager.AttachAt(f.ctx, request)
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Len(t, slices.Compact(views), 1)
	require.Equal(t, 1, f.countViewPins())
}
