package repair

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// handoffDelay lets puts to a spare accumulate, and a slow owner finish its own copy.
const handoffDelay = 250 * time.Millisecond

var errNoTable = errors.New("the block pool has no placement table yet")

// backlog turns events into the set of partitions that this node must work on.
// It is not stored: after a start, every partition is in it.
type backlog struct {
	self    id.Node
	tables  *placement.Cache
	members membership.View
	// isStoreEmpty describes the start of the process.
	isStoreEmpty bool
	// hasWork and hasProgress wake the scheduler and the publisher of releases.
	hasWork, hasProgress chan struct{}
	// hasNewRecountStage and hasRestart wake driveRecount and notifySuccessors.
	hasNewRecountStage, hasRestart chan struct{}
	// lossToken is the next compareRequest.LossToken.
	lossToken atomic.Uint64

	mutex sync.Mutex
	view  *view // Nil before the first table.
	items map[id.Partition]*workItem
	queue []id.Partition // Items that can start, most urgent first. Emptied to sort again.
	// isQueueStale means that an item has become degraded since fillTime.
	isQueueStale bool
	// hasForeignItems means that work was requested on all partitions since the last takeForeignPartitions.
	hasForeignItems bool
	fillTime        time.Time
	runningCount    int
	recount         recountState
	// unnotified has the restarted nodes that are yet to receive the age of this node's last put.
	unnotified   map[id.Node]id.Boot
	staleClients staleClients
	// lastLossTransfer is when this node last stopped reporting a possible loss because other nodes had taken it over.
	lastLossTransfer time.Time
	// spaceBeforeRepair belongs to recordSpaceBeforeRepair.
	spaceBeforeRepair uint64
}

type workItem struct {
	isDegraded bool
	// isRequested and hasNewLoss are set by events and cleared when a task starts.
	isRequested, hasNewLoss bool
	// isAwaited is set by requestAll, and cleared by the end of a task that started later.
	isAwaited, startedAfterAwait bool
	// isUncompared is set by requestAll and requirePending, and cleared by the success of a task that started later.
	isUncompared bool
	cancel       context.CancelFunc // Non-nil while a task runs.
	notBefore    time.Time
	retryDelay   time.Duration
	failure      error
	// attemptTime is the end of the last task that was not postponed.
	attemptTime time.Time
	// failureDigest is that of the view of the failed task. In another view, its cause may have ended.
	failureDigest uint64
	// blockedIn is the view in which a handoff found an owner down.
	blockedIn *view
	// isUncounted is set by requestRecount, and cleared by the success of a task that started later.
	isUncounted bool
	// mayHaveStrays is set from a start on a non-empty store until the first task has succeeded.
	mayHaveStrays bool
	// awaitsDrop means that the owners have all that was offered, and that the handoff resumes after the pause of drops.
	awaitsDrop bool
	// predecessors are the previous owners, whose copies count until this owner has completed the item.
	predecessors []id.Node
	// delegatedHolders is task.holders of the last task that ended with errDelegated.
	delegatedHolders []holder
}

func (w *workItem) addPredecessors(before, after []holder) {
	for _, owner := range before[:placement.OwnerCount] {
		if findHolder(after, owner.name).role != roleOwner && !slices.Contains(w.predecessors, owner.name) {
			w.predecessors = append(w.predecessors, owner.name)
		}
	}
}

