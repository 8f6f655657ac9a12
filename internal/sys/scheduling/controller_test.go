package scheduling

import (
	"math/rand/v2"
	"slices"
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
	// noiseShare of the commits take noiseDelay longer, whatever the work does.
	noiseShare float64
	noiseDelay time.Duration
	// capBytes, unless it is zero, may be written in each capPeriod. Further writes wait for the next one.
	capBytes, cappedBytes float64
}

const capPeriod = 100 * time.Millisecond

// getIdleP99 is that of the latencies of runSteps without a queue.
func (n *modelNode) getIdleP99() float64 { return 5.6 * float64(n.roundTrip) }

// modelResult describes an interval.
type modelResult struct {
	mibPerSecond float64
	queueDelay   time.Duration
	p99          float64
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
	start, stepCount := time.Now(), duration/modelStep
	var latencies []time.Duration
	for range stepCount {
		addedBytes := float64(n.commitsPerStep << 14)
		for n.grant == nil || n.grant.IsGranted() && !n.scheduler.IsIdle() {
			n.grant = n.flow.StartAcquire(QuantumBytes)
			addedBytes += QuantumBytes
			result.mibPerSecond += QuantumBytes / duration.Seconds() / (1 << 20)
		}
		n.queuedBytes = max(n.queuedBytes+addedBytes-n.diskBytesPerSecond*modelStep.Seconds(), 0)
		delay := time.Duration(n.queuedBytes/n.diskBytesPerSecond*float64(time.Second)) + n.computeCapDelay(time.Since(start)%capPeriod, addedBytes)
		result.queueDelay += delay / stepCount
		for range n.commitsPerStep {
			latency := delay + time.Duration((1+n.random.ExpFloat64())*float64(n.roundTrip))
			if n.random.Float64() < n.noiseShare {
				latency += n.noiseDelay
			}
			latencies = append(latencies, latency)
			n.scheduler.NoteRequests(1)
			n.scheduler.ObserveLatency(StageWriter, latency)
		}
		time.Sleep(modelStep)
		synctest.Wait() // A grant that is due at this instant would race with the next step.
	}
	slices.Sort(latencies)
	result.p99 = float64(latencies[len(latencies)*99/100])
	return result
}

func (n *modelNode) computeCapDelay(phase time.Duration, addedBytes float64) time.Duration {
	if n.capBytes == 0 {
		return 0
	}
	if phase == 0 {
		n.cappedBytes = max(n.cappedBytes-n.capBytes, 0)
	}
	n.cappedBytes += addedBytes
	return max(time.Duration(n.cappedBytes/n.capBytes)*capPeriod-phase, 0)
}

func TestWorkUsesSpareBandwidthAndLatencyDoesNotDrift(t *testing.T) {
	for class, maxFactor := range map[Class]float64{ClassMaintenance: 1.3, ClassBulk: 2} {
		runWithModelNode(t, class, func(t *testing.T, n *modelNode) {
			for range 2 {
				result := n.runSteps(5 * time.Minute)
				require.Greater(t, result.mibPerSecond, 65.0, class)
				require.Less(t, result.p99/n.getIdleP99(), maxFactor, class)
			}
		})
	}
}

func TestSingleStallAtMostHalvesTheRate(t *testing.T) {
	for _, class := range []Class{ClassBulk, ClassRepair} {
		c, now := newController(), time.Unix(0, 0)
		runCommits := func(duration time.Duration) (bytesPerSecond float64) {
			for end := now.Add(duration); now.Before(end); now = now.Add(time.Millisecond) {
				if c.lastUseTime = now; class == ClassBulk {
					c.lastBulkGrantTime = now
				}
				c.observeLatency(now, StageWriter, time.Millisecond)
			}
			return c.getSharedRate(now)
		}
		before := runCommits(time.Second + controlInterval/2)
		for range 100 {
			c.observeLatency(now, StageWriter, 150*time.Millisecond)
		}
		require.InEpsilon(t, before/2, runCommits(controlInterval), 0.02, class)
	}
}

func TestSlowCommitsOfAnotherCauseDoNotSlowTheWork(t *testing.T) {
	for _, class := range []Class{ClassBulk, ClassDestage, ClassRepair} {
		runWithModelNode(t, class, func(t *testing.T, n *modelNode) {
			n.noiseShare, n.noiseDelay = 0.03, 40*time.Millisecond
			n.runSteps(40 * time.Second)
			require.Greater(t, n.runSteps(time.Minute).mibPerSecond, 45.0, class)
		})
	}
}

func TestDestageYieldsToThrottledDisk(t *testing.T) {
	runWithModelNode(t, ClassDestage, func(t *testing.T, n *modelNode) {
		n.capBytes = 2 << 20
		n.runSteps(time.Second)
		require.Less(t, n.runSteps(15*time.Second).p99/n.getIdleP99(), 1.2)
		require.Less(t, n.runSteps(5*time.Minute).queueDelay, n.roundTrip, "each attempt to resume must be short")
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
		n.runSteps(30 * time.Second)
		require.False(t, n.scheduler.IsCongested())
		require.Greater(t, n.runSteps(10*time.Second).mibPerSecond, 45.0)
	})
}

