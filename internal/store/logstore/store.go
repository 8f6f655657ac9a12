// Package logstore keeps one node's copies of write log segments on disk.
//
// The batches of all volumes are group-committed into pre-written files, so a
// commit is one overwrite and one sync. Memory holds only their locations and summaries.
//
// Invariants:
//   - A batch is acknowledged, listed and readable only after it is synced to a file that still has its name and size,
//     and the counts file includes it.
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
	"sync"
	"time"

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
}

// Store is the log storage of one node. It is safe for concurrent use.
type Store struct {
	config        Config
	metrics       *metrics
	directoryLock io.Closer
	workers       sync.WaitGroup
	closing       chan struct{}
	wakeAllocator chan struct{}
	wakeRelocator chan struct{}
	counts        countsFile
	// expectedCounts are the counts that earlier processes stored.
	expectedCounts entryCounts
	// A change of history needs both historyMutex and mutex.
	history bootHistory
	// suspended is the stored suspension. After Open, it belongs to runUnreadableFileLoader.
	suspended suspension
	// historyMutex orders the writes of the history file and guards isHistoryErased. It precedes mutex.
	historyMutex    sync.Mutex
	isHistoryErased bool
	// manifestMutex orders the writes of the manifest. It precedes mutex.
	manifestMutex sync.Mutex
	// firstMediaErrorTime belongs to Open.
	firstMediaErrorTime time.Time
	// minFileBytes is Config.PreallocatedBytes after its limit.
	minFileBytes int64
	// lastFileNumber belongs to the allocator goroutine.
	lastFileNumber uint64
	eraseLock      *semaphore.Weighted
	padding        paddingSelector
	stalls         fileio.StallDetector
	// maintenance paces erasures and scrubs.
	maintenance *scheduling.Flow

	mutex     sync.Mutex
	isClosed  bool
	segments  map[id.Segment]*segment
	liveBytes int64

	queue        []*group
	idleGroups   []*group
	isCommitting bool
	// commitError is the result of the last commit, and probeError that of the last probeCommits.
	commitError, probeError error
	// lastSmallTime is the arrival of the last small append.
	lastSmallTime time.Time
	groupQueued   sync.Cond

	// files has the files in all states.
	files        []*logFile
	activeFile   *logFile
	spareFiles   []*logFile
	retiredFiles []*logFile
	// Only runUnreadableFileLoader changes unreadableFiles after Open.
	unreadableFiles []*unreadableFile
	// recycledFile is on its way from the retired files to the spare ones.
	recycledFile *logFile
	// erasedFile is the file that EraseDiscarded waits for. It is retired after its next commit, and not recycled.
	erasedFile    *logFile
	fileBytes     int64
	targetBytes   int64
	allocationErr error
	fileAllocated sync.Cond
}

// Open loads the store in config.Directory, or creates it. All segments that it finds are sealed.
func Open(config Config) (*Store, error) {
	if config.Directory == "" || config.Boot == 0 {
		return nil, errors.New("logstore: Config.Directory and Config.Boot are required")
	}
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.MaxLiveBytes = cmp.Or(config.MaxLiveBytes, defaultMaxLiveBytes)
	config.MaxFileSize = cmp.Or(config.MaxFileSize, defaultMaxFileSize)

	s := &Store{
		config:        config,
		targetBytes:   math.MaxInt64,
		closing:       make(chan struct{}),
		wakeAllocator: make(chan struct{}, 1),
		wakeRelocator: make(chan struct{}, 1),
		counts:        countsFile{lock: semaphore.NewWeighted(1), sectorSize: pageSize},
		eraseLock:     semaphore.NewWeighted(1),
		maintenance:   config.Scheduler.NewFlow(scheduling.ClassMaintenance),
		segments:      make(map[id.Segment]*segment),
	}
	s.groupQueued.L = &s.mutex
	s.fileAllocated.L = &s.mutex
	if err := s.loadDirectory(); err != nil {
		return nil, errors.Join(fmt.Errorf("open log store %s: %w", config.Directory, err), s.closeFiles())
	}
	s.minFileBytes = s.limitPreallocation()
	s.metrics = newMetrics(config.Registerer, s)
	for range committerCount {
		s.workers.Go(s.runCommitter)
	}
	s.workers.Go(s.runAllocator)
	s.workers.Go(s.runRelocator)
	s.workers.Go(s.runDiskMonitor)
	s.workers.Go(s.runFileReplacer)
	s.workers.Go(s.runUnreadableFileLoader)
	return s, nil
}

// Close completes or fails the queued appends and closes the files.
func (s *Store) Close() error {
	s.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.mutex.Unlock()
	if wasClosed {
		return nil
	}
	close(s.closing)
	s.groupQueued.Broadcast()
	s.fileAllocated.Broadcast()
	s.workers.Wait()
	return s.closeFiles()
}

func (s *Store) closeFiles() error {
	var err error
	for _, files := range [][]*logFile{s.spareFiles, s.retiredFiles} {
		for _, file := range files {
			err = errors.Join(err, file.handle.Close())
		}
	}
	for _, file := range s.unreadableFiles {
		if file.loaded != nil {
			err = errors.Join(err, file.loaded.handle.Close())
		}
	}
	if s.activeFile != nil {
		err = errors.Join(err, s.activeFile.handle.Close())
	}
	if s.counts.handle != nil {
		err = errors.Join(err, s.counts.handle.Close())
	}
	if s.directoryLock != nil {
		err = errors.Join(err, s.directoryLock.Close())
	}
	return err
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
	return Usage{LiveBytes: s.liveBytes, FileBytes: s.fileBytes, SegmentCount: len(s.segments)}
}