// listDependentPartitions returns the partitions that this owner has yet to take over from one of names.
func (b *backlog) listDependentPartitions(names []id.Node) (partitions []id.Partition) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for partition, item := range b.items {
		if slices.ContainsFunc(item.predecessors, func(name id.Node) bool { return slices.Contains(names, name) }) {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

func newBacklog(self id.Node, tables *placement.Cache, members membership.View, isStoreEmpty bool) *backlog {
	return &backlog{
		self: self, tables: tables, members: members, isStoreEmpty: isStoreEmpty,
		hasWork: make(chan struct{}, 1), hasProgress: make(chan struct{}, 1),
		hasNewRecountStage: make(chan struct{}, 1), hasRestart: make(chan struct{}, 1),
		items: map[id.Partition]*workItem{}, unnotified: map[id.Node]id.Boot{},
	}
}

// getView returns the newest view, after canceling the tasks that it invalidates.
func (b *backlog) getView() *view {
	b.lockAndRefresh()
	defer b.mutex.Unlock()
	return b.view
}

// lockAndRefresh locks the mutex and applies the newest table and membership.
func (b *backlog) lockAndRefresh() {
	b.mutex.Lock()
	previous, table, members := b.view, b.tables.GetTable(), b.members.GetSnapshot()
	if table == nil || (previous != nil && previous.table == table && previous.members == members) {
		return
	}
	b.view, b.queue = newView(table, members), nil
	notify.Send(b.hasWork)
	notify.Send(b.hasProgress)
	if table.CountFormerHolders() == 0 {
		b.spaceBeforeRepair = 0
	}
	b.trackStaleClients(previous)
	if previous != nil {
		b.recordRestarts(previous)
	}
	if previous != nil && previous.table == table {
		for _, partition := range table.ListPartitions(b.self) {
			b.applyChange(previous, partition)
		}
		return
	}
	b.hasForeignItems = true
	for partition := range id.Partition(table.GetPartitionCount()) {
		b.applyChange(previous, partition)
	}
	if previous == nil && b.recount.stage != catalog.RecountComplete {
		b.requestRecount()
	}
}

func (b *backlog) applyChange(previous *view, partition id.Partition) {
	holders := b.view.listHolders(partition)
	// Anything may have happened before the start, or under a table that was skipped. A spare or
	// former holder of the first view may have been an owner when it lost its copies.
	selfRole := findHolder(holders, b.self).role
	needsWork, isDegraded := true, selfRole == roleOwner || previous == nil && selfRole != roleNone
	if previous != nil && b.view.table.Version <= previous.table.Version+1 {
		needsWork, isDegraded = classifyChange(previous.listHolders(partition), holders, b.self)
	}
	if !needsWork {
		return
	}
	item := b.requestWork(partition, isDegraded, 0)
	item.notBefore, item.retryDelay, item.awaitsDrop = time.Time{}, 0, false
	item.mayHaveStrays = item.mayHaveStrays || previous == nil && !b.isStoreEmpty
	if previous != nil && selfRole == roleOwner {
		item.addPredecessors(previous.listHolders(partition), holders)
	}
	if item.cancel != nil {
		item.cancel()
	}
}

func (b *backlog) requestWork(partition id.Partition, isDegraded bool, delay time.Duration) *workItem {
	item := b.items[partition]
	if item == nil {
		item = &workItem{notBefore: time.Now().Add(delay)}
		b.items[partition] = item
		notify.Send(b.hasWork)
	}
	if isDegraded {
		b.lossToken.Store(rand.Uint64())
	}
	if isDegraded && !item.isDegraded {
		item.isDegraded, item.awaitsDrop, b.isQueueStale = true, false, true
		notify.Send(b.hasWork)
	}
	item.isRequested, item.hasNewLoss = true, item.hasNewLoss || isDegraded
	return item
}

func (b *backlog) addSparePuts(partitions []id.Partition) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, partition := range partitions {
		b.requestWork(partition, false, handoffDelay)
	}
}

func (b *backlog) addLoss(lost blockstore.HashRange) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.view == nil {
		return
	}
	table := b.view.table
	for partition := table.GetPrefixPartition(lost.First); partition <= table.GetPrefixPartition(lost.Last); partition++ {
		b.requestWork(partition, true, 0)
	}
}

