package scheduling

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/retry"
)

// startCommits reports one commit per millisecond until the test ends.
func startCommits(t *testing.T, s *Scheduler, getLatency func() time.Duration) {
	go func() {
		for retry.Sleep(t.Context(), time.Millisecond) == nil {
			s.NoteRequests(1)
			s.ObserveLatency(StageWriter, getLatency())
		}
	}()
	time.Sleep(loadStartDuration + time.Second)
}

func newBusyScheduler(t *testing.T) *Scheduler {
	s := NewScheduler(nil)
	startCommits(t, s, func() time.Duration { return time.Millisecond })
	return s
}

// startWork acquires quanta of byteCount until the test ends.
func startWork(t *testing.T, flow *Flow, byteCount int) (grantedBytes *atomic.Int64) {
	grantedBytes = new(atomic.Int64)
	for range 16 {
		go func() {
			for t.Context().Err() == nil && flow.Acquire(t.Context(), byteCount) == nil {
				grantedBytes.Add(int64(byteCount))
			}
		}()
	}
	return grantedBytes
}

// startWaitingGrant returns a grant behind a debt of hours.
func startWaitingGrant(flow *Flow) *Grant {
	for {
		if grant := flow.StartAcquire(1 << 40); !grant.IsGranted() {
			return grant
		}
	}
}

func TestIdleNodeGrantsAtOnce(t *testing.T) {
	for _, s := range []*Scheduler{nil, NewScheduler(nil)} {
		for class := range classCount {
			flow := s.NewFlow(class)
			for range 10 {
				require.True(t, flow.TryAcquire(1<<30), class)
			}
		}
	}
}

func TestFlowsOfOneClassReceiveEqualBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newBusyScheduler(t)
		small, large := startWork(t, s.NewFlow(ClassDestage), QuantumBytes/4), startWork(t, s.NewFlow(ClassDestage), 4*QuantumBytes)
		lower := startWork(t, s.NewFlow(ClassMaintenance), QuantumBytes)
		time.Sleep(2 * time.Second)
		require.InEpsilon(t, small.Load(), large.Load(), 0.2)
		require.InEpsilon(t, small.Load()+large.Load(), lower.Load(), 0.1, "classes of equal weight")
	})
}

func TestExpediteEndsWaitsUntilItsLastCallerEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow := newBusyScheduler(t).NewFlow(ClassDestage)
		grant, expedited := startWaitingGrant(flow), flow.Expedited()
		endFirst, endSecond := flow.Expedite(), flow.Expedite()
		require.True(t, grant.IsGranted() && isClosed(expedited))
		endFirst()
		endFirst()
		require.Equal(t, ClassUrgent, flow.GetClass())
		endSecond()
		require.Equal(t, ClassDestage, flow.GetClass())
		require.False(t, flow.TryAcquire(1) || isClosed(flow.Expedited()))
	})
}

func TestCanceledAcquireLeavesNothingWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newBusyScheduler(t)
		flow := s.NewFlow(ClassRepair)
		startWaitingGrant(flow).Cancel()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, flow.Acquire(ctx, 1), context.DeadlineExceeded)
		time.Sleep(2 * controlInterval)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		require.Empty(t, s.waitingFlows)
		require.False(t, s.timer.Stop(), "the timer is pending")
	})
}

func TestPeerRequestWaitsAtMostMaxPeerDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slowdown atomic.Int64
		s := NewScheduler(nil)
		startCommits(t, s, func() time.Duration { return time.Millisecond << slowdown.Load() })
		startWaitingGrant(s.NewFlow(ClassDestage)).Cancel()
		require.True(t, s.classes[ClassDestage].peerFlow.TryAcquire(QuantumBytes))
		slowdown.Store(3)
		time.Sleep(time.Second)
		start := time.Now()
		require.NoError(t, s.AdmitPeerRequest(t.Context(), ClassUrgent, QuantumBytes))
		require.Zero(t, time.Since(start))
		require.NoError(t, s.AdmitPeerRequest(t.Context(), ClassDestage, QuantumBytes))
		require.Equal(t, MaxPeerDelay, time.Since(start))
	})
}

func TestOnlyConsecutiveBulkWritesWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newBusyScheduler(t)
		consecutive, occasional := startWaitingGrant(s.NewFlow(ClassBulk)), s.NewFlow(ClassBulk)
		defer consecutive.Cancel()
		for range 3 {
			require.True(t, occasional.StartAcquire(1<<20).IsGranted())
			require.False(t, occasional.TryAcquire(1<<20) || consecutive.IsGranted())
			time.Sleep(idleTimeout)
		}
	})
}

func TestLateFlowReceivesItsShareAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		class         Class
		selectRival   func(*Scheduler) *Flow
		expectedShare float64
	}{
		"repair beside repair": {ClassRepair, func(s *Scheduler) *Flow { return s.NewFlow(ClassRepair) }, 0.5},
		"repair beside peers":  {ClassRepair, func(s *Scheduler) *Flow { return s.classes[ClassRepair].peerFlow }, 0.5},
		"repair beside bulk":   {ClassRepair, func(s *Scheduler) *Flow { return s.NewFlow(ClassBulk) }, 0.8},
		"bulk beside bulk":     {ClassBulk, func(s *Scheduler) *Flow { return s.NewFlow(ClassBulk) }, 0.5},
		"bulk beside repair":   {ClassBulk, func(s *Scheduler) *Flow { return s.NewFlow(ClassRepair) }, 0.2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newBusyScheduler(t)
				s.mutex.Lock()
				for index := range s.controller.stages { // At minRate, MaxPeerDelay alone would give the peers more than their share.
					s.controller.stages[index].budgets[budgetMaintenance].bytesPerSecond = defaultRate
				}
				s.mutex.Unlock()
				rival := startWork(t, c.selectRival(s), QuantumBytes)
				time.Sleep(probePeriod)
				late, earlierBytes := startWork(t, s.NewFlow(c.class), QuantumBytes), rival.Load()
				time.Sleep(probePeriod)
				require.InEpsilon(t, c.expectedShare, float64(late.Load())/float64(late.Load()+rival.Load()-earlierBytes), 0.1)
			})
		})
	}
}
