package blockio

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	// preemptionTimeout is how long a read may hold its memory in the Backend while others wait for memory.
	// It doubles with each attempt, up to maxTimeoutDoublings times, so that a slow read ends.
	preemptionTimeout   = 2 * time.Second
	maxTimeoutDoublings = 4
	// groupInterval is the time for which a readGroup takes reads, and that between its checks.
	groupInterval = 250 * time.Millisecond
)

// readGroup is reads that started at about the same time. They share a context, so that
// a read allocates none. The mutex of its readQueue guards the fields but ctx.
type readGroup struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	timer  *time.Timer

	deadline   time.Time
	readCount  int
	preemption *preemption
}

// preemption is the cause with which the context of a readGroup ends.
type preemption struct {
	// ctx ends once the reads of the group have their results, or their connection has ended.
	ctx       context.Context
	cancel    context.CancelFunc
	readCount atomic.Int32
}

func (*preemption) Error() string {
	return "the read was preempted because other reads wait for memory"
}

func (p *preemption) removeRead() {
	if p.readCount.Add(-1) == 0 {
		p.cancel()
	}
}

func (r *Request) endPreemption() {
	if r.preemption != nil {
		r.preemption.removeRead()
		r.preemption = nil
	}
}

// AfterRead is for a Backend that measures the wait of reads, and whose read with ctx has failed. It calls
// endWait at once or, if the read was preempted, once the repetitions have ended.
func AfterRead(ctx context.Context, endWait func()) {
	if preempted := (*preemption)(nil); errors.As(context.Cause(ctx), &preempted) {
		context.AfterFunc(preempted.ctx, endWait)
	} else {
		endWait()
	}
}

// joinGroup requires q.mutex. leaveGroup must follow.
func (q *readQueue) joinGroup(preemptionCount int) *readGroup {
	group := q.openGroup
	if group == nil {
		if count := len(q.idleGroups); count > 0 {
			group, q.idleGroups = q.idleGroups[count-1], q.idleGroups[:count-1]
			group.timer.Reset(groupInterval)
		} else {
			group = q.newGroup()
		}
		group.deadline = time.Now().Add(groupInterval + preemptionTimeout<<min(preemptionCount, maxTimeoutDoublings))
		if preemptionCount == 0 {
			q.openGroup = group
		}
	}
	group.readCount++
	return group
}

func (q *readQueue) newGroup() *readGroup {
	group := new(readGroup)
	group.ctx, group.cancel = context.WithCancelCause(q.ctx)
	group.timer = time.AfterFunc(groupInterval, func() { q.checkGroup(group) })
	return group
}

// leaveGroup returns nil unless group was preempted. The caller must call removeRead of any other result.
func (q *readQueue) leaveGroup(group *readGroup) *preemption {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	group.readCount--
	return group.preemption
}

// checkGroup closes group to further reads, and preempts those that are overdue if another read waits.
func (q *readQueue) checkGroup(group *readGroup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.openGroup == group {
		q.openGroup = nil
	}
	switch {
	case q.ctx.Err() != nil:
	case group.readCount == 0:
		q.idleGroups = append(q.idleGroups, group)
	case time.Now().Before(group.deadline) || len(q.backlog) == 0 && !q.memory.isContended():
		group.timer.Reset(groupInterval)
	default:
		group.preemption = new(preemption)
		group.preemption.ctx, group.preemption.cancel = context.WithCancel(q.ctx)
		group.preemption.readCount.Store(int32(group.readCount))
		group.cancel(group.preemption)
	}
}
