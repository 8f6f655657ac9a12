package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const (
	maxRunningTasks = 8
	// maxFillTasks sources at the default rate fill a link of 10 Gb/s.
	maxFillTasks  = 32
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// An owner that still lacks space repeats a comparison only after fullRetryInterval, to find space on the spares.
	fullRetryInterval = time.Minute
	// A stale queue above maxShortQueueLength is sorted at most once per minSortInterval, because each partition can make it stale again.
	maxShortQueueLength = 256
	minSortInterval     = 250 * time.Millisecond
)

// task is one attempt at a work item. Its context ends when a newer view gives the item new work.
type task struct {
	partition  id.Partition
	view       *view
	holders    []holder
	isDegraded bool
	// isRecount is workItem.isUncounted at the start.
	isRecount bool
	// keepsCopies makes a handoff offer its copies without dropping them.
	keepsCopies bool
	// mayDelegate means that the pool's health depends on the task, so it must not wait until a full owner has space.
	mayDelegate bool
	// awaitsSpace means that a recent task has ended for lack of space, and that no event has followed.
	awaitsSpace bool
	// hasSkippedGarbage is shared by the steps of a pull, which set it if a source has unswept garbage that this node lacks.
	hasSkippedGarbage *bool
}

// mayHaveSingleCopy reports whether the partition is degraded with two owners or former holders down.
func (t task) mayHaveSingleCopy() bool {
	return computeUrgency(t.holders, t.isDegraded) >= placement.OwnerCount
}

func (s *Service) runTasks(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	for ctx.Err() == nil {
		membersChanged, tableChanged := s.config.Members.Changed(), s.config.Tables.Changed()
		s.skipEmptyPartitions(ctx)
		taskLimit := maxRunningTasks
		if s.isFilling.Load() {
			taskLimit = maxFillTasks
		}
		deadline := s.backlog.startTasks(ctx, taskLimit, func(ctx context.Context, started task) {
			running.Go(func() { s.runTask(ctx, started) })
		})
		var timeout <-chan time.Time
		if !deadline.IsZero() {
			timeout = time.After(time.Until(deadline))
		}
		select {
		case <-membersChanged:
		case <-tableChanged:
		case <-s.backlog.hasWork:
		case <-timeout:
		case <-ctx.Done():
		}
	}
	return nil
}

func (s *Service) runTask(ctx context.Context, current task) {
	run := s.handOffPartition
	if findHolder(current.holders, s.self).role == roleOwner {
		run = s.pullPartition
		if current.awaitsSpace && s.checkSpace(current.partition) != nil {
			s.backlog.postponeTask(current)
			return
		}
	}
	err := run(ctx, current)
	s.backlog.finishTask(current, cmp.Or(ctx.Err(), err))
}

// getTaskVersion returns the table version for a task's next step. A task thus
// outlives the tables that do not change its partition.
func (s *Service) getTaskVersion(ctx context.Context) (id.TableVersion, error) {
	version := s.backlog.getView().table.Version
	return version, ctx.Err()
}

// startTasks calls start for the most urgent items, up to taskLimit. It
// returns when the next delayed item is due, or zero.
func (b *backlog) startTasks(ctx context.Context, taskLimit int, start func(context.Context, task)) (deadline time.Time) {
	b.lockAndRefresh()
	defer b.mutex.Unlock()
	if b.isQueueStale && (len(b.queue) <= maxShortQueueLength || time.Since(b.fillTime) >= minSortInterval) {
		b.queue = nil
	}
	for b.view != nil && b.runningCount < taskLimit {
		if len(b.queue) == 0 {
			if deadline = b.fillQueue(); len(b.queue) == 0 {
				break
			}
		}
		partition := b.queue[0]
		item := b.items[partition]
		taskContext, cancel := context.WithCancel(ctx)
		b.queue, b.runningCount = b.queue[1:], b.runningCount+1
		awaitsSpace := !item.isRequested && errors.Is(item.failure, blockstore.ErrFull) && item.failureDigest == b.view.digest && time.Since(item.attemptTime) < fullRetryInterval
		item.cancel, item.startedAfterAwait = cancel, true
		item.isRequested, item.hasNewLoss, item.awaitsDrop = false, false, false
		start(taskContext, task{
			partition: partition, view: b.view, holders: b.view.listHolders(partition), isDegraded: item.isDegraded,
			awaitsSpace: awaitsSpace, isRecount: item.isUncounted, keepsCopies: b.recount.pausesDrops(b.view.members, b.self),
			mayDelegate: item.isDegraded || item.isUncounted || item.mayHaveStrays || len(item.predecessors) > 0,
		})
	}
	return deadline
}