// requestAll requests work on every partition without marking any as degraded.
func (b *backlog) requestAll() {
	b.lockAndRefresh()
	defer b.mutex.Unlock()
	if b.view == nil {
		return
	}
	b.hasForeignItems = true
	for partition := range id.Partition(b.view.table.GetPartitionCount()) {
		item := b.requestWork(partition, false, 0)
		item.isAwaited, item.isUncompared, item.startedAfterAwait = true, true, false
	}
}

// hasAwaitedWork reports whether work of requestAll is possible and was not attempted yet.
func (b *backlog) hasAwaitedWork() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, item := range b.items {
		if item.isAwaited && item.blockedIn != b.view && !item.awaitsDrop {
			return true
		}
	}
	return false
}

// requirePending makes hasUncomparedPartition wait for the partitions that are pending.
func (b *backlog) requirePending() error {
	b.lockAndRefresh()
	defer b.mutex.Unlock()
	if b.view == nil {
		return errNoTable
	}
	for _, item := range b.items {
		item.isRequested, item.isUncompared, item.startedAfterAwait = true, true, false
	}
	return nil
}

func (b *backlog) hasUncomparedPartition() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, item := range b.items {
		if item.isUncompared {
			return true
		}
	}
	return b.view == nil
}

// progress is the backlog at one instant.
type progress struct {
	ViewDigest        uint64
	Pending, Degraded placement.SortedSet[id.Partition]
	// Failure is the error of the last attempt on some pending partition.
	Failure string
	// LacksSpace means that Failure is a lack of space, and that no other node could take the copies.
	LacksSpace bool `cbor:",omitempty"`
	// HasUnnotified means that a restarted node may not know of copies that it lacks.
	HasUnnotified bool `cbor:",omitempty"`
	// IsRecountPending is the result of recountState.isPending.
	IsRecountPending bool `cbor:",omitempty"`
	// HasRecount means that Degraded includes the partitions that this node has yet to recount.
	HasRecount bool `cbor:",omitempty"`
	// HasStrays means that the node may store copies which no get finds.
	HasStrays bool `cbor:",omitempty"`
	// LossTransferAge is the time since backlog.lastLossTransfer, if there was one.
	LossTransferAge *time.Duration `cbor:",omitempty"`

	// hasConcurrentTransfer is set by the requester: the receiver of a loss may have reported before it had it.
	hasConcurrentTransfer bool
}

// hasApplied reports whether all work that current calls for is in some node's backlog.
func (p progress) hasApplied(current *view) bool {
	return p.ViewDigest == current.digest && !p.HasUnnotified && !p.hasConcurrentTransfer
}

func (b *backlog) getProgress() (current progress) {
	b.lockAndRefresh()
	defer b.mutex.Unlock()
	if b.view != nil {
		current.ViewDigest, current.HasRecount = b.view.digest, b.recount.stage != catalog.RecountComplete
		current.IsRecountPending = b.recount.isPending()
	}
	for name := range b.unnotified {
		// The copies of a node that is down do not count. It is notified if it returns.
		member, _ := b.view.members.GetNode(name)
		current.HasUnnotified = current.HasUnnotified || member.Up
	}
	if !b.lastLossTransfer.IsZero() {
		current.LossTransferAge = new(time.Since(b.lastLossTransfer))
	}
	current.Pending = slices.Sorted(maps.Keys(b.items))
	for _, partition := range current.Pending {
		item := b.items[partition]
		// After a catalog restore, all copies of a block can be on nodes that no get asks.
		hasStrays := item.mayHaveStrays && findHolder(b.view.listHolders(partition), b.self).role == roleNone
		current.HasStrays = current.HasStrays || hasStrays
		if item.isDegraded || item.isUncounted || hasStrays {
			current.Degraded = append(current.Degraded, partition)
		}
		if item.failure != nil && item.failureDigest == current.ViewDigest && current.Failure == "" {
			current.Failure, current.LacksSpace = item.failure.Error(), item.isDegraded && errors.Is(item.failure, blockstore.ErrFull)
		}
	}
	return current
}
