package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func TestSalvageAcceptsNoLaterInexactTimes(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target, _ := f.createOverwrittenDisk("data")
	f.stepAndAdvance(0)
	f.stepAndAdvance(10 * time.Minute)
	target.writeData(0, generateBlock(3))
	f.stepAndAdvance(-10 * time.Minute)
	f.requireRefused("data", f.readInstant())
	f.waitUntilAmbiguityIsRecorded("data")
	for seed := 4; seed < 6; seed++ {
		beforeSalvage := f.readInstant()
		_, err := f.manager.Salvage(f.ctx, "data", true)
		require.NoError(t, err)
		f.readAt("data", beforeSalvage)

		f.Clock.Advance(time.Second)
		target.writeData(0, generateBlock(seed))
		f.requireRefused("data", f.readInstant())
	}
}
