package datapath

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/space"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

// These bound how far the age of batches falls under load. The second keeps the catalog's write rate at that of 400 nodes with the default age.
const (
	minBatchAge        = 2 * time.Second
	minBatchAgePerNode = 50 * time.Millisecond
)

// heldAgeDivisor shortens the age and the deferral of batches under a GC hold.
const heldAgeDivisor = 4

// logTail indexes the acknowledged writes until they are published, and counts the cost of all
// sequenced ones. Its methods require the mutex, unless they take it.
type logTail struct {
	*writerCore
	// onFrozen runs under the mutex after a batch was frozen.
	onFrozen func()
	// account holds the indexes and the cached payloads, and the reservations of the writes that are not yet acknowledged.
	account *scheduling.MemoryAccount
	share   logShare
	stream  streamDetector
	urgency destageUrgency

	// image holds the published view and the batches of frozen. active holds the later writes.
	image                       tail.Image
	frozen                      []*frozenBatch
	active                      *tail.Batch
	activeSince, freezeDeadline time.Time
	batchTimer                  *time.Timer
	published, acknowledged     id.Sequence
	cost                        record.Cost
	// lastReference is the last acknowledged direct write.
	lastReference id.Sequence
}

// frozenBatch is a batch on its way through the destager.
type frozenBatch struct {
	*tail.Batch
	firstWriteTime, freezeTime time.Time
	// isStoring is set from the start of the batch's store until stored is.
	isStoring bool
	// maxPutDelay and spreadDeadline are the pool.PutOptions of that store.
	maxPutDelay    time.Duration
	spreadDeadline time.Time
	stored         *destage.StoredBatch
	// storeError is the result of the last attempt of that store.
	storeError error
	// cancelStore ends the current attempt of that store. reclaimTime is the first request for its payloads.
	cancelStore context.CancelFunc
	reclaimTime time.Time
}

func (t *logTail) getImage() tail.Image {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.image
}

// addUsage counts the cost of sequenced writes, of whose memory the account holds reservedBytes already.
func (t *logTail) addUsage(cost record.Cost, reservedBytes int64) {
	t.cost = t.cost.Add(cost)
	t.config.Budget.usedBytes.Add(cost.BudgetBytes)
	t.config.Budget.space.AddUsage(space.Amount{LogBytes: cost.Bytes})
	t.account.AddUsage(cost.Bytes - reservedBytes)
}

func countEvictedBytes(batch *tail.Batch) int64 {
	return batch.GetCost().Bytes - batch.GetCost().IndexBytes - batch.GetCachedBytes()
}

func (t *logTail) addBatchUsage(batch *tail.Batch) {
	t.addUsage(batch.GetCost(), countEvictedBytes(batch))
}

func (t *logTail) removeBatchUsage(batch *tail.Batch) {
	t.addUsage(batch.GetCost().Negate(), -countEvictedBytes(batch))
}

// appendRequest makes the records of one request, which end at last, visible to reads.
func (t *logTail) appendRequest(payloads [][]byte, last id.Sequence) error {
	now := time.Now()
	maxAge := t.getBatchAge(now)
	if t.active.IsEmpty() {
		t.startBatchTimer(now, maxAge)
	}
	first := last + 1 - id.Sequence(len(payloads))
	for index, payload := range payloads {
		previousBytes := t.active.GetCost().Bytes
		if err := t.active.Append(first+id.Sequence(index), payload); err != nil {
			return err
		}
		t.config.Budget.activeBytes.Add(t.active.GetCost().Bytes - previousBytes)
	}
	t.acknowledged = last
	if now.Sub(t.activeSince) > maxAge*5/4 { // The timer was set at a lower load.
		t.freezeBatch()
	}
	t.freezeFullBatch()
	return nil
}

// noteReference follows the appendRequest of a direct write.
func (t *logTail) noteReference() {
	t.lastReference = t.acknowledged
	if deadline := t.activeSince.Add(t.getMaxBatchAge()); !t.active.IsEmpty() && deadline.Before(t.freezeDeadline) {
		t.freezeDeadline = deadline
		t.batchTimer.Reset(time.Until(deadline))
	}
}

