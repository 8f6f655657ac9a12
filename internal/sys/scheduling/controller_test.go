package scheduling

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const modelStep = 5 * time.Millisecond

// modelNode has one disk, whose queue commits and one flow of unlimited work share.
type modelNode struct {
	scheduler *Scheduler
	flow      *Flow
	grant     *Grant
	random    *rand.Rand
	// A commit writes 16 KiB, so commitsPerStep of 3 is about 10 MiB/s.
	commitsPerStep                  int
	diskBytesPerSecond, queuedBytes float64
	roundTrip                       time.Duration
}

// modelResult has the means of an interval.
type modelResult struct {
	mibPerSecond float64
	queueDelay   time.Duration
}

func runWithModelNode(t *testing.T, class Class, test func(*testing.T, *modelNode)) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(nil)
		n := &modelNode{
			scheduler: s, flow: s.NewFlow(class), random: rand.New(rand.NewPCG(1, 1)),
			commitsPerStep: 3, diskBytesPerSecond: 100 << 20, roundTrip: 2 * time.Millisecond,
		}
		n.runSteps(20 * time.Second)
		test(t, n)
		n.grant.Cancel()
	})
}

func (n *modelNode) runSteps(duration time.Duration) (result modelResult) {
	stepCount := duration / modelStep
	for range stepCount {
		for n.grant == nil || n.grant.IsGranted() && !n.scheduler.IsIdle() {
			n.grant = n.flow.StartAcquire(QuantumBytes)
			n.queuedBytes += QuantumBytes
			result.mibPerSecond += QuantumBytes / duration.Seconds() / (1 << 20)
		}
		n.queuedBytes = max(n.queuedBytes+float64(n.commitsPerStep<<14)-n.diskBytesPerSecond*modelStep.Seconds(), 0)
		delay := time.Duration(n.queuedBytes / n.diskBytesPerSecond * float64(time.Second))
		result.queueDelay += delay / stepCount
		for range n.commitsPerStep {
			n.scheduler.NoteRequests(1)
			n.scheduler.ObserveLatency(StageWriter, delay+time.Duration((1+n.random.ExpFloat64())*float64(n.roundTrip)))
		}
		time.Sleep(modelStep)
	}
	return result
}

func TestWorkUsesSpareBandwidthAndLatencyDoesNotDrift(t *testing.T) {
	runWithModelNode(t, ClassMaintenance, func(t *testing.T, n *modelNode) {
		for range 10 {
			result := n.runSteps(time.Minute)
			require.Greater(t, result.mibPerSecond, 45.0)
			require.Less(t, result.queueDelay, n.roundTrip/2)
		}
	})
}

func TestLongBurstBecomesTheUsualLoad(t *testing.T) {
	runWithModelNode(t, ClassDestage, func(t *testing.T, n *modelNode) {
		n.commitsPerStep, n.diskBytesPerSecond = 30, 200<<20
		require.Less(t, n.runSteps(maxBurstDuration).mibPerSecond, 0.5)
		require.Greater(t, n.runSteps(10*time.Second).mibPerSecond, 45.0)
	})
}

func TestFirstLoadIsNeitherBurstNorCongestion(t *testing.T) {
	for _, commitInterval := range []time.Duration{100 * time.Millisecond, 10 * time.Second} {
		runWithModelNode(t, ClassDestage, func(t *testing.T, n *modelNode) {
			time.Sleep(loadEndTimeout)
			for start := time.Now(); time.Since(start) < 10*time.Second; time.Sleep(commitInterval) {
				n.scheduler.NoteRequests(1)
				n.scheduler.ObserveLatency(StageWriter, n.roundTrip)
			}
			n.scheduler.ObserveLatency(StageLogMember, time.Millisecond) // The sync of a new segment has no request.
			n.commitsPerStep, n.diskBytesPerSecond, n.roundTrip = 30, 200<<20, 3*n.roundTrip
			require.Greater(t, n.runSteps(10*time.Second).mibPerSecond, 30.0)
			require.False(t, n.scheduler.IsCongested())
		})
	}
}

