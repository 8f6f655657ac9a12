package scheduling

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// MaxPeerDelay is the longest wait in AdmitPeerRequest. A sender adds it to the time after which such a request is overdue.
const MaxPeerDelay = 100 * time.Millisecond

// minDispatchDelay is the resolution of Go's timers. A bucket keeps the tokens of tokenLifetime, so that a late timer loses none.
const (
	minDispatchDelay = time.Millisecond
	tokenLifetime    = 4 * time.Millisecond
)

// classWeights divides the shared rate among the classes that wait.
var classWeights = [classCount]int64{ClassBulk: 2, ClassDestage: 1, ClassRepair: 8, ClassMaintenance: 1}

// Scheduler decides when the work of one node runs that can wait for its commits. It is safe for concurrent use.
//
// Its controller sets one shared rate, which the classes divide by weight, and the flows of a class equally. Only the deadline of a flow and the bulkWindow add to it.
// A nil Scheduler is that of a node that is always idle.
type Scheduler struct {
	mutex      sync.Mutex
	controller controller
	shared     tokenBucket
	window     bulkWindow
	classes    [classCount]classState
	// virtualTime is that of the group that was served last, before its quantum.
	virtualTime int64
	// waitingFlows has each flow with a waiting grant once, and may have flows whose grants were canceled.
	waitingFlows []*Flow
	// timer is pending only while a grant waits.
	timer *time.Timer
}

type classState struct {
	localFlows                flowGroup
	peerFlow                  *Flow
	waitSeconds, grantedBytes prometheus.Counter
}

// flowGroup is the node's own flows of one class, or the requests of its peers in that class.
type flowGroup struct {
	// virtualTime is the group's position in the fair order, in bytes per weight.
	virtualTime int64
	// flowVirtualTime is that of the group's flow that was served last, before its quantum.
	flowVirtualTime int64
}

// NewScheduler returns the scheduler of an idle node. It needs no cleanup. registerer may be nil.
func NewScheduler(registerer prometheus.Registerer) *Scheduler {
	s := &Scheduler{controller: newController()}
	s.registerMetrics(registerer)
	for class := range classCount {
		state := &s.classes[class]
		state.peerFlow = s.NewFlow(class)
		state.peerFlow.maxDelay, state.peerFlow.group = MaxPeerDelay, new(flowGroup)
	}
	return s
}

// NewFlow returns a flow without a backlog.
func (s *Scheduler) NewFlow(class Class) *Flow {
	if s == nil {
		s = NewScheduler(nil)
	}
	return &Flow{scheduler: s, class: class, group: &s.classes[class].localFlows, expedited: make(chan struct{})}
}

// AdmitPeerRequest is Flow.Acquire for work that another node requests. It waits at most MaxPeerDelay,
// because only the sender knows the work's deadline, and whether a request has begun to wait for it.
func (s *Scheduler) AdmitPeerRequest(ctx context.Context, class Class, byteCount int) error {
	if s == nil {
		return nil
	}
	return s.classes[class].peerFlow.Acquire(ctx, byteCount)
}

// NoteRequests reports the arrival of foreground requests: those of a client, log appends, or gets.
func (s *Scheduler) NoteRequests(count int) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.controller.noteRequests(time.Now(), count)
}

// ObserveLatency reports how long a commit took at one stage. Bulk writes are not reported.
func (s *Scheduler) ObserveLatency(stage Stage, latency time.Duration) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.controller.observeLatency(time.Now(), stage, latency)
}

// SetPendingCommitTime reports when the oldest commit in flight at this node's log started, or zero if there is none.
func (s *Scheduler) SetPendingCommitTime(startTime time.Time) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.controller.pendingCommitTime = startTime
}

// NoteHeavyLoad reports that the node's log has been filling so fast that a deferral of destage would write more new blocks than it saves.
func (s *Scheduler) NoteHeavyLoad() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.controller.heavyLoadEnd = time.Now().Add(heavyLoadLifetime)
}

// IsIdle reports whether the node has had no foreground request for idleTimeout.
func (s *Scheduler) IsIdle() bool { return s == nil || s.queryController((*controller).isIdle) }

// HasCommits reports whether the node has taken part in a commit within idleTimeout.
func (s *Scheduler) HasCommits() bool { return s != nil && s.queryController((*controller).hasCommits) }

// HasBulkWrites reports whether a bulk write, of this node or a peer, was granted within idleTimeout.
func (s *Scheduler) HasBulkWrites() bool {
	return s != nil && s.queryController((*controller).hasBulkWrites)
}

// IsCongested reports whether the node has a burst, or too many commits of three times the usual tail latency. Optional work is then omitted.
func (s *Scheduler) IsCongested() bool {
	return s != nil && s.queryController((*controller).isCongested)
}

func (s *Scheduler) queryController(predicate func(*controller, time.Time) bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return predicate(&s.controller, time.Now())
}

func (s *Scheduler) addWaitingFlow(f *Flow) {
	s.dropIdleCredit(f)
	if !slices.Contains(s.waitingFlows, f) {
		s.waitingFlows = append(s.waitingFlows, f)
	}
}

