package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/store/hashindex"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// engine is the open state of a Store, from one recovery to the next failure.
//
// Lock order: compactionLock, hashLocks, checkpointBarrier, appender.turn, stateMutex, packsMutex.
type engine struct {
	config  Config
	metrics *metrics
	// hasWriteFailure wakes Store.probeWrites.
	hasWriteFailure chan struct{}
	// disks are the readable disks.
	disks     []*disk
	index     *hashindex.Index
	indexDisk *disk
	limits    spaceLimits
	// truncatedSizes has the size of each pack that recovery found shorter than
	// the index expects, or missing. It is constant after recovery.
	truncatedSizes map[packID]uint32
	// skippedSectors has the first offset of each pack that recovery could not read. Until skippedDataDeadline,
	// such sectors and the excluded disks may have blocks that the index lacks. Both are constant after recovery.
	skippedSectors      map[*pack]uint32
	skippedDataDeadline time.Time
	unreadable          *unreadableCopies
	serial              *serialState
	recordLoss          func()
	// isReplayed is set when the index has all records and minimumStamp is final.
	isReplayed, recoveredWithLoss bool
	recoveryLossOnce              sync.Once

	// lifetime ends with ErrClosed, or with a cause that matches ErrUnavailable.
	lifetime context.Context
	cancel   context.CancelCauseFunc
	users    sync.WaitGroup

	compactionLock *semaphore.Weighted
	hashLocks      hashLocks
	// checkpointBarrier is held shared from the append of records until the index has them.
	checkpointBarrier notify.RWMutex
	appenders         *appenderSet

	// stateMutex makes an index update atomic with the pack states and summaries derived from it.
	stateMutex       sync.Mutex
	summaries        summaryTable
	checkpointNumber uint64

	packsMutex sync.RWMutex
	packs      map[packID]*pack

	// labelMutex serializes the writers of label, the content of the disk labels.
	labelMutex sync.Mutex
	label      atomic.Pointer[fileHeader]
	// minimumStamp is constant after recovery.
	minimumStamp id.Generation

	packBytes, indexBytes atomic.Int64
	// replayBytes is the size of the records since the last checkpoint.
	replayBytes atomic.Uint64
	// discardLog limits the log lines of a failing disk. The metrics count every copy.
	discardLog rate.Sometimes

	checkpointSignal, mergeSignal, reserveSignal, deletionSignal chan struct{}
}

func newEngine(s *Store) *engine {
	e := &engine{
		config:           s.config,
		metrics:          s.metrics,
		hasWriteFailure:  s.hasWriteFailure,
		disks:            s.disks,
		discardLog:       rate.Sometimes{First: 10, Interval: time.Second},
		truncatedSizes:   map[packID]uint32{},
		skippedSectors:   map[*pack]uint32{},
		unreadable:       &s.unreadable,
		serial:           &s.serial,
		recordLoss:       s.recordLoss,
		compactionLock:   semaphore.NewWeighted(1),
		hashLocks:        hashLocks{lastHolders: map[uint64]chan struct{}{}},
		packs:            map[packID]*pack{},
		checkpointSignal: make(chan struct{}, 1),
		mergeSignal:      make(chan struct{}, 1),
		reserveSignal:    make(chan struct{}, 1),
		deletionSignal:   make(chan struct{}, 1),
	}
	e.label.Store(&fileHeader{})
	e.lifetime, e.cancel = context.WithCancelCause(s.lifetime)
	return e
}

func (e *engine) release() { e.users.Done() }

// fail stops the engine, which the Store then replaces.
func (e *engine) fail(cause error) { e.cancel(fmt.Errorf("%w: %w", ErrUnavailable, cause)) }

// failIndex stops the engine after an index error, and selects the recovery.
func (e *engine) failIndex(err error) {
	if e.lifetime.Err() != nil {
		return
	}
	if _, probeError := e.indexDisk.readLabel(); probeError != nil && isDiskFault(probeError) {
		err = e.indexDisk.markUnreadable(probeError)
	} else if fileio.IsMediaError(err) {
		err = fmt.Errorf("%w: %w", errIndexFault, err)
	}
	e.fail(err)
}