// getMaxBatchAge is shorter while the tail has a direct write, whose GC hold keeps all newer garbage of the cluster.
func (t *logTail) getMaxBatchAge() time.Duration {
	if t.lastReference > t.published {
		return t.config.Budget.limits.BatchAge / heldAgeDivisor
	}
	return t.config.Budget.limits.BatchAge
}

// getBatchAge lowers getMaxBatchAge while the members' logs would otherwise grow, because first writes to a file are slow.
// Behind a frozen batch that would free nothing. See journal/log-turnover.md.
func (t *logTail) getBatchAge(now time.Time) time.Duration {
	age := t.getMaxBatchAge()
	turnoverTime, isKnown := t.config.Log.GetTurnoverTime(now)
	if !isKnown || len(t.frozen) > 0 {
		return age
	}
	return min(age, max(turnoverTime, minBatchAge, time.Duration(t.config.Members.GetSnapshot().CountNodes())*minBatchAgePerNode))
}

// The jitter spreads the publishes of volumes that start together.
func (t *logTail) startBatchTimer(now time.Time, age time.Duration) {
	delay := age*3/4 + rand.N(age/2+1)
	t.activeSince, t.freezeDeadline = now, now.Add(delay)
	t.batchTimer = time.AfterFunc(delay, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.freezeBatch()
	})
}

// freezeFullBatch keeps a batch small enough that its destage starts long before its volume's writes are slowed.
func (t *logTail) freezeFullBatch() {
	if cost := t.active.GetCost(); cost.Bytes >= t.config.Budget.getBatchLimit() || cost.BudgetBytes >= t.share.limitBytes/4 {
		t.freezeBatch()
	}
}

func (t *logTail) freezeBatch() {
	if t.active.IsEmpty() || t.ctx.Err() != nil {
		return
	}
	added := &frozenBatch{Batch: t.active, firstWriteTime: t.activeSince, freezeTime: time.Now()}
	added.Freeze()
	t.replaceActiveBatch(new(tail.Batch))
	t.addFrozenBatch(added)
	// Destage takes the oldest batch first, so evicting that instead would make it read every batch of a long tail.
	if t.config.Budget.isCacheFull() {
		t.evictPayloads(added)
	}
	t.reportBacklog()
	t.onFrozen()
}

func (t *logTail) replaceActiveBatch(batch *tail.Batch) {
	t.config.Budget.activeBytes.Add(batch.GetCost().Bytes - t.active.GetCost().Bytes)
	if t.active = batch; batch.IsEmpty() && t.batchTimer != nil {
		t.batchTimer.Stop()
	}
}

func (t *logTail) addFrozenBatch(batch *frozenBatch) {
	t.frozen, t.image.Batches = append(t.frozen, batch), append(t.image.Batches, batch.Batch)
}

func (t *logTail) evictPayloads(batch *frozenBatch) {
	t.account.Release(batch.GetCachedBytes())
	t.config.Budget.evictedBytes.Add(float64(batch.GetCachedBytes()))
	batch.EvictPayloads()
}

// inheritBatches continues the tail of earlier writers, whose segments may have lost members.
func (t *logTail) inheritBatches(batches []*tail.Batch) {
	now := time.Now()
	for _, batch := range batches {
		t.addBatchUsage(batch)
		t.addFrozenBatch(&frozenBatch{Batch: batch, firstWriteTime: now, freezeTime: now})
		t.acknowledged = batch.GetLastSequence()
	}
	t.reportBacklog()
	if len(batches) > 0 {
		t.urgency.requireRedundancy(t.acknowledged, t.cost.BudgetBytes)
		t.onFrozen()
	}
}

// reclaimMemory takes the mutex. It evicts all payloads, except those of an active batch below minActiveBytes.
func (t *logTail) reclaimMemory(minActiveBytes int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	if t.active.GetCost().Bytes >= minActiveBytes {
		t.freezeBatch()
	}
	for _, batch := range t.frozen {
		if !batch.isStoring {
			t.evictPayloads(batch)
		} else if batch.GetCachedBytes() > 0 { // Its put retains the payloads.
			t.urgency.expediteThrough(batch.GetLastSequence())
			t.preemptStore(batch)
		}
	}
}

