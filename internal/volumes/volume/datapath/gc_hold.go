package datapath

import (
	"bytes"
	"errors"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

// No root names the blocks of a direct write until it is published, so a GC hold in the volume
// record protects them. models/gc.pml checks these rules:
//   - A reference is logged only under the hold that was confirmed when its put began.
//   - The hold advances to the lowest stamp of the unpublished references, and ends after the last.
//   - Another node ends the hold only while the log is closed. The writer then opens no segment
//     until it has a new hold, and has put the blocks of its unacknowledged references again.

var errGCHoldLost = errors.New("the GC hold of unacknowledged direct writes has ended")

// gcHoldKeeper acquires, advances and releases the GC hold of a volume.
type gcHoldKeeper struct {
	*writerCore
	// These stages have the references that the hold protects.
	stager    *stager
	sequencer *sequencer
	tail      *logTail
	// updateNeeded wakes runGCHoldUpdater.
	updateNeeded signal
	// updateSlot serializes the changes of the hold. It precedes mutex, and is held during catalog calls.
	updateSlot *semaphore.Weighted
	gcHoldState
}

// gcHoldState is what a writer knows about the GC hold of its volume.
type gcHoldState struct {
	// candidate is the ID of the last acquisition, and confirmed equals it once that is complete.
	// Both become zero when the hold may have ended.
	candidate, confirmed id.GCHold
	// mayBeRecorded is false only if the volume record has no hold. recorded is that hold's generation.
	mayBeRecorded bool
	recorded      id.Generation
	// generation is a lower bound of the stamps of the puts that begin from now on.
	generation id.Generation
	// neededThrough is the last write that was direct, or would have been with a hold.
	neededThrough id.Sequence
	spans         []generationSpan
}

// generationSpan bounds the stamps of the references after the previous span and through last.
type generationSpan struct {
	generation id.Generation
	last       id.Sequence
}

func (h *gcHoldState) addReferences(generation id.Generation, last id.Sequence) {
	if count := len(h.spans); count == 0 || h.spans[count-1].generation != generation {
		h.spans = append(h.spans, generationSpan{generation: generation})
	}
	h.spans[len(h.spans)-1].last, h.neededThrough = last, last
}

// requireThrough keeps a hold until sequence is published. It requires the mutex.
func (h *gcHoldKeeper) requireThrough(sequence id.Sequence) {
	h.neededThrough = sequence
	if h.confirmed == 0 {
		h.updateNeeded.notify()
	}
}

// inheritGCHold takes over the hold that covers the log of earlier epochs. It requires the mutex.
func (h *gcHoldKeeper) inheritGCHold(gcHold *catalog.GCHold) {
	if gcHold != nil {
		h.gcHoldState = gcHoldState{mayBeRecorded: true, recorded: gcHold.Generation, generation: gcHold.Generation}
		h.addReferences(gcHold.Generation, h.sequencer.sequenced)
		h.updateNeeded.notify()
	}
}

// checkGCHold runs in the transaction that opens a log segment.
func (h *gcHoldKeeper) checkGCHold(volume catalog.Volume) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if (volume.GCHold == nil || volume.GCHold.ID != h.candidate) && !defect.IsEnabled(defect.ReopenWithoutGCHold) {
		h.candidate, h.confirmed = 0, 0
	}
	if h.confirmed == 0 && slices.ContainsFunc(h.sequencer.pending, func(pending request) bool { return pending.group != nil }) {
		h.updateNeeded.notify()
		return errGCHoldLost
	}
	return nil
}

// runGCHoldUpdater is independent of runPublisher, which may wait for a log that waits for a hold.
func (h *gcHoldKeeper) runGCHoldUpdater() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-h.updateNeeded:
			h.retryUntilStopped("update GC hold", h.updateGCHold)
		}
	}
}

