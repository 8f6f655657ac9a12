package volume_test

import (
	"testing"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func newFixtureWithoutDestage(t *testing.T) *fixture {
	limits := datapath.DefaultLimits
	limits.BatchAge = time.Hour
	return newFixture(t, volumetest.Options{Limits: limits})
}

// pauseTogether returns an instant within the pause. The nodes stay cut off from the voters until reachVoters.
func (f *fixture) pauseTogether(nodes []*volumetest.Node) (duringPause volume.Instant) {
	for _, node := range nodes {
		node.Clock.IsCutOff.Store(true)
	}
	f.Clock.Advance(30 * time.Second)
	duringPause = f.readInstant()
	f.Clock.Advance(30 * time.Second)
	for _, node := range nodes {
		node.Clock.StandStill(time.Minute)
	}
	return duringPause
}

func (f *fixture) reachVoters() {
	for _, node := range f.Nodes {
		node.Clock.IsCutOff.Store(false)
	}
}

func TestWriteAfterASharedPauseIsInNoEarlierRestore(t *testing.T) {
	for name, endWriter := range map[string]func(*fixture){
		"runs":      (*fixture).reachVoters,
		"is fenced": func(f *fixture) { f.reachVoters(); f.attachVolume("data", 1) },
		"crashes":   func(f *fixture) { f.CrashNode(0); f.reachVoters() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithoutDestage(t)
			target := f.createStableDisk("data")
			target.writeData(0, generateBlock(1))
			f.Clock.Advance(5 * time.Second)
			beforePause := f.readInstant()
			f.Clock.Advance(5 * time.Second)
			duringPause := f.pauseTogether(f.Nodes)
			target.writeData(0, generateBlock(2))
			endWriter(f)
			f.requireRefused("data", duringPause)
			f.Clock.Advance(time.Minute)
			requireSameBytes(t, generateBlock(1), f.readAt("data", beforePause)[:block.Size])
			requireSameBytes(t, generateBlock(2), f.readAt("data", f.readInstant())[:block.Size])
		})
	}
}

func TestSharedPauseAndCrashOfAnIdleWriterLeaveAllInstantsRestorable(t *testing.T) {
	f := newFixtureWithoutDestage(t)
	f.createStableDisk("data").writeData(0, generateBlock(1))
	f.Clock.Advance(5 * time.Second)
	duringPause := f.pauseTogether(f.Nodes)
	f.CrashNode(0)
	f.reachVoters()
	requireSameBytes(t, generateBlock(1), f.readAt("data", duringPause)[:block.Size])
}
