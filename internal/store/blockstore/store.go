// Package blockstore stores one node's copies of blocks in append-only pack
// files on one or more disks, and finds them through a hash index.
//
// The packs are the index's write-ahead log: a put appends records, syncs once,
// and then updates the index in memory. Open replays what follows the last
// checkpoint, or every pack when the index is missing or corrupt.
//
// Invariants:
//   - A block or a raised stamp is visible only after its record is synced.
//   - A stamp never decreases. When a stamp record may have been lost, every
//     stamp rises to the highest one that the store has ever acknowledged.
//   - A put that deduplicates has read and checked the stored copy.
//   - A put, a delete and a relocation of the same hash exclude each other.
//   - A pack is removed, or a record overwritten, only after an index without references to it is durable.
//   - A block's stamp records and replacements follow its record in the order of replay.
//   - A pack is never appended to again after a failed write or sync.
//   - An I/O error is neither corruption nor absence, and removes no file, until it has lasted
//     for a timeout. Other errors, such as EMFILE, never are.
//
// Deletes are not logged. A crash or a rebuild may bring deleted blocks back,
// and the next sweep deletes them again.
package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/store/hashindex"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// reopenInterval separates attempts to recover from a disk or index failure.
	reopenInterval = time.Second
	// indexErrorTimeout is how long the index must give I/O errors before it is rebuilt. The store is unavailable meanwhile.
	indexErrorTimeout = 10 * time.Second
)

var errIndexFault = errors.New("I/O error in the hash index")

// Store is safe for concurrent use. It replaces its engine after a disk or
// index failure, so recovery at run time is the same code as recovery at start.
type Store struct {
	config Config
	// disks changes only between two engines.
	disks atomic.Pointer[[]*disk]
	// diskChangeLock is held by AddDisk and RemoveDisk.
	diskChangeLock sync.Mutex
	metrics        *metrics
	// putBlockCount omits the copies of repair.
	putBlockCount atomic.Uint64

	lifetime   context.Context
	stop       context.CancelCauseFunc
	stopped    chan struct{}
	closeError error // written before stopped is closed

	unreadable unreadableCopies
	serial     serialState
	// Only startEngine uses these fields.
	skippedDataDeadline time.Time
	readableDiskCount   int

	hasWriteFailure chan struct{}
	probes          sync.WaitGroup
	stalls          fileio.StallDetector

	mutex   sync.RWMutex
	engine  *engine // nil while failure is set
	failure error
	// recovery is that of the newest engine.
	recovery Recovery
	// isUnwritable is set while no disk accepts writes. Reads continue.
	isUnwritable        bool
	availabilityChanged chan struct{}
}

// Open opens or creates a store. It succeeds if at least one disk is usable.
func Open(config Config) (*Store, error) {
	if len(config.Directories) == 0 {
		return nil, errors.New("open block store: Config.Directories is empty")
	}
	if config.PackBytes > maxPackBytes {
		return nil, fmt.Errorf("open block store: Config.PackBytes %d exceeds %d", config.PackBytes, maxPackBytes)
	}
	config.CheckpointChangeCount = cmp.Or(config.CheckpointChangeCount, defaultCheckpointChangeCount)
	if config.FS == nil {
		config.FS = vfs.Default
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.GetClusterVersion == nil {
		config.GetClusterVersion = func() version.Cluster { return version.MaxCluster }
	}
	if config.CountMissingDisks == nil {
		config.CountMissingDisks = func() int { return 0 }
	}
	if config.OnLoss == nil {
		config.OnLoss = func(HashRange) {}
	}
	s := &Store{config: config, stopped: make(chan struct{}), availabilityChanged: make(chan struct{}), failure: ErrUnavailable}
	s.stalls.OnChange = s.handleStallChange
	s.hasWriteFailure = make(chan struct{}, 1)
	s.unreadable.failureTimes = map[block.Hash]time.Time{}
	var disks []*disk
	for _, directory := range config.Directories {
		disks = append(disks, s.newDisk(directory))
	}
	s.disks.Store(&disks)
	s.metrics = newMetrics(config.Registerer, config.CountMissingDisks, s.GetUsage)
	s.lifetime, s.stop = context.WithCancelCause(context.Background())
	opened, err := s.startEngine(nil)
	if err != nil {
		s.stop(ErrClosed)
		return nil, errors.Join(fmt.Errorf("open block store: %w", err), s.unlockDisks())
	}
	s.probes.Go(s.probeWrites)
	for _, d := range s.listDisks() {
		s.probes.Go(func() { s.monitorDisk(d) })
	}
	go s.superviseEngine(opened)
	return s, nil
}

func (s *Store) newDisk(directory string) *disk {
	return &disk{fs: s.config.FS, directory: directory, stalls: &s.stalls, probeLock: make(chan struct{}, 1), labelLock: make(chan struct{}, 1), requestScrub: s.requestScrub}
}

func (s *Store) listDisks() []*disk { return *s.disks.Load() }

// Close waits for running calls, checkpoints the index and closes all files.
func (s *Store) Close() error {
	s.stop(ErrClosed)
	<-s.stopped
	return s.closeError
}

// acquireEngine returns the engine, which stays open until its release method is called.
func (s *Store) acquireEngine() (*engine, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.engine == nil {
		return nil, s.failure
	}
	s.engine.users.Add(1)
	return s.engine, nil
}

func (s *Store) setEngine(e *engine, failure error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.engine, s.failure = e, failure; e != nil {
		s.recovery = Recovery{Number: s.recovery.Number + 1, MinimumStamp: e.index.minimumStamp}
	}
	s.signalAvailabilityChange()
}

// Recovery describes one opening of a store's files, at its start, after a failure or for a change of its disks.
type Recovery struct {
	// Number counts from 1 in each process.
	Number uint64
	// MinimumStamp is the value to which this or an earlier recovery has raised all stamps.
	MinimumStamp id.Generation
}

// GetRecovery returns the last successful recovery.
func (s *Store) GetRecovery() Recovery {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.recovery
}

// signalAvailabilityChange requires s.mutex.
func (s *Store) signalAvailabilityChange() {
	close(s.availabilityChanged)
	s.availabilityChanged = make(chan struct{})
}

// GetAvailability reports whether the store accepts reads and writes. changed is closed when that may have changed.
func (s *Store) GetAvailability() (isAvailable bool, changed <-chan struct{}) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.engine != nil && !s.isUnwritable && s.stalls.GetError() == nil, s.availabilityChanged
}