// checkIndexError converts the result of an index call to an error of this package.
func (e *engine) checkIndexError(err error) error {
	switch {
	case err == nil:
		return nil
	case isOutOfSpace(err):
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	e.failIndex(err)
	return context.Cause(e.lifetime)
}

// bindContext returns a context that ends with ctx or with the engine.
func (e *engine) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	bound, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(e.lifetime, func() { cancel(context.Cause(e.lifetime)) })
	return bound, func() { stop(); cancel(nil) }
}

// close must be called after lifetime has ended.
func (e *engine) close() (err error) {
	e.users.Wait()
	if e.appenders != nil {
		for _, a := range e.appenders.appenders {
			a.sealPack()
		}
	}
	if e.index != nil {
		if e.isReplayed && errors.Is(context.Cause(e.lifetime), ErrClosed) {
			if err = e.writeFinalCheckpoint(); err == nil {
				_ = e.raiseLabels(fileHeader{checkpointNumber: e.checkpointNumber}) // They only reveal an older index.
			}
		}
		e.index.Close()
	}
	for _, p := range e.packs {
		err = errors.Join(err, p.closeFile())
	}
	return err
}

func (e *engine) getPack(identifier packID) *pack {
	e.packsMutex.RLock()
	defer e.packsMutex.RUnlock()
	return e.packs[identifier]
}

func (e *engine) addPack(p *pack) {
	if p.disk != nil {
		p.reader = fileio.NewAsyncReader(p.disk.fs, p.getPath(), p.file)
	}
	e.packsMutex.Lock()
	defer e.packsMutex.Unlock()
	e.packs[p.id] = p
	e.packBytes.Add(int64(p.size.Load()))
}

// listPacks returns the packs in order of creation.
func (e *engine) listPacks() []*pack {
	e.packsMutex.RLock()
	defer e.packsMutex.RUnlock()
	return slices.SortedFunc(maps.Values(e.packs), func(a, b *pack) int { return cmp.Compare(a.id, b.id) })
}

// isPresent reports whether entry exists and lies inside its pack.
func (e *engine) isPresent(entry *indexEntry) bool {
	size, isTruncated := e.truncatedSizes[entry.location.pack]
	return entry.exists() && (!isTruncated || entry.getRecordEnd() <= size)
}

// applyChanges updates the index together with the counters of the affected
// packs, so the counters are exact after a crash too. The caller holds the hash locks.
func (e *engine) applyChanges(changes []indexChange) {
	encoded := make([]hashindex.Change, len(changes))
	e.stateMutex.Lock()
	defer e.stateMutex.Unlock()
	e.packsMutex.RLock()
	defer e.packsMutex.RUnlock()
	for i := range changes {
		before, after := &changes[i].before, &changes[i].after
		if before.exists() {
			e.packs[before.location.pack].state.live.subtractEntry(before.Entry)
		}
		if e.isPresent(before) {
			e.summaries.subtractEntry(before.Entry)
		}
		if after.exists() {
			state := &e.packs[after.location.pack].state
			state.live.AddEntry(after.Entry)
			state.referencedSize = max(state.referencedSize, after.getRecordEnd())
		}
		if e.isPresent(after) {
			e.summaries.addEntry(after.Entry)
		}
		encoded[i] = changes[i].encode()
	}
	if e.index.Apply(encoded); e.isCheckpointDue() {
		notify.Send(e.checkpointSignal)
	}
}

// commitChanges makes records[i] durable and then applies changes[i], pointing
// it at the record if that has a payload. The caller holds the hash locks.
func (e *engine) commitChanges(records []record, changes []indexChange, access reserveAccess) error {
	if len(records) == 0 {
		return nil
	}
	e.checkpointBarrier.RLock()
	defer e.checkpointBarrier.RUnlock()
	request := &appendRequest{records: records, access: access, done: make(chan struct{})}
	for i := range records {
		request.size += uint64(records[i].getSize())
		request.minimumPack = max(request.minimumPack, changes[i].before.location.pack)
	}
	locations, err := e.appenders.appendRecords(request)
	if err != nil {
		return err
	}
	for i := range records {
		if len(records[i].payload) > 0 {
			changes[i].after.location = locations[i]
		}
	}
	e.replayBytes.Add(request.size)
	e.applyChanges(changes)
	return nil
}
