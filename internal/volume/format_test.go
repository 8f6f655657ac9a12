package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volume"
	"github.com/varve-storage/varve/internal/volume/volumetest"
)

func TestFormatIsAllowedOnlyWithoutUserData(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	beginFormat := func(name string, expected bool, situation string) disk {
		target := f.openDisk(f.manager.Attach(f.ctx, volume.AttachRequest{Name: name, Force: true, ForFormat: true}))
		isAllowed, err := f.manager.BeginFormat(f.ctx, name, target.attachment.ID)
		require.NoError(t, err)
		require.Equal(t, expected, isAllowed, situation)
		return target
	}
	f.createVolume("data", volumeBytes)

	first := beginFormat("data", true, "the volume is new")
	first.writeData(0, generateBlock(1))
	second := beginFormat("data", true, "the first format was interrupted")
	require.ErrorIs(t, f.manager.FinishFormat(f.ctx, "data", first.attachment.ID), volume.ErrPreconditionFailed)
	require.NoError(t, f.manager.FinishFormat(f.ctx, "data", second.attachment.ID))
	beginFormat("data", false, "the second format has finished").writeZeros(0, volumeBytes)
	beginFormat("data", false, "the volume was erased")

	_, err := f.manager.Clone(f.ctx, volume.CloneRequest{Source: "data", Name: "clone"})
	require.NoError(t, err)
	beginFormat("clone", false, "the source held data")

	unpublished := f.createDisk("unpublished")
	unpublished.writeData(0, generateBlock(2))
	isAllowed, err := f.manager.BeginFormat(f.ctx, "unpublished", unpublished.attachment.ID)
	require.NoError(t, err)
	require.False(t, isAllowed, "a write is only in the log")
}
