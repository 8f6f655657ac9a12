package blockstore

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// engine is the open state of a Store, from one recovery to the next failure. Each part uses only those above it.
//
// Lock order: reserveKeeper.compactionLock, entryUpdater.hashLocks, checkpointer.barrier, appender.turn, blockIndex.stateMutex, packSet.mutex.
type engine struct {
	*lifecycle
	disks       *diskSet
	packs       *packSet
	space       *spaceMeter
	reserves    *reserveKeeper
	index       *blockIndex
	checkpoints *checkpointer
	appenders   *appenderSet
	updater     *entryUpdater
	reader      *copyReader
	scrubber    *scrubber
	compactor   *compactor
	eraser      *eraser
}

func newEngine(s *Store) *engine {
	l := &lifecycle{config: s.config, metrics: s.metrics, recordLoss: s.recordLoss}
	l.lifetime, l.cancel = context.WithCancelCause(s.lifetime)
	disks := &diskSet{lifecycle: l, readable: s.listDisks(), hasWriteFailure: s.hasWriteFailure}
	disks.label.Store(&fileHeader{})
	packs := &packSet{lifecycle: l, byID: map[packID]*pack{}, truncatedSizes: map[packID]uint32{}, skippedSectors: map[*pack]uint32{}}
	space := &spaceMeter{lifecycle: l, disks: disks, packs: packs}
	reserves := &reserveKeeper{lifecycle: l, disks: disks, packs: packs, space: space, compactionLock: semaphore.NewWeighted(1), resizeSignal: newSignal()}
	index := &blockIndex{lifecycle: l, disks: disks, packs: packs, space: space, checkpointSignal: newSignal()}
	checkpoints := &checkpointer{lifecycle: l, disks: disks, packs: packs, space: space, index: index, mergeSignal: newSignal()}
	appenders := &appenderSet{lifecycle: l, disks: disks, packs: packs, space: space, reserves: reserves}
	updater := &entryUpdater{
		lifecycle: l, packs: packs, index: index, checkpoints: checkpoints, appenders: appenders,
		hashLocks: hashLocks{lastHolders: map[uint64]chan struct{}{}}, discardLog: rate.Sometimes{First: 10, Interval: time.Second},
	}
	reader := &copyReader{lifecycle: l, disks: disks, packs: packs, index: index, updater: updater, unreadable: &s.unreadable}
	scrubber := &scrubber{lifecycle: l, packs: packs, index: index, checkpoints: checkpoints, updater: updater, reader: reader}
	compactor := &compactor{
		lifecycle: l, packs: packs, space: space, reserves: reserves, index: index, checkpoints: checkpoints,
		appenders: appenders, updater: updater, scrubber: scrubber, deletionSignal: newSignal(),
	}
	eraser := &eraser{lifecycle: l, packs: packs, reserves: reserves, index: index, checkpoints: checkpoints, compactor: compactor}
	return &engine{l, disks, packs, space, reserves, index, checkpoints, appenders, updater, reader, scrubber, compactor, eraser}
}

func newSignal() chan struct{} { return make(chan struct{}, 1) }

// startBackgroundTasks follows a successful recovery.
func (e *engine) startBackgroundTasks() {
	e.users.Go(func() {
		e.runOnSignal(e.index.checkpointSignal, "index checkpoint", e.checkpoints.writeCheckpointIfDue)
	})
	e.users.Go(func() { e.runOnSignal(e.checkpoints.mergeSignal, "index merge", e.checkpoints.mergeIndex) })
	e.users.Go(func() { e.runOnSignal(e.reserves.resizeSignal, "reserve allocation", e.reserves.resizeReserveFiles) })
	e.users.Go(e.compactor.runCompactions)
}

// close must be called after lifetime has ended.
func (e *engine) close() (err error) {
	e.users.Wait()
	for _, a := range e.appenders.appenders {
		a.sealPack()
	}
	if e.index.table != nil {
		if cause := context.Cause(e.lifetime); e.checkpoints.isReplayed && (errors.Is(cause, ErrClosed) || errors.As(cause, new(*diskChange))) {
			if err = e.checkpoints.writeFinalCheckpoint(); err == nil {
				_ = e.disks.raiseLabels(fileHeader{checkpointNumber: e.checkpoints.number}) // They only reveal an older index.
			}
		}
		e.index.table.Close()
	}
	for _, p := range e.packs.byID {
		err = errors.Join(err, p.closeFile())
	}
	return err
}
