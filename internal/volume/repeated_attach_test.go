package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/volume"
	"github.com/varve-storage/varve/internal/volume/volumetest"
)

func TestRepeatedForcedAttachReturnsOnlyItsOwnAttachment(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	info := f.createVolume("data", volumeBytes)
	request := volume.AttachRequest{
		Name: "data", Node: f.Nodes[0].Name, Force: true,
		Precondition: volume.Precondition{Volume: info.ID, Epoch: info.Epoch}, Attempt: catalog.Attempt{Request: "first"},
	}
	first, err := f.manager.Attach(f.ctx, request)
	require.NoError(t, err)
	f.CrashNode(0)
	f.StartNode(0)
	f.waitUntil("the writer has restarted", func() bool { return f.GetBackend(first) != nil })
	require.Equal(t, &first.ID, f.manager.DescribeRecord(f.getRecord("data")).AttachmentID)

	request.Attempt.Number++
	repeated, err := f.manager.Attach(f.ctx, request)
	require.NoError(t, err)
	require.Equal(t, first.ID, repeated.ID)

	other := request
	other.Attempt.Request = "second"
	_, err = f.manager.Attach(f.ctx, other)
	require.ErrorIs(t, err, volume.ErrPreconditionFailed)

	successor := f.attachVolume("data", 0)
	_, err = f.manager.Attach(f.ctx, request)
	require.ErrorIs(t, err, volume.ErrPreconditionFailed)
	successor.writeData(0, generateBlock(1))
}