func TestLatencyOfOtherCauseBecomesTheReference(t *testing.T) {
	runWithModelNode(t, ClassRepair, func(t *testing.T, n *modelNode) {
		n.roundTrip *= 3
		n.runSteps(time.Second)
		require.InEpsilon(t, minRate>>20, n.runSteps(3*time.Second).mibPerSecond, 0.1)
		n.runSteps(2 * referenceRiseTime)
		require.Greater(t, n.runSteps(10*time.Second).mibPerSecond, 45.0)
	})
}

func TestBacklogStaysWithinItsBoundsAtAnyLatency(t *testing.T) {
	checkBacklogBounds(t, func(n *modelNode) { n.roundTrip *= 100 })
	checkBacklogBounds(t, func(n *modelNode) { n.commitsPerStep, n.diskBytesPerSecond = 30, 200<<20 })
}

func checkBacklogBounds(t *testing.T, slowCommits func(*modelNode)) {
	const arrivalRate, interval = 10 << 20, 100 * time.Millisecond
	for _, backlog := range []Backlog{{MaxAge: 8 * time.Second}, {MaxBytes: 8 * arrivalRate}} {
		runWithModelNode(t, ClassDestage, func(t *testing.T, n *modelNode) {
			slowCommits(n)
			n.runSteps(time.Second)
			for range 300 {
				backlog.Bytes = max(0, backlog.Bytes+int64((arrivalRate-n.runSteps(interval).mibPerSecond*(1<<20))*interval.Seconds()))
				backlog.OldestTime = time.Now().Add(-time.Duration(backlog.Bytes) * time.Second / arrivalRate)
				n.flow.SetBacklog(backlog)
				require.Less(t, backlog.Bytes, int64(8*arrivalRate))
			}
			require.InDelta(t, 6, float64(backlog.Bytes)/arrivalRate, 0.3)
		})
	}
}

// The log alone sometimes reaches the cap. Those stalls are no reason to add destage.
func TestStallsOfTheLogDoNotEndTheDeferral(t *testing.T) {
	runWithModelNode(t, ClassDestage, func(t *testing.T, n *modelNode) {
		n.capBytes = 2 << 20
		n.runSteps(time.Second)
		for stallIndex := range 5 {
			n.cappedBytes += 1.4 * n.capBytes
			require.Zero(t, n.runSteps(4*time.Second).mibPerSecond, "after stall %d", stallIndex)
		}
	})
}

// A node that resumed as soon as it was below minDebtSeconds would cause the next stall at once.
func TestShortStallDefersDestageUntilItIsRepaid(t *testing.T) {
	runWithModelNode(t, ClassDestage, func(t *testing.T, n *modelNode) {
		for !n.scheduler.IsCongested() {
			n.scheduler.ObserveLatency(StageWriter, time.Second)
			n.runSteps(controlInterval)
		}
		require.Zero(t, n.runSteps(3*time.Second).mibPerSecond)
		require.Greater(t, n.runSteps(10*time.Second).mibPerSecond, 10.0)
	})
}

func TestDeferralEndsIfCommitsStaySlow(t *testing.T) {
	runWithModelNode(t, ClassDestage, func(t *testing.T, n *modelNode) {
		n.noiseShare, n.noiseDelay = 0.1, 200*time.Millisecond
		n.runSteps(time.Second)
		require.True(t, n.scheduler.IsCongested())
		n.runSteps(2 * referenceRiseTime)
		require.Greater(t, n.runSteps(5*time.Second).mibPerSecond, 10.0)
	})
}

func TestHeavyLoadEndsTheDeferralOfSlowCommits(t *testing.T) {
	runWithModelNode(t, ClassDestage, func(t *testing.T, n *modelNode) {
		n.diskBytesPerSecond /= 8
		n.runSteps(time.Second)
		require.Less(t, n.runSteps(time.Second).mibPerSecond, 1.0)
		n.scheduler.NoteHeavyLoad()
		require.Greater(t, n.runSteps(time.Second).mibPerSecond, 10.0)
		require.True(t, n.scheduler.IsCongested())
	})
}

func TestHungLogDiskDefersDestageOnlyBriefly(t *testing.T) {
	runWithModelNode(t, ClassDestage, func(t *testing.T, n *modelNode) {
		for range 3 * probePeriod / modelStep { // The reference needs the pauses of the shared rate.
			n.scheduler.ObserveLatency(StageLogMember, time.Millisecond)
			n.runSteps(modelStep)
		}
		n.scheduler.SetPendingCommitTime(time.Now())
		n.runSteps(maxStallDuration / 10)
		require.Zero(t, n.runSteps(maxStallDuration/2).mibPerSecond)
		n.runSteps(maxStallDuration / 2)
		require.Greater(t, n.runSteps(time.Second).mibPerSecond, 10.0)
	})
}
