package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/test/faults/testbed"
)

// TestPausedMachineMisordersNoWrite stops a writer's clocks under load. In every second round, its node dies soon after it has resumed.
// Each past state must be exact, and only that writer's volumes may refuse an instant, and only near a pause.
func TestPausedMachineMisordersNoWrite(t *testing.T) {
	t.Parallel()
	const margin = 3 * time.Second
	cluster := testbed.StartCluster(t, testbed.Options{NodeCount: 6, HasClockOffsets: true})
	checker, random, paused := newTimelineChecker(t, cluster, *firstSeed), rand.New(rand.NewPCG(*firstSeed, 0)), cluster.Nodes[5]
	volumes := []*timelineVolume{startTimelineVolume(t, cluster, "healthy", cluster.Nodes[0], 20*time.Millisecond)}
	for index, writeInterval := range []time.Duration{time.Millisecond, 50 * time.Millisecond} {
		volumes = append(volumes, startTimelineVolume(t, cluster, fmt.Sprint("paused-", index), paused, writeInterval))
	}
	var pauses []clock.Interval
	checker.mayRefuse = func(instant clock.Timestamp, refusal error) bool {
		return strings.Contains(refusal.Error(), `volume "paused-`) && strings.Contains(refusal.Error(), "ambiguous") &&
			slices.ContainsFunc(pauses, func(pause clock.Interval) bool {
				return pause.Earliest.Add(-margin) <= instant && instant <= pause.Latest.Add(margin)
			})
	}
	for round := range selectSize(2, 30) {
		waitForWrites(volumes, 2)
		start, resume := cluster.Clock.Read(), cluster.Clock.PauseMachine(paused)
		time.Sleep(200*time.Millisecond + time.Duration(random.Int64N(int64(2*time.Second))))
		resume()
		if round%2 == 1 {
			time.Sleep(time.Duration(random.Int64N(int64(20 * time.Millisecond))))
			cluster.KillNodes(paused)
			cluster.StartNodes(paused)
		}
		cluster.WaitUntilHealthy()
		waitForWrites(volumes, 2)
		pauses = append(pauses, cluster.Clock.GetBounds(start, cluster.Clock.Read()))
		checker.checkRanges(volumes, 4, pauses[round])
	}
	t.Logf("result: %d exact states, %d refusals", checker.exactCount.Load(), checker.refusedCount.Load())
}
