// Package hashindex maps block hashes to the locations of their copies. It is a
// size-tiered log-structured merge tree for uniform keys and fixed-size values.
//
// Each 4 KiB page of entries has a fence and a filter in memory, 1.81 bytes per
// entry together. A lookup therefore reads one page if the hash exists and none
// if it does not, apart from 0.031% false positives per run.
//
// The index has no log and no goroutine. Its owner calls Freeze and Flush to make
// it durable, and Merge to bound the number of runs.
//
// Invariants:
//   - After a crash, the entries and the metadata are those of one call of Freeze,
//     no older than the one before the last successful Flush.
//   - A segment is removed only after a manifest without it is durable.
//   - A tombstone is dropped only when no older run exists.
//   - Every byte read from a file is verified, so damage is ErrCorrupt and never a wrong answer.
package hashindex

import (
	"cmp"
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	defaultSegmentEntryCount = 8192 * entriesPerPage
	maxConcurrentOpens       = 8
)

var (
	// ErrCorrupt reports a damaged or missing file. The index must be rebuilt.
	ErrCorrupt = errors.New("hash index is corrupt")
	// ErrUnknownVersion reports a manifest in a format that this release cannot read.
	ErrUnknownVersion = errors.New("unknown hash index format version")
)

// Range is an inclusive range of prefixes. A prefix is the top 64 bits of a hash.
type Range struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64
}

// AllPrefixes contains every hash.
var AllPrefixes = Range{Last: math.MaxUint64}

func (r Range) contains(prefix uint64) bool { return r.First <= prefix && prefix <= r.Last }

// Config configures an Index.
type Config struct {
	FS        vfs.FS
	Directory string
	// OverflowDirectories may have segments too. They need not exist.
	OverflowDirectories []string
	// SelectOverflow, if set, returns the overflow directory for the next segment, or the empty string for Directory.
	SelectOverflow func() string
	// SegmentEntryCount is the size of a segment and of a merge step. The default gives files of 33 MiB.
	SegmentEntryCount uint32
}

func (c Config) getPath(name string) string { return c.FS.PathJoin(c.Directory, name) }

// Change sets the entry of Entry.Hash, or deletes it if Entry does not exist.
type Change struct {
	Entry Entry
	// Replaces states that the hash has an entry before the change. It affects only the scheduling of merges.
	Replaces bool
}

// Statistics describes the runs of an Index.
type Statistics struct {
	RunCount int
	// FileBytes is the size of the segments, and MemoryBytes that of their fences and filters.
	FileBytes, MemoryBytes uint64
	// WrittenBytes counts the output of flushes and merges since Open.
	WrittenBytes uint64
}

// Index is safe for concurrent use, except for Close.
type Index struct {
	config       Config
	liveCount    atomic.Int64
	writtenBytes atomic.Uint64

	// Lock order: flushMutex or mergeMutex, manifestMutex, mutex, memtable.mutex.
	flushMutex, mergeMutex, manifestMutex sync.Mutex

	mutex   sync.RWMutex
	current *version
	// frozen describes the runs with the frozen memtables, and flushed the runs alone.
	frozen, flushed checkpoint
	// obsoleteNames are the replaced segments that the durable manifest may still list.
	obsoleteNames []string
}

// Open opens or creates an index. It returns the metadata of the durable state, which is nil in a new index.
func Open(config Config) (index *Index, metadata []byte, err error) {
	config.SegmentEntryCount = cmp.Or(config.SegmentEntryCount, defaultSegmentEntryCount)
	if err := fileio.CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, nil, err
	}
	state, runs, err := readManifest(config)
	if err != nil {
		return nil, nil, err
	}
	x := &Index{config: config, frozen: state, flushed: state, current: &version{memtables: []*memtable{newMemtable()}, runs: runs}}
	x.liveCount.Store(int64(state.LiveCount))
	x.current.retainSegments()
	var opens errgroup.Group
	opens.SetLimit(maxConcurrentOpens)
	for s := range listSegments(runs) {
		opens.Go(func() error { return s.open(config) })
	}
	if err = opens.Wait(); err == nil {
		err = removeUnlistedSegments(config, runs)
	}
	if err != nil {
		x.Close()
		return nil, nil, err
	}
	return x, state.Metadata, nil
}

// Close discards the changes that were not flushed. It must be the last call.
func (x *Index) Close() { x.current.release() }

// Get returns the entry of hash, or one that does not exist.
func (x *Index) Get(hash block.Hash) (Entry, error) {
	var entries [1]Entry
	v := x.acquireVersion()
	defer v.release()
	err := v.findEntries([]block.Hash{hash}, entries[:], []int{0}, (*segment).readAt)
	return entries[0], err
}

// GetMany is Get for each of hashes. Its page reads overlap.
func (x *Index) GetMany(hashes []block.Hash) (entries []Entry, err error) {
	finished := make(chan struct{})
	x.StartGetMany(hashes, func(found []Entry, lookupErr error) {
		entries, err = found, lookupErr
		close(finished)
	})
	<-finished
	return entries, err
}

func (v *version) findAllEntries(hashes []block.Hash, read readFunc) ([]Entry, error) {
	entries, pending := make([]Entry, len(hashes)), make([]int, len(hashes))
	for i := range pending {
		pending[i] = i
	}
	return entries, v.findEntries(hashes, entries, pending, read)
}

func (v *version) findEntries(hashes []block.Hash, entries []Entry, pending []int, read readFunc) (err error) {
	for _, m := range v.memtables {
		pending = m.findEntries(hashes, entries, pending)
	}
	probes := make([]probe, 0, len(pending))
	for i := 0; i < len(v.runs) && len(pending) > 0; i++ {
		if pending, err = v.runs[i].findEntries(hashes, entries, pending, probes, read); err != nil {
			return err
		}
	}
	return nil
}

// Apply makes changes visible atomically, in order. It does no I/O: the caller bounds CountUnflushed.
func (x *Index) Apply(changes []Change) {
	var addedCount int64
	for i := range changes {
		if changes[i].Entry.Exists() {
			addedCount++
		}
		if changes[i].Replaces {
			addedCount--
		}
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	x.current.memtables[0].appendChanges(changes)
	x.liveCount.Add(addedCount)
}

// CountUnflushed returns the number of changes in memory. Each takes about 130 bytes.
func (x *Index) CountUnflushed() (count int) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, m := range x.current.memtables {
		count += int(m.getCount())
	}
	return count
}

// GetStatistics does no I/O.
func (x *Index) GetStatistics() Statistics {
	v := x.acquireVersion()
	defer v.release()
	statistics := Statistics{RunCount: len(v.runs), WrittenBytes: x.writtenBytes.Load()}
	for s := range listSegments(v.runs) {
		statistics.FileBytes += uint64(s.getFileBytes())
		statistics.MemoryBytes += uint64(len(s.directory.data))
	}
	return statistics
}