func TestBacklogIsDeferredOnlyOnCongestedNode(t *testing.T) {
	now := time.Now()
	backlog := Backlog{Bytes: 2000, OldestTime: now.Add(-2 * time.Second), MaxAge: time.Minute}
	require.Zero(t, backlog.computeFloor(now, true))
	require.Greater(t, backlog.computeFloor(now, false), 1000.0)
}

func TestDestageStopsWithinEachBurst(t *testing.T) {
	runWithModelNode(t, ClassDestage, func(t *testing.T, n *modelNode) {
		for range 12 {
			n.commitsPerStep *= 10
			n.runSteps(2 * controlInterval)
			require.Less(t, n.runSteps(time.Second).mibPerSecond, 0.5)
			n.commitsPerStep /= 10
			require.Greater(t, n.runSteps(9*time.Second).mibPerSecond, 30.0)
		}
	})
}

func TestDestageYieldsToSlowDiskAndResumes(t *testing.T) {
	runWithModelNode(t, ClassDestage, func(t *testing.T, n *modelNode) {
		n.diskBytesPerSecond /= 8
		n.runSteps(time.Second)
		require.True(t, n.scheduler.IsCongested())
		n.runSteps(4 * time.Second)
		slow := n.runSteps(20 * time.Second)
		require.Less(t, slow.mibPerSecond, 1.0)
		require.Less(t, slow.queueDelay, 2*n.roundTrip)
		n.diskBytesPerSecond *= 8
		n.runSteps(10 * time.Second)
		require.False(t, n.scheduler.IsCongested())
		require.Greater(t, n.runSteps(10*time.Second).mibPerSecond, 45.0)
	})
}

func TestLatencyOfOtherCauseBecomesTheReference(t *testing.T) {
	runWithModelNode(t, ClassRepair, func(t *testing.T, n *modelNode) {
		n.roundTrip *= 3
		n.runSteps(5 * time.Second)
		require.InEpsilon(t, classFloors[ClassRepair]/(1<<20), n.runSteps(10*time.Second).mibPerSecond, 0.1)
		n.runSteps(3 * baselineRiseTime)
		require.Greater(t, n.runSteps(10*time.Second).mibPerSecond, 45.0)
	})
}

func TestBacklogStaysWithinItsBoundsAtAnyLatency(t *testing.T) {
	const arrivalRate, interval = 10 << 20, 100 * time.Millisecond
	for _, backlog := range []Backlog{{MaxAge: 8 * time.Second}, {MaxBytes: 8 * arrivalRate}} {
		runWithModelNode(t, ClassDestage, func(t *testing.T, n *modelNode) {
			n.roundTrip *= 100
			n.runSteps(time.Second)
			for range 300 {
				backlog.Bytes += int64((arrivalRate - n.runSteps(interval).mibPerSecond*(1<<20)) * interval.Seconds())
				backlog.OldestTime = time.Now().Add(-time.Duration(backlog.Bytes) * time.Second / arrivalRate)
				n.flow.SetBacklog(backlog)
				require.Less(t, backlog.Bytes, int64(8*arrivalRate))
			}
			require.InEpsilon(t, 6*arrivalRate, backlog.Bytes, 0.05)
		})
	}
}

func TestStalledSyncsPauseWorkForALimitedTime(t *testing.T) {
	runWithModelNode(t, ClassDestage, func(t *testing.T, n *modelNode) {
		countPausedSeconds := func(secondCount int) (pausedCount int) {
			for range secondCount {
				for range 100 {
					n.scheduler.ObserveLatency(StageLogMember, time.Millisecond)
				}
				n.scheduler.ObserveLatency(StageLogMember, 50*time.Millisecond)
				if n.runSteps(time.Second).mibPerSecond < 1 {
					pausedCount++
				}
			}
			return pausedCount
		}
		require.Equal(t, 60, countPausedSeconds(60))
		require.Less(t, countPausedSeconds(200), 40)
	})
}