// startEngine recovers from cause, which has stopped the previous engine, if there was one.
func (s *Store) startEngine(cause error) (*engine, error) {
	discardIndex := errors.Is(cause, hashindex.ErrCorrupt)
	var indexFaultTime time.Time
	for {
		e := newEngine(s)
		// A deleted or truncated pack can be newer than the checkpoint.
		e.checkpoints.recoveredWithLoss = errors.Is(cause, fs.ErrNotExist) || errors.Is(cause, fileio.ErrFileLost)
		err := (&recovery{e, &s.serial}).recoverState(discardIndex)
		if err == nil && !discardIndex && errors.Is(cause, errIndexFault) {
			err = e.index.verifyIndex()
		}
		if err == nil {
			hadSkippedData := !s.skippedDataDeadline.IsZero()
			e.packs.skippedDataDeadline = s.findSkippedDataDeadline(e)
			e.users.Go(func() { s.rereadSkippedData(e) })
			e.startBackgroundTasks()
			if hadSkippedData { // Comparisons and handoffs have missed the blocks that may have returned.
				s.recordLoss()
			}
			s.setEngine(e, nil)
			if e.checkpoints.recoveredWithLoss || hadSkippedData {
				s.config.OnLoss(AllHashes)
			}
			return e, nil
		}
		e.fail(err)
		_ = e.close() // err is the cause of any error in close.
		isIndexFault := errors.Is(err, errIndexFault) && !discardIndex
		if isIndexFault && indexFaultTime.IsZero() {
			indexFaultTime = time.Now()
		}
		switch {
		case isIndexFault && time.Since(indexFaultTime) < indexErrorTimeout:
			if err := retry.Sleep(s.lifetime, reopenInterval); err != nil {
				return nil, err
			}
		case isIndexFault, errors.Is(err, hashindex.ErrCorrupt) && !discardIndex:
			s.config.Logger.Error("rebuilding the hash index from the packs", "error", err)
			discardIndex = true
		case errors.Is(err, errDiskUnreadable): // The next attempt has one disk fewer.
		default:
			return nil, err
		}
	}
}

// superviseEngine replaces each failed engine until the store is closed.
func (s *Store) superviseEngine(e *engine) {
	defer close(s.stopped)
	for e != nil {
		<-e.lifetime.Done()
		cause := context.Cause(e.lifetime)
		s.setEngine(nil, cause)
		err := e.close()
		if errors.Is(cause, ErrClosed) {
			s.closeError = err
			break
		}
		if change, isPlanned := errors.AsType[*diskChange](cause); isPlanned { // It needs no final checkpoint, which fails on a full disk.
			change.result <- change.apply()
		} else {
			s.config.Logger.Error("reopening the block store", "error", cause, "close_error", err)
			s.metrics.recoveries.Inc()
		}
		e = s.restartEngine(cause)
	}
	s.setEngine(nil, ErrClosed)
	s.probes.Wait()
	s.clearOpenMarker()
	s.closeError = errors.Join(s.closeError, s.unlockDisks())
}

// restartEngine retries startEngine. It returns nil when the store is closed.
func (s *Store) restartEngine(cause error) *engine {
	for {
		e, err := s.startEngine(cause)
		if err == nil {
			return e
		}
		s.setEngine(nil, fmt.Errorf("%w: %w", ErrUnavailable, err))
		if retry.Sleep(s.lifetime, reopenInterval) != nil {
			return nil
		}
		for _, d := range s.listDisks() {
			d.setReadFailure(nil)
		}
	}
}

func (s *Store) unlockDisks() (err error) {
	for _, d := range s.listDisks() {
		if d.lock != nil {
			err = errors.Join(err, d.lock.Close())
		}
	}
	return err
}
