package volume_test

import (
	"testing"
	"time"

	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func TestWriterRecordsAPauseThatItsMembersSharedWithoutAPublish(t *testing.T) {
	for name, endWriter := range map[string]func(*fixture){
		"runs":      func(*fixture) {},
		"is fenced": func(f *fixture) { f.attachVolume("data", 1) },
	} {
		t.Run(name, func(t *testing.T) {
			limits := datapath.DefaultLimits
			limits.BatchAge = time.Hour
			f := newFixture(t, volumetest.Options{Limits: limits})
			target := f.createStableDisk("data")
			for _, node := range f.Nodes {
				node.Clock.IsCutOff.Store(true)
			}
			f.Clock.Advance(time.Minute)
			for _, node := range f.Nodes {
				node.Clock.StandStill(time.Minute)
			}
			duringPause := f.readInstant()
			target.writeData(0, generateBlock(1))
			for _, node := range f.Nodes {
				node.Clock.IsCutOff.Store(false)
			}
			endWriter(f)
			f.waitUntil("the volume has an ambiguous range", func() bool { return len(f.getRecord("data").AmbiguousTimes) > 0 })
			f.CrashNode(0)
			f.requireRefused("data", duringPause)
		})
	}
}
