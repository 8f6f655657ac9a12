// Package logstore keeps one node's copies of write log segments on disk.
//
// The batches of all volumes are group-committed into pre-written files, so a
// commit is one overwrite and one sync. Every sector validates itself, and a superblock lists the files.
// Memory holds only their locations and summaries.
//
// Invariants:
//   - A batch is acknowledged, listed and readable only after it and all earlier groups of its file are synced.
//   - A start tells damage to acknowledged records from a torn commit, and a deleted or truncated file from an unused one.
//   - An I/O error changes nothing on disk.
//   - Only a segment that this process opened, and has not sealed or dropped,
//     accepts appends. Seals therefore need not be stored.
//   - Seal returns after all accepted appends have been synced or have failed.
//   - Corruption is reported as loss, never as absence.
package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// Errors that members return to writers.
var (
	ErrSealed  = transport.NewError(0x0101, "log segment is sealed")
	ErrFull    = transport.NewError(0x0102, "log store is full")
	ErrBusy    = transport.NewError(0x0103, "log commit queue is full")
	ErrCorrupt = transport.NewError(0x0104, "log entry is corrupt")
	ErrClosed  = transport.NewError(0x0105, "log store is closed")
	// ErrUnreadable reports an I/O error in a file whose first one is at least mediaErrorTimeout old.
	ErrUnreadable = transport.NewError(0x0106, "log entry stays unreadable")
)

// ErrUnknownFormat reports a file whose format version this release cannot read.
var ErrUnknownFormat = errors.New("unknown log format version")

const (
	// MinFileSize is the size of the first files of a store, in bytes.
	MinFileSize = 1 << 20
	// fileSizeLimit keeps page numbers within the 16 bits of a sector's trailer.
	fileSizeLimit = 128 << 20

	defaultMaxLiveBytes = 24 << 30
	defaultMaxFileSize  = 8 << 20
)

// Config configures a Store. Directory and Boot are required.
type Config struct {
	// FS defaults to vfs.Default.
	FS        vfs.FS
	Directory string
	// Boot identifies this process.
	Boot id.Boot
	// MaxLiveBytes bounds the unpublished batches of all volumes. The default is 24 GiB.
	MaxLiveBytes int64
	// MaxFileSize is the size that new files grow to, from MinFileSize. The default is 8 MiB.
	MaxFileSize int64
	// PreallocatedBytes is the size of the files that the store creates in the background at its start,
	// and keeps, because creating them under load delays commits. It is limited to 1% of the free space.
	PreallocatedBytes uint64
	// ReserveSpace, if set, must succeed before the files grow from fileBytes by addedBytes.
	ReserveSpace func(fileBytes, addedBytes int64) error
	// Summarize, if set, returns what the store keeps of each batch in memory, for ReadSummaries.
	Summarize func(Batch) string
	// BufferedIO writes through the page cache instead of with O_DIRECT. Only tests and benchmarks
	// set it, because it costs more CPU and evicts other programs' pages. See journal/log-files.md.
	BufferedIO bool
	// Scheduler, if set, receives the commit latencies.
	Scheduler  *scheduling.Scheduler
	Logger     *slog.Logger
	Registerer prometheus.Registerer

	// allocateSpace defaults to fileio.AllocateSpace.
	allocateSpace func(file vfs.File, size int64) error
}

// Store is the log storage of one node. It is safe for concurrent use.
type Store struct {
	*shared
	directoryLock io.Closer
	index         *index
	table         *fileTable
	committer     *committer
	reader        *reader
	maintainer    *maintainer
	monitor       *monitor
}

// Open loads the store in config.Directory, converts one of format version 1, or creates it. All segments that it finds are sealed.
// If I/O errors hide the superblock, all requests and GetFailure fail until a later attempt has read it.
func Open(config Config) (*Store, error) {
	if config.Directory == "" || config.Boot == 0 {
		return nil, errors.New("logstore: Config.Directory and Config.Boot are required")
	}
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.MaxLiveBytes = cmp.Or(config.MaxLiveBytes, defaultMaxLiveBytes)
	config.MaxFileSize = min(cmp.Or(config.MaxFileSize, defaultMaxFileSize), fileSizeLimit)
	if config.allocateSpace == nil {
		config.allocateSpace = fileio.AllocateSpace
	}

	s := &Store{shared: newShared(config)}
	s.index = &index{shared: s.shared, segments: make(map[id.Segment]*segment)}
	s.table = &fileTable{
		shared: s.shared, index: s.index, targetBytes: math.MaxInt64,
		copiesLock: semaphore.NewWeighted(1),
	}
	s.committer = newCommitter(s.table)
	s.reader = &reader{s.table}
	s.maintainer = newMaintainer(s.reader, s.committer)
	s.monitor = &monitor{committer: s.committer}
	files := &loader{fileTable: s.table}
	err := s.directory.createDirectory()
	if err == nil {
		s.directoryLock, err = config.FS.Lock(s.directory.getPath("LOCK"))
	}
	if err == nil {
		if s.loadErr = files.loadDirectory(); s.loadErr != nil && !fileio.IsMediaError(s.loadErr) {
			err = errors.Join(s.loadErr, s.directoryLock.Close())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open log store: %w", err)
	}
	s.metrics = newMetrics(config.Registerer, s)
	s.workers.Go(func() {
		if files.waitUntilLoaded() {
			s.workers.Go((&allocator{fileTable: s.table, committer: s.committer, lastFileNumber: files.lastFileNumber}).run)
			s.workers.Go(s.maintainer.runRelocator)
			s.workers.Go(s.maintainer.runFileReplacer)
			s.workers.Go(s.monitor.run)
			files.reloadUndecidedFiles()
		}
	})
	return s, nil
}

// Close completes or fails the queued appends and closes the files.
func (s *Store) Close() error {
	s.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.committer.wakeLanesLocked()
	s.mutex.Unlock()
	if wasClosed {
		return nil
	}
	close(s.closing)
	s.workers.Wait()
	return errors.Join(s.table.close(), s.directoryLock.Close())
}

// Usage is the space that a store takes.
type Usage struct {
	// LiveBytes is the size of the batches that are not yet trimmed.
	LiveBytes int64
	// FileBytes is the size of all files, spare ones included.
	FileBytes    int64
	SegmentCount int
}

// GetUsage returns the current usage.
func (s *Store) GetUsage() Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Usage{LiveBytes: s.index.liveBytes, FileBytes: s.table.fileBytes, SegmentCount: len(s.index.segments)}
}