// fillQueue leaves equally urgent items in the map's random order, which spreads
// the nodes over different sources.
func (b *backlog) fillQueue() (deadline time.Time) {
	now := time.Now()
	b.isQueueStale, b.fillTime = false, now
	areDropsPaused := b.recount.pausesDrops(b.view.members, b.self)
	var byUrgency [placement.OwnerCount + 2][]id.Partition
	var holders []holder
	for partition, item := range b.items {
		switch {
		case item.cancel != nil || item.blockedIn == b.view || item.awaitsDrop && areDropsPaused:
		case !item.notBefore.After(now):
			if holders = b.view.appendHolders(holders[:0], partition); findHolder(holders, b.self).role != roleOwner {
				holders = holders[:0] // Only an owner replaces the copies of holders that are down.
			}
			urgency := min(computeUrgency(holders, item.isDegraded), len(byUrgency)-1)
			byUrgency[urgency] = append(byUrgency[urgency], partition)
		case deadline.IsZero() || item.notBefore.Before(deadline):
			deadline = item.notBefore
		}
	}
	for _, partitions := range slices.Backward(byUrgency[:]) {
		b.queue = append(b.queue, partitions...)
	}
	return deadline
}

// computeUrgency is higher the fewer complete copies a partition has left.
func computeUrgency(holders []holder, isDegraded bool) int {
	if !isDegraded {
		return 0
	}
	urgency := 1
	for _, candidate := range holders {
		if candidate.isDown() && candidate.role != roleSpare {
			urgency++
		}
	}
	return urgency
}

// postponeTask ends a task that has done nothing.
func (b *backlog) postponeTask(postponed task) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	item := b.items[postponed.partition]
	item.cancel()
	if item.cancel = nil; !item.isRequested {
		item.retryDelay = min(max(2*item.retryDelay, minRetryDelay), maxRetryDelay)
		item.notBefore = time.Now().Add(item.retryDelay)
	}
	b.runningCount--
	notify.Send(b.hasWork)
}

func (b *backlog) finishTask(finished task, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	item := b.items[finished.partition]
	item.cancel()
	item.cancel, item.failure, item.attemptTime = nil, nil, time.Now()
	item.isAwaited = item.isAwaited && !item.startedAfterAwait
	item.isUncompared = item.isUncompared && (!item.startedAfterAwait || err != nil)
	b.runningCount--
	notify.Send(b.hasWork)
	hasKeptCopies := errors.Is(err, errCopiesKept)
	hasSameHolders := slices.Equal(finished.holders, b.view.listHolders(finished.partition))
	isDelegated := errors.Is(err, errDelegated) && hasSameHolders
	if isDelegated { // The item stays pending, and is retried until the owner has space.
		item.isDegraded, item.predecessors, item.delegatedHolders = item.hasNewLoss, nil, finished.holders
		notify.Send(b.hasProgress)
	}
	if err == nil || hasKeptCopies || isDelegated {
		item.isUncounted, item.mayHaveStrays = item.isUncounted && !finished.isRecount, false
		if finished.isDegraded && findHolder(finished.holders, b.self).role != roleOwner {
			b.lastLossTransfer = time.Now()
		}
	}
	switch {
	case hasKeptCopies:
		// Later puts to a spare have three copies, so they do not justify another pass over the partition.
		item.isDegraded = item.hasNewLoss
		item.awaitsDrop = !item.isDegraded && !item.isUncounted && hasSameHolders
		if hasSameHolders { // This node is no owner any more, and the item can remain until the end of the upgrade.
			item.predecessors = nil
		}
	case err == nil && !item.isRequested:
		delete(b.items, finished.partition)
		notify.Send(b.hasProgress)
	case err == nil:
		item.isDegraded, item.notBefore = item.hasNewLoss, time.Now().Add(minRetryDelay)
	case errors.Is(err, errOwnerDown):
		item.blockedIn = finished.view
	case !errors.Is(err, context.Canceled):
		item.retryDelay = min(max(2*item.retryDelay, minRetryDelay), maxRetryDelay)
		item.failure, item.failureDigest, item.notBefore = err, finished.view.digest, time.Now().Add(item.retryDelay)
	}
}
