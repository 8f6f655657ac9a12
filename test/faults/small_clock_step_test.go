package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/test/faults/testbed"
)

// TestSmallStepOfAllWallClocksMisordersNoWrite writes directly after each step, before the writer next hears the voters.
// The instants between those writes must be exact, and none may be refused.
func TestSmallStepOfAllWallClocksMisordersNoWrite(t *testing.T) {
	t.Parallel()
	cluster := testbed.StartCluster(t, testbed.Options{NodeCount: 6, HasClockOffsets: true})
	checker := newTimelineChecker(t, cluster, *firstSeed)
	checker.mayRefuse = func(clock.Timestamp, error) bool { return false }
	checker.servingNodes = cluster.Nodes[5:] // The others step before most voters, and can be early until their next round.
	volume := startTimelineVolume(t, cluster, "stepped", cluster.Nodes[5], time.Hour)
	volume.writeNextBlock(t.Context())
	for _, step := range []time.Duration{3 * time.Millisecond, -3 * time.Millisecond, 60 * time.Millisecond, -60 * time.Millisecond} {
		time.Sleep(stepLag)
		cluster.Clock.StepWallClocks(step, cluster.Nodes...) // The writer's is last, so it never disagrees with the voters unnoticed.
		var instants []clock.Timestamp
		for range 3 {
			volume.writeNextBlock(t.Context())
			instants = append(instants, cluster.Clock.Read().Time)
		}
		for _, instant := range instants {
			require.False(t, checker.checkInstant(volume, instant, accessByView))
		}
	}
}
