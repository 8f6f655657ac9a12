package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

const (
	// Entries are stamped, and published, as by a volume at 100,000 writes/s.
	entryInterval = 10 * time.Microsecond
	batchSize     = 10_000
	// trimInterval is the number of entries between trims.
	trimInterval = 100 * batchSize
	// maxMergeLag is the number of publishes that an unpaced run may make during one merge job.
	maxMergeLag = 3
	// modelStride selects the blocks whose content is recorded for verification.
	modelStride = 1024
)

// volume stands in for the volume layer, the catalog and GC.
type volume struct {
	options
	pages      *pageFile
	store      *timeindex.Store
	index      *timeindex.Index
	mergeReady chan struct{}
	mergeLag   int
	random     *rand.Rand
	entries    []timeindex.Entry
	// model[i] is the content of block i*modelStride.
	model      []byte
	entryCount atomic.Uint64
	// fillCount is the number of entries that populated the volume. They are trimmed at once.
	fillCount uint64
	// collectedCount is the entry count of the last root that GC marked.
	collectedCount uint64

	// catalogMutex makes a publish atomic with respect to the floor and the root that GC reads.
	catalogMutex sync.Mutex
	floor        id.Generation
}

func newVolume(ctx context.Context, o options) (*volume, error) {
	pages, err := newPageFile(o.directory)
	if err != nil {
		return nil, err
	}
	v := &volume{
		options: o, pages: pages, store: timeindex.NewStore(timeindex.Config{Logger: slog.Default()}),
		mergeReady: make(chan struct{}, 1), random: rand.New(rand.NewPCG(1, 1)),
		entries: make([]timeindex.Entry, batchSize), model: make([]byte, o.blockCount/modelStride),
		fillCount: (o.blockCount + trimInterval - 1) / trimInterval * trimInterval,
	}
	if v.index, err = v.store.Open(ctx, pages, block.Hash{}); err != nil {
		return nil, err
	}
	v.index.StartMerging(func() {
		select {
		case v.mergeReady <- struct{}{}:
		default:
		}
	})
	return v, nil
}

// makeHash returns one of 256 hashes. Pages of them compress about 5:1, which
// lets a disk hold that much more history. Reported sizes are before compression.
func makeHash(content byte) block.Hash { return block.Hash{content, 1} }

func getEntryTime(sequence uint64) clock.Timestamp {
	return clock.Timestamp(sequence) * clock.Timestamp(entryInterval)
}

// getHorizon returns the sequence of the last expired entry when the volume has entryCount entries.
func (v *volume) getHorizon(entryCount uint64) uint64 {
	return max(min(entryCount, v.fillCount), entryCount-min(entryCount, v.retainedCount))
}

// publishBatch publishes batchSize writes and returns the time that the index took.
func (v *volume) publishBatch(ctx context.Context, selectBlock func() uint64) (time.Duration, error) {
	sequence := v.entryCount.Load()
	for i := range v.entries {
		sequence++
		target, content := selectBlock(), byte(v.random.Uint32())
		v.entries[i] = timeindex.Entry{
			Sequence: id.Sequence(sequence), Time: getEntryTime(sequence),
			Block: block.Index(target), Hash: makeHash(content), StoredSize: block.Size,
		}
		if target%modelStride == 0 {
			v.model[target/modelStride] = content
		}
	}
	change := timeindex.Change{Entries: v.entries, SizeBytes: v.blockCount * block.Size}
	if sequence%trimInterval == 0 {
		change.TrimBefore = getEntryTime(v.getHorizon(sequence))
	}
	for start := time.Now(); ; {
		update, err := v.index.Prepare(ctx, change)
		if err != nil || v.commitUpdate(update, sequence) {
			return time.Since(start), err
		}
	}
}

func (v *volume) commitUpdate(update *timeindex.Update, entryCount uint64) bool {
	v.catalogMutex.Lock()
	defer v.catalogMutex.Unlock()
	if update.MinGeneration < v.floor {
		v.index.Discard(update)
		return false
	}
	v.index.Commit(update)
	v.entryCount.Store(entryCount)
	return true
}

// writeUnpaced publishes until the volume has entryCount entries. It runs several
// times faster than real time, so it waits for merges to keep their lag realistic.
func (v *volume) writeUnpaced(ctx context.Context, entryCount uint64, selectBlock func() uint64) error {
	for v.entryCount.Load() < entryCount {
		if size := v.pages.getSizeBytes(); size > v.maxFileBytes {
			return fmt.Errorf("page file has %d bytes, more than the limit of %d", size, v.maxFileBytes)
		}
		if _, err := v.publishBatch(ctx, selectBlock); err != nil {
			return err
		}
		if v.mergeLag++; !v.index.NeedsMerge() {
			v.mergeLag = 0
		}
		if v.mergeLag > maxMergeLag || len(v.mergeReady) > 0 {
			select {
			case <-v.mergeReady:
			case <-time.After(5 * time.Second): // A failed job is retried by the next publish.
			}
			v.mergeLag = 0
		}
	}
	return nil
}

// collectGarbage runs one GC cycle. It returns the entry count of the root that it marked, and the result of the sweep.
func (v *volume) collectGarbage(ctx context.Context) (entryCount uint64, survivorBytes int64, err error) {
	generation := v.pages.generation.Add(1)
	if err := retry.Sleep(ctx, time.Second); err != nil {
		return 0, 0, err
	}
	v.catalogMutex.Lock()
	v.floor = id.Generation(generation)
	root, entryCount := v.index.GetRoot(), v.entryCount.Load()
	v.catalogMutex.Unlock()

	missingCount := 0
	err = v.store.NewWalker(v.pages, func(hash block.Hash) {
		if !v.pages.markPage(hash) {
			missingCount++
		}
	}, nil).Walk(ctx, root)
	if err != nil {
		return 0, 0, err
	}
	if missingCount > 0 {
		return 0, 0, fmt.Errorf("root %s names %d missing pages", root, missingCount)
	}
	return entryCount, v.pages.sweepPages(generation), nil
}
