package datapath

import (
	"bytes"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/defect"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/volume/record"
)

// No root names the blocks of a direct write until it is published, so a GC hold in the volume
// record protects them. models/gc.pml checks these rules:
//   - A reference is logged only under the hold that was confirmed when its put began.
//   - The hold advances to the lowest stamp of the unpublished references, and ends after the last.
//   - Another node ends the hold only while the log is closed. The writer then opens no segment
//     until it has a new hold, and has put the blocks of its unacknowledged references again.

var errHoldLost = errors.New("the GC hold of unacknowledged direct writes has ended")

// holdState is what a writer knows about the GC hold of its volume.
type holdState struct {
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

func (h *holdState) addReferences(generation id.Generation, last id.Sequence) {
	if count := len(h.spans); count == 0 || h.spans[count-1].generation != generation {
		h.spans = append(h.spans, generationSpan{generation: generation})
	}
	h.spans[len(h.spans)-1].last, h.neededThrough = last, last
}

// inheritHold takes over the hold that covers the log of earlier epochs. It requires w.mutex.
func (w *Writer) inheritHold(hold *catalog.GCHold) {
	if hold != nil {
		w.hold = holdState{mayBeRecorded: true, recorded: hold.Generation, generation: hold.Generation}
		w.hold.addReferences(hold.Generation, w.sequenced)
		w.holdChanged.notify()
	}
}

// checkHold runs in the transaction that opens a log segment.
func (w *Writer) checkHold(volume catalog.Volume) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if (volume.GCHold == nil || volume.GCHold.ID != w.hold.candidate) && !defect.IsEnabled(defect.ReopenWithoutHold) {
		w.hold.candidate, w.hold.confirmed = 0, 0
	}
	if w.hold.confirmed == 0 && slices.ContainsFunc(w.pending, func(pending request) bool { return pending.group != nil }) {
		w.holdChanged.notify()
		return errHoldLost
	}
	return nil
}

// runHoldUpdater is independent of runPublisher, which may wait for a log that waits for a hold.
func (w *Writer) runHoldUpdater() {
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-w.holdChanged:
			w.retryUntilStopped("update GC hold", w.updateHold)
		}
	}
}

// updateHold acquires, advances or releases the hold, as the unpublished writes require.
func (w *Writer) updateHold() error {
	w.holdMutex.Lock()
	defer w.holdMutex.Unlock()
	w.mutex.Lock()
	isNeeded := w.hold.neededThrough > w.published || len(w.direct.groups) > 0
	if !isNeeded {
		w.hold.candidate, w.hold.confirmed = 0, 0
	}
	required := w.computeRequiredGeneration()
	state := w.hold
	w.mutex.Unlock()
	switch {
	case isNeeded && state.confirmed == 0:
		return w.acquireHold()
	case !state.mayBeRecorded, isNeeded && required <= state.recorded:
		return nil
	}
	return w.recordHold(func(current *catalog.GCHold) *catalog.GCHold {
		if current == nil || !isNeeded {
			return nil
		}
		return &catalog.GCHold{ID: current.ID, Generation: max(current.Generation, required)}
	})
}

// computeRequiredGeneration returns a lower bound of the stamps of all unpublished and future
// references. It requires w.mutex.
func (w *Writer) computeRequiredGeneration() id.Generation {
	w.hold.spans = slices.DeleteFunc(w.hold.spans, func(span generationSpan) bool { return span.last <= w.published })
	required := w.hold.generation
	for _, span := range w.hold.spans {
		required = min(required, span.generation)
	}
	for _, group := range w.direct.groups {
		required = min(required, group.generation)
	}
	return required
}

func (w *Writer) acquireHold() error {
	generation, err := w.config.Destage.RefreshGeneration(w.ctx)
	if err != nil {
		return err
	}
	holdID := id.NewRandom[id.GCHold]()
	w.mutex.Lock()
	w.hold.candidate, w.hold.mayBeRecorded, w.hold.generation = holdID, true, max(w.hold.generation, generation)
	w.mutex.Unlock()
	err = w.recordHold(func(current *catalog.GCHold) *catalog.GCHold {
		if current != nil {
			return &catalog.GCHold{ID: holdID, Generation: min(current.Generation, generation)}
		}
		return &catalog.GCHold{ID: holdID, Generation: generation}
	}, catalog.RequireFloorAtMost(generation))
	if err != nil {
		return err
	}
	if err := w.putPendingReferences(); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.hold.confirmed = w.hold.candidate
	w.holdChanged.notify()
	return nil
}

func (w *Writer) recordHold(replace func(current *catalog.GCHold) *catalog.GCHold, options ...catalog.Option) error {
	volume, err := w.config.Catalog.UpdateVolume(w.ctx, w.log.GetVolume(), func(volume *catalog.Volume) error {
		volume.GCHold = replace(volume.GCHold)
		return w.checkEpoch(*volume)
	}, options...)
	if err != nil {
		w.stopIfFenced(err)
		return err
	}
	w.log.NotePublished(volume)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.hold.mayBeRecorded = volume.GCHold != nil; w.hold.mayBeRecorded {
		w.hold.recorded = volume.GCHold.Generation
	}
	return nil
}

// putPendingReferences puts the blocks of the unacknowledged references, which may have been collected.
func (w *Writer) putPendingReferences() (err error) {
	var payloads [][]byte
	w.mutex.Lock()
	for _, pending := range w.pending {
		for _, payload := range pending.dataPayloads {
			payloads = append(payloads, bytes.Clone(payload)) // An acknowledgement recycles the original.
		}
	}
	w.mutex.Unlock()
	var blocks []block.Block
	for _, payload := range payloads {
		if _, blocks, err = record.EncodeReferences(payload, blocks); err != nil {
			return err
		}
	}
	_, err = w.config.Destage.PutLogged(w.ctx, blocks)
	return err
}

// renewReferences lets the hold advance without a publish, so that GC can make room for one.
func (w *Writer) renewReferences() error {
	w.mutex.Lock()
	if !w.hold.mayBeRecorded {
		w.mutex.Unlock()
		return nil
	}
	image, through, held := w.image.Extend(w.active), w.acknowledged, w.computeRequiredGeneration()
	w.mutex.Unlock()
	renewed, err := w.config.Destage.RenewReferences(w.withViewCheck(w.ctx, image.View), image.Batches, held)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, span := range w.hold.spans {
		if span.last <= through {
			w.hold.spans[index].generation = max(span.generation, renewed)
		}
	}
	w.hold.generation = max(w.hold.generation, renewed)
	w.holdChanged.notify()
	return err
}