// updateGCHold acquires, advances or releases the hold, as the unpublished writes require.
func (h *gcHoldKeeper) updateGCHold() error {
	if err := h.updateSlot.Acquire(h.ctx, 1); err != nil {
		return err
	}
	defer h.updateSlot.Release(1)
	h.mutex.Lock()
	isNeeded := h.neededThrough > h.tail.published || len(h.stager.groups) > 0
	if !isNeeded {
		h.candidate, h.confirmed = 0, 0
	}
	required := h.computeRequiredGeneration()
	state := h.gcHoldState
	h.mutex.Unlock()
	switch {
	case isNeeded && state.confirmed == 0:
		return h.acquireGCHold()
	case !state.mayBeRecorded, isNeeded && required <= state.recorded:
		return nil
	}
	return h.recordGCHold(func(current *catalog.GCHold) *catalog.GCHold {
		if current == nil || !isNeeded {
			return nil
		}
		return &catalog.GCHold{ID: current.ID, Generation: max(current.Generation, required)}
	})
}

// computeRequiredGeneration returns a lower bound of the stamps of all unpublished and future
// references. It requires the mutex.
func (h *gcHoldKeeper) computeRequiredGeneration() id.Generation {
	h.spans = slices.DeleteFunc(h.spans, func(span generationSpan) bool { return span.last <= h.tail.published })
	required := h.generation
	for _, span := range h.spans {
		required = min(required, span.generation)
	}
	for _, group := range h.stager.groups {
		required = min(required, group.generation)
	}
	return required
}

func (h *gcHoldKeeper) acquireGCHold() error {
	generation, err := h.config.Destage.RefreshGeneration(h.ctx)
	if err != nil {
		return err
	}
	gcHoldID := id.NewRandom[id.GCHold]()
	h.mutex.Lock()
	h.candidate, h.mayBeRecorded, h.generation = gcHoldID, true, max(h.generation, generation)
	h.mutex.Unlock()
	err = h.recordGCHold(func(current *catalog.GCHold) *catalog.GCHold {
		if current != nil {
			return &catalog.GCHold{ID: gcHoldID, Generation: min(current.Generation, generation)}
		}
		return &catalog.GCHold{ID: gcHoldID, Generation: generation}
	}, catalog.RequireFloorAtMost(generation))
	if err != nil {
		return err
	}
	if err := h.putPendingReferences(); err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.confirmed = h.candidate
	h.updateNeeded.notify()
	return nil
}

func (h *gcHoldKeeper) recordGCHold(replace func(current *catalog.GCHold) *catalog.GCHold, options ...catalog.Option) error {
	volume, err := h.config.Catalog.UpdateVolume(h.ctx, h.log.GetVolume(), func(volume *catalog.Volume) error {
		volume.GCHold = replace(volume.GCHold)
		return h.checkEpoch(*volume)
	}, options...)
	if err != nil {
		h.stopIfFatal(err)
		return err
	}
	h.log.NotePublished(volume)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.mayBeRecorded = volume.GCHold != nil
	if h.mayBeRecorded {
		h.recorded = volume.GCHold.Generation
	}
	return nil
}

// putPendingReferences puts the blocks of the unacknowledged references, which may have been collected.
func (h *gcHoldKeeper) putPendingReferences() (err error) {
	var payloads [][]byte
	h.mutex.Lock()
	for _, pending := range h.sequencer.pending {
		for _, payload := range pending.dataPayloads {
			payloads = append(payloads, bytes.Clone(payload)) // An acknowledgement recycles the original.
		}
	}
	h.mutex.Unlock()
	var blocks []block.Block
	for _, payload := range payloads {
		if _, blocks, err = record.EncodeReferences(payload, blocks); err != nil {
			return err
		}
	}
	_, err = h.config.Destage.PutLogged(h.ctx, blocks, pool.PutOptions{})
	return err
}

// renewReferences lets the hold advance without a publish, so that GC can make room for one.
func (h *gcHoldKeeper) renewReferences(addViewCheck func(tail.Image) tail.Image) error {
	h.mutex.Lock()
	if !h.mayBeRecorded {
		h.mutex.Unlock()
		return nil
	}
	image, through, held := addViewCheck(h.tail.image.Extend(h.tail.active)), h.tail.acknowledged, h.computeRequiredGeneration()
	h.mutex.Unlock()
	renewed, err := h.config.Destage.RenewReferences(h.ctx, image, held)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index, span := range h.spans {
		if span.last <= through {
			h.spans[index].generation = max(span.generation, renewed)
		}
	}
	h.generation = max(h.generation, renewed)
	h.updateNeeded.notify()
	return err
}
