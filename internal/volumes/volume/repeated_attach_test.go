package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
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

func TestRepeatedForcedAttachTakesOverItsOwnAttachmentOnAnotherNode(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	info := f.createVolume("data", volumeBytes)
	request := volume.AttachRequest{
		Name: "data", Force: true, Precondition: volume.Precondition{Volume: info.ID, Epoch: info.Epoch}, DetachCount: &info.DetachCount,
	}
	// Without Node, each attempt selects the node that receives it.
	sendAttempt := func(number, nodeIndex int) (volume.Attachment, error) {
		request.Attempt = catalog.Attempt{Request: "first", Number: uint64(number)}
		ctx, err := f.Catalog.StartAttempt(f.ctx, request.Attempt)
		require.NoError(t, err)
		return f.Nodes[nodeIndex].Manager.Attach(ctx, request)
	}
	first := f.openDisk(sendAttempt(0, 0))
	first.writeData(0, generateBlock(1))
	f.CrashNode(0)
	f.StartNode(0)
	f.waitUntil("the writer has restarted", func() bool { return f.GetBackend(first.attachment) != nil })

	second := f.openDisk(sendAttempt(1, 1))
	require.Equal(t, f.Nodes[1].Name, second.attachment.Node)
	_, err := sendAttempt(0, 0)
	require.Error(t, err, "a delayed attempt has fenced the writer of a later one")
	second.requireData(0, generateBlock(1))

	successor := f.attachVolume("data", 1)
	_, err = sendAttempt(2, 2)
	require.ErrorIs(t, err, volume.ErrPreconditionFailed)
	successor.writeData(0, generateBlock(2))
}