// preemptStore makes a store that is blocked start again, from the log.
func (t *logTail) preemptStore(batch *frozenBatch) {
	if batch.reclaimTime.IsZero() {
		batch.reclaimTime = time.Now()
	}
	if time.Since(batch.reclaimTime) >= storePreemptionTimeout && batch.cancelStore != nil {
		t.evictPayloads(batch)
		batch.cancelStore()
	}
}

// reclaimSpace takes the mutex. It destages the acknowledged writes at once.
func (t *logTail) reclaimSpace() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.acknowledged > t.published {
		t.urgency.expediteThrough(t.acknowledged)
		t.freezeBatch()
	}
}

// endPutDelays expedites the puts that wait to share their messages. Only a short tail has those.
func (t *logTail) endPutDelays() {
	for _, batch := range t.frozen[:min(len(t.frozen), maxDelayedBatchCount)] {
		if batch.isStoring && batch.maxPutDelay > 0 {
			t.urgency.expediteThrough(batch.GetLastSequence())
		}
	}
}

func (t *logTail) updateShare() {
	targetBytes := t.config.Budget.getShare()
	if t.stream.isStreaming(time.Now()) {
		targetBytes = min(targetBytes, t.config.Budget.getCachedShare())
	}
	t.share.updateLimit(targetBytes, t.cost.BudgetBytes)
}

// reportBacklog updates the share, and tells the scheduler how much longer destage can be deferred.
func (t *logTail) reportBacklog() {
	t.updateShare()
	var backlog scheduling.Backlog
	if len(t.frozen) > 0 {
		backlog = scheduling.Backlog{
			Bytes: t.cost.BudgetBytes, MaxBytes: t.share.getPacingThreshold(),
			OldestTime: t.frozen[0].firstWriteTime, MaxAge: getMaxDeferralAge(t.getMaxBatchAge()),
		}
		// The client of a stream would wait for any deferral within a second.
		if t.share.isDraining() || t.stream.isStreaming(time.Now()) {
			t.urgency.expediteThrough(t.frozen[len(t.frozen)-1].GetLastSequence())
		}
	}
	t.urgency.flow.SetBacklog(backlog)
}

// isShort reports whether an urgent destage of the whole tail takes a fraction of a second.
func (t *logTail) isShort() bool { return t.cost.Bytes <= t.config.Budget.limits.ShortTailBytes }

// installView switches reads to the view of image, and releases the records through published. It also cuts a batch
// that another node has published in part, because the blocks of its published references may expire.
func (t *logTail) installView(image tail.Image, published id.Sequence) {
	cutBatch := func(batch *tail.Batch) *tail.Batch {
		suffix := batch.GetSuffix(published)
		if suffix != batch {
			t.addBatchUsage(suffix)
			t.removeBatchUsage(batch)
		}
		return suffix
	}
	frozen, previousBytes := t.frozen, t.cost.BudgetBytes
	t.image, t.frozen, t.published = tail.Image{View: image.View, Reader: image.Reader, Log: t.image.Log}, nil, published
	for _, batch := range frozen {
		suffix := cutBatch(batch.Batch)
		if suffix == batch.Batch {
			t.addFrozenBatch(batch)
		} else if !suffix.IsEmpty() {
			t.addFrozenBatch(&frozenBatch{Batch: suffix, firstWriteTime: batch.firstWriteTime, freezeTime: batch.freezeTime})
		}
	}
	t.replaceActiveBatch(cutBatch(t.active))
	t.share.notePublished(previousBytes - t.cost.BudgetBytes)
	t.urgency.notePublished(published)
	t.reportBacklog()
}

// releaseUsage ends the accounting of a stopped writer. Reads in progress still see the batches.
func (t *logTail) releaseUsage() {
	if t.batchTimer != nil {
		t.batchTimer.Stop()
	}
	t.config.Budget.activeBytes.Add(-t.active.GetCost().Bytes)
	for _, batch := range t.frozen {
		t.removeBatchUsage(batch.Batch)
	}
	t.addUsage(t.cost.Negate(), 0)
}

func (t *logTail) hasBatch(batch *frozenBatch) bool { return slices.Contains(t.frozen, batch) }
