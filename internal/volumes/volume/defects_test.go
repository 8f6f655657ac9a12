//go:build defects

package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func TestSeededDefectsRestoreOffByOne(t *testing.T) {
	defect.Enable(t, defect.RestoreOffByOne)
	f := newSerialFixture(t, volumetest.Options{})
	load := startCounterLoad(f.createDisk("data"), 0)
	load.waitForWrites(20)
	require.NoError(t, load.stopWrites())
	bounds := load.sampleBounds()
	f.restoreVolume("data", bounds.instant)
	content := f.attachVolume("data", 0).readAll()
	_, err := bounds.checkPrefix(content)
	require.Error(t, err)
	prefixBounds{acknowledged: bounds.acknowledged - 1, issued: bounds.acknowledged - 1}.requirePrefix(t, content)
}

func TestSeededDefectsLoseBlocksOfPausedCommands(t *testing.T) {
	for _, race := range collectionRaces {
		for _, name := range race.defects {
			t.Run(race.name+"/"+string(name), func(t *testing.T) {
				defect.Enable(t, name)
				require.ErrorIs(t, race.pauseAtEachStep(t), pool.ErrNotFound)
			})
		}
	}
}

func TestSeededDefectsIgnoreGCHolds(t *testing.T) {
	defect.Enable(t, defect.IgnoreGCHolds)
	f := newSerialFixture(t, newDirectOptions())
	writer := f.createStableDisk("data")
	data := writer.writeDirectly(0, 1)
	f.collectGarbage()
	require.Error(t, writer.Read(f.ctx, 0, data))
}

func TestSeededDefectsReopenWithoutHold(t *testing.T) {
	defect.Enable(t, defect.ReopenWithoutGCHold)
	f := newSerialFixture(t, newDirectOptions())
	writer, data := resumeAfterCollection(f)
	require.Error(t, writer.Read(f.ctx, 0, data))
}