// dispatchGrants refills the buckets, grants what they permit, and sets the timer for the rest.
func (s *Scheduler) dispatchGrants(now time.Time) {
	s.controller.advanceInterval(now)
	sharedRate, windowRate := s.controller.getRates(now)
	s.shared.refillTokens(now, sharedRate, tokenLifetime)
	s.window.limit.refillTokens(now, windowRate, tokenLifetime)
	if len(s.waitingFlows) == 0 {
		return
	}
	for _, f := range s.waitingFlows {
		f.refillFloor(now)
		if s.canUseSharedRate(f, now) {
			s.controller.lastWaitTime = now
		}
	}
	for isComplete := false; !isComplete; {
		isComplete = s.grantInOrder(now)
		s.waitingFlows = slices.DeleteFunc(s.waitingFlows, func(f *Flow) bool { return len(f.waiting) == 0 })
	}
	s.resetTimer(now)
}

// grantInOrder stops early when a grant has changed the fair order.
func (s *Scheduler) grantInOrder(now time.Time) (isComplete bool) {
	slices.SortStableFunc(s.waitingFlows, func(a, b *Flow) int {
		return cmp.Or(
			cmp.Compare(a.group.virtualTime, b.group.virtualTime), cmp.Compare(a.class, b.class),
			cmp.Compare(b.maxDelay, a.maxDelay), cmp.Compare(a.virtualTime, b.virtualTime),
		)
	})
	for _, f := range s.waitingFlows {
		for virtualTime := f.virtualTime; len(f.waiting) > 0; {
			next := f.waiting[0]
			isCharged := s.tryCharge(f, next.byteCount, next.startTime, now)
			if !isCharged {
				break
			}
			f.waiting = slices.Delete(f.waiting, 0, 1)
			close(next.granted)
			if f.virtualTime != virtualTime {
				return false
			}
		}
	}
	return true
}

// canUseSharedRate is false for destage on a congested node, because the log absorbs its work.
func (s *Scheduler) canUseSharedRate(f *Flow, now time.Time) bool {
	return f.class != ClassDestage || !s.controller.defersDestage(now)
}

func (s *Scheduler) mustYield(f *Flow, now time.Time) bool {
	switch {
	case f.expediteCount > 0 || f.class == ClassForeground || f.class == ClassUrgent:
		return false
	case f.class == ClassBulk && len(f.waiting) == 0 && now.Sub(f.lastGrantTime) >= idleTimeout: // An occasional large write.
		return false
	case f.class == ClassDestage && f.maxDelay > 0: // The sender has paced it.
		return s.controller.defersDestage(now)
	case f.class == ClassBulk || f.class == ClassDestage: // Without commits, a node's throughput matters most.
		return s.controller.hasCommits(now)
	}
	return !s.controller.isIdle(now)
}

// tryCharge takes a quantum, which has waited since startTime, from the floor of f or else from the shared rate.
func (s *Scheduler) tryCharge(f *Flow, byteCount int, startTime, now time.Time) bool {
	switch {
	case !s.mustYield(f, now) || f.maxDelay > 0 && now.Sub(startTime) >= f.maxDelay:
	case f.floor.hasTokens():
		f.floor.balance -= float64(byteCount)
	case s.window.isOpen(f) && s.window.limit.hasTokens():
		s.window.limit.balance -= float64(byteCount)
		s.controller.noteGrant(now)
		s.advanceVirtualTime(f, 0, byteCount)
	case s.shared.hasTokens() && s.canUseSharedRate(f, now):
		s.shared.balance -= float64(byteCount)
		s.controller.noteSharedGrant(now, f.class)
		s.advanceVirtualTime(f, byteCount, byteCount)
	default:
		return false
	}
	s.window.noteGrant(f, byteCount)
	if f.lastGrantTime = now; f.class == ClassBulk {
		s.controller.lastBulkGrantTime = now
	} else if f.class >= ClassRepair {
		s.controller.lastMaintenanceGrantTime = now
	}
	state := &s.classes[f.class]
	state.grantedBytes.Add(float64(byteCount))
	state.waitSeconds.Add(now.Sub(startTime).Seconds())
	return true
}

func (s *Scheduler) advanceVirtualTime(f *Flow, groupBytes, flowBytes int) {
	if s.dropIdleCredit(f); groupBytes > 0 {
		s.virtualTime = f.group.virtualTime
	}
	f.group.flowVirtualTime = f.virtualTime
	f.group.virtualTime += int64(groupBytes) / classWeights[f.class]
	f.virtualTime += int64(flowBytes)
}

// dropIdleCredit keeps a flow or a group that has been idle from taking the whole rate afterwards.
func (s *Scheduler) dropIdleCredit(f *Flow) {
	f.group.virtualTime = max(f.group.virtualTime, s.virtualTime)
	f.virtualTime = max(f.virtualTime, f.group.flowVirtualTime)
}

func (s *Scheduler) resetTimer(now time.Time) {
	if s.timer != nil {
		s.timer.Stop()
	}
	if len(s.waitingFlows) == 0 {
		return
	}
	delay := controlInterval
	for _, f := range s.waitingFlows {
		if delay = f.floor.computeDelay(delay); s.canUseSharedRate(f, now) {
			delay = s.shared.computeDelay(delay)
		}
		if s.window.isOpen(f) {
			delay = s.window.limit.computeDelay(delay)
		}
		if f.maxDelay > 0 {
			delay = min(delay, f.maxDelay-now.Sub(f.waiting[0].startTime))
		}
	}
	s.timer = time.AfterFunc(max(delay, minDispatchDelay), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.dispatchGrants(time.Now())
	})
}
