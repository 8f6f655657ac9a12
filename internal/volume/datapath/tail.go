package datapath

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/scheduling"
	"github.com/varve-storage/varve/internal/space"
	"github.com/varve-storage/varve/internal/volume/tail"
)

// memoryTail holds the acknowledged writes until they are published, and counts the memory of all sequenced ones.
type memoryTail struct {
	*writerCore
	// onFrozen starts the destage of a batch. It runs under the mutex.
	onFrozen func(*tail.Batch, pool.PutOptions)
	// account holds usedBytes, and the reservations of the writes that are not yet acknowledged.
	account *scheduling.MemoryAccount

	// image holds the published view and the frozen batches. active holds the later writes.
	image                   tail.Image
	active                  *tail.Batch
	published, acknowledged id.Sequence
	usedBytes               int64
	batchTimer              *time.Timer
	schedule                putSchedule
}

func (t *memoryTail) getImage() tail.Image {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.image
}

// addUsage counts byteCount, of which the account holds reservedBytes already. It requires the mutex.
func (t *memoryTail) addUsage(byteCount, reservedBytes int64) {
	t.usedBytes += byteCount
	t.config.Budget.usedBytes.Add(byteCount)
	t.config.Budget.space.AddUsage(space.Amount{LogBytes: byteCount})
	t.account.AddUsage(byteCount - reservedBytes)
}

// removeUsage requires the mutex.
func (t *memoryTail) removeUsage(byteCount int64) { t.addUsage(-byteCount, 0) }

// appendRequest makes the records of one request, which end at last, visible to reads. It requires the mutex.
func (t *memoryTail) appendRequest(payloads [][]byte, last id.Sequence) error {
	if t.active.IsEmpty() {
		t.startBatchTimer()
	}
	first := last + 1 - id.Sequence(len(payloads))
	for index, payload := range payloads {
		if err := t.active.Append(first+id.Sequence(index), payload); err != nil {
			return err
		}
	}
	t.acknowledged = last
	t.freezeFullBatch()
	return nil
}

// startBatchTimer requires the mutex. The jitter spreads the publishes of volumes that start together.
func (t *memoryTail) startBatchTimer() {
	age := t.config.Budget.limits.BatchAge
	t.batchTimer = time.AfterFunc(age*3/4+rand.N(age/2+1), func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.freezeBatch()
	})
}

// stopBatchTimer requires the mutex.
func (t *memoryTail) stopBatchTimer() {
	if t.batchTimer != nil {
		t.batchTimer.Stop()
	}
}

// freezeFullBatch requires the mutex.
func (t *memoryTail) freezeFullBatch() {
	if t.active.GetMemoryBytes() >= t.config.Budget.getBatchLimit() {
		t.freezeBatch()
	}
}

// freezeBatch requires the mutex.
func (t *memoryTail) freezeBatch() {
	if t.active.IsEmpty() || t.ctx.Err() != nil {
		return
	}
	t.stopBatchTimer()
	t.addFrozenBatch(t.active)
	t.active = new(tail.Batch)
}

// addFrozenBatch requires the mutex.
func (t *memoryTail) addFrozenBatch(batch *tail.Batch) {
	t.image.Batches = append(slices.Clip(t.image.Batches), batch)
	options := t.schedule.planPut(time.Now())
	if len(t.image.Batches) > maxPacedBatchCount {
		t.schedule.expeditePuts()
	}
	t.onFrozen(batch, options)
}

// reclaimMemory destages the tail at once, unless it uses less than minBytes.
func (t *memoryTail) reclaimMemory(minBytes int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.active.GetMemoryBytes() >= minBytes {
		t.freezeBatch()
	}
	if t.usedBytes >= minBytes {
		t.schedule.expeditePuts()
	}
}

// installView switches reads to the view of image, and releases the records through published. It also cuts a batch
// that another node has published in part, because the blocks of its published references may expire. It requires the mutex.
func (t *memoryTail) installView(image tail.Image, published id.Sequence) {
	cutBatch := func(batch *tail.Batch) *tail.Batch {
		suffix := batch.GetSuffix(published)
		t.removeUsage(batch.GetMemoryBytes() - suffix.GetMemoryBytes())
		return suffix
	}
	frozen := t.image.Batches
	t.image, t.published = tail.Image{View: image.View, Reader: image.Reader}, published
	for _, batch := range frozen {
		suffix := cutBatch(batch)
		if suffix == batch {
			t.image.Batches = append(t.image.Batches, batch)
		} else if !suffix.IsEmpty() {
			t.addFrozenBatch(suffix)
		}
	}
	t.active = cutBatch(t.active)
	if t.active.IsEmpty() {
		t.stopBatchTimer()
	}
}
