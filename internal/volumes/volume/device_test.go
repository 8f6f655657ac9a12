package volume_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// createDeviceDisk is createDisk with a block device.
func (f *fixture) createDeviceDisk(name string) disk {
	f.createVolume(name, volumeBytes)
	return f.openDisk(f.manager.Attach(f.ctx, volume.AttachRequest{Name: name, Node: f.Nodes[0].Name, Device: true}))
}

func TestDetachDoesNotFenceDeviceWhoseCheckIsSlow(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	writer := f.createDeviceDisk("data")
	var checkCount atomic.Int32
	f.Nodes[0].Exporter.SetDeviceHooks(volumetest.DeviceHooks{FindUser: func(ctx context.Context) (string, error) {
		if checkCount.Add(1) == 1 {
			<-ctx.Done()
			return "", ctx.Err()
		}
		return "the device is open", nil
	}})
	require.ErrorIs(t, f.manager.Detach(f.ctx, volume.DetachRequest{Name: "data"}), volume.ErrDeviceInUse)
	writer.writeData(0, generateBlock(1))
}

func TestDetachEndsDevicesOfSilentNodeOnlyOnceItIsDown(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createDeviceDisk("data")
	f.openDisk(f.manager.AttachAt(f.ctx, volume.AttachAtRequest{Name: "data", Node: f.Nodes[0].Name, At: f.readInstant(), Device: true}))
	detachBoth := func() []error {
		result := make(chan error, 1)
		go func() { result <- f.manager.DetachView(f.ctx, "data", 0) }()
		return []error{f.manager.Detach(f.ctx, volume.DetachRequest{Name: "data"}), f.waitForResult(result)}
	}
	f.IsolateNode(0)
	for _, err := range detachBoth() {
		require.ErrorIs(t, err, volume.ErrNodeUnavailable)
	}
	require.NotNil(t, f.getRecord("data").Attachment)

	f.Log.Members.SetUp(f.Nodes[0].Name, false)
	require.Equal(t, []error{nil, nil}, detachBoth())
	require.Nil(t, f.getRecord("data").Attachment)
}

func TestEndOfAttachmentAbortsBlockedResizeOfDevice(t *testing.T) {
	for name, endAttachment := range map[string]func(*fixture){
		"forced attach": func(f *fixture) { f.attachVolume("data", 1) },
		"detach":        func(f *fixture) { f.detachVolume("data") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, volumetest.Options{})
			writer := f.createDeviceDisk("data")
			var isBlocked atomic.Bool
			f.Nodes[0].Exporter.SetDeviceHooks(volumetest.DeviceHooks{Attach: func(ctx context.Context) error {
				isBlocked.Store(true)
				select {
				case <-ctx.Done():
				case <-f.ctx.Done():
				}
				return context.Canceled
			}})
			result := make(chan error, 1)
			go func() {
				_, err := f.manager.Resize(f.ctx, "data", 2*volumeBytes)
				result <- err
			}()
			f.waitUntil("the resize is blocked", isBlocked.Load)
			endAttachment(f)
			f.waitUntil("the old writer is unexported", func() bool { return f.GetBackend(writer.attachment) == nil })
			_ = f.waitForResult(result) // The result depends on when the resize sees the end of the attachment.
			require.NoError(t, f.ctx.Err())
		})
	}
}
