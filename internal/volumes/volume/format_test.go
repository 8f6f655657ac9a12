package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func TestFormatIsRefusedOnceAVolumeHasHeldUserData(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	var target disk
	beginFormat := func() bool {
		target = f.openDisk(f.manager.Attach(f.ctx, volume.AttachRequest{Name: "data", Node: f.Nodes[1].Name, Force: true, ForFormat: true}))
		return callTwice(t, func() (bool, error) { return f.manager.BeginFormat(f.ctx, "data", target.attachment.ID) })
	}
	f.createVolume("data", volumeBytes)
	require.True(t, beginFormat(), "the volume is new")
	empty := f.readInstant()
	target.writeData(0, generateBlock(1))
	require.True(t, beginFormat(), "the only write belongs to an interrupted format")

	f.attachVolume("data", 0).writeData(0, generateBlock(2))
	f.CrashNode(0)
	require.False(t, beginFormat(), "an ordinary attachment has written")
	f.restoreVolume("data", empty)
	require.False(t, beginFormat(), "the history has user data")
}

// A BeginFormat that passed its barrier before the format decides by the root that it pins afterwards.
func TestFinishFormatPublishesTheWritesOfTheFormat(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	target := f.createStableDisk("data")
	isAllowed, err := f.manager.BeginFormat(f.ctx, "data", target.attachment.ID)
	require.NoError(t, err)
	require.True(t, isAllowed)
	unformatted := f.getRecord("data")
	target.writeData(0, generateBlock(1))
	require.NoError(t, f.manager.FinishFormat(f.ctx, "data", target.attachment.ID))
	formatted := f.getRecord("data")
	require.False(t, formatted.Formatting)
	require.Greater(t, formatted.PublishedSequence, unformatted.PublishedSequence)
}

func TestWritesOfASharedAttachmentCountAsUserData(t *testing.T) {
	for name, isFirstForFormat := range map[string]bool{"ordinary attach first": false, "ordinary attach second": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, volumetest.Options{})
			f.createVolume("data", volumeBytes)
			var target disk
			for _, isForFormat := range []bool{isFirstForFormat, !isFirstForFormat} {
				target = f.openDisk(f.manager.Attach(f.ctx, volume.AttachRequest{Name: "data", Node: f.Nodes[1].Name, ForFormat: isForFormat}))
			}
			isAllowed, err := f.manager.BeginFormat(f.ctx, "data", target.attachment.ID)
			require.NoError(t, err)
			require.True(t, isAllowed, "the volume is empty")

			target.writeData(0, generateBlock(1))
			isAllowed, err = f.manager.BeginFormat(f.ctx, "data", target.attachment.ID)
			require.NoError(t, err)
			require.False(t, isAllowed, "the caller of the ordinary attach may have written")
		})
	}
}
