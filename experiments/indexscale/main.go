// Command indexscale measures the time index on a fully populated volume as its
// history grows. It drives the real index with generated entries, and stores the
// pages in one file, with merges, trimming and garbage collection running.
// journal/measurements/time-index.md has the results.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/experiments/internal/indexload"
	"github.com/varve-storage/varve/internal/base/block"
)

const (
	firstMeasurementCount = 10_000_000
	// measurementEntryCount is the number of entries that the three paced phases of a measurement write.
	measurementEntryCount = 3 * pacedBatchCount * batchSize
	// collectionInterval is the least number of entries between two GC cycles.
	collectionInterval = 10_000_000
)

type options struct {
	directory, shape                         string
	blockCount, maxEntryCount, retainedCount uint64
	maxFileBytes                             int64
}

func main() {
	var o options
	flag.StringVar(&o.directory, "directory", os.TempDir(), "directory of the page file")
	flag.StringVar(&o.shape, "shape", "database", "write traffic: database, uniform or journal")
	sizeGiB := flag.Uint64("size-gib", 2048, "size of the volume")
	flag.Uint64Var(&o.maxEntryCount, "entries", 1_000_000_000, "measure at each power of 10 from 10 million to this many entries")
	flag.Uint64Var(&o.retainedCount, "retain", 100_000_000, "number of entries in the retention window")
	flag.Int64Var(&o.maxFileBytes, "max-file-bytes", 25e9, "fail when the page file exceeds this size")
	flag.Parse()
	o.blockCount = *sizeGiB << 30 / block.Size
	if err := runBenchmark(context.Background(), o); err != nil {
		fmt.Fprintln(os.Stderr, "indexscale:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, o options) error {
	// A page that expires before any GC cycle has marked it would not be counted.
	if o.retainedCount < 3*collectionInterval {
		return fmt.Errorf("-retain %d is less than %d", o.retainedCount, 3*collectionInterval)
	}
	selectBlock, err := indexload.NewGenerator(o.shape, o.blockCount, 1)
	if err != nil {
		return err
	}
	v, err := newVolume(ctx, o)
	if err != nil {
		return err
	}
	defer v.index.Close()

	var position uint64
	err = v.writeAndCollect(ctx, "sequential fill", v.fillCount, func() uint64 {
		position++
		return (position - 1) % o.blockCount
	})
	for count := uint64(firstMeasurementCount); count <= o.maxEntryCount && err == nil; count *= 10 {
		if err = v.writeAndCollect(ctx, o.shape, v.fillCount+count-measurementEntryCount, selectBlock); err == nil {
			err = v.measureIndex(ctx, selectBlock)
		}
	}
	return err
}

// writeAndCollect writes unpaced until the volume has entryCount entries, with
// GC cycles beside it, and prints the cost per write since the previous call.
func (v *volume) writeAndCollect(ctx context.Context, label string, entryCount uint64, selectBlock func() uint64) error {
	var isFinished atomic.Bool
	start, firstCount := time.Now(), v.collectedCount
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer isFinished.Store(true)
		return v.writeUnpaced(groupCtx, entryCount, selectBlock)
	})
	var retainedBytes int64
	group.Go(func() error {
		for v.collectedCount < entryCount {
			if !isFinished.Load() && v.entryCount.Load() < v.collectedCount+collectionInterval {
				time.Sleep(100 * time.Millisecond)
				continue
			}
			count, survivorBytes, err := v.collectGarbage(groupCtx)
			if err != nil {
				return err
			}
			fmt.Fprintf(os.Stderr, "%s: %d entries, %.0f retained bytes per write, file of %.1f GB\n", time.Since(start).Round(time.Second),
				count, float64(survivorBytes)/float64(count-v.collectedCount), float64(v.pages.getSizeBytes())/1e9)
			v.collectedCount, retainedBytes = count, retainedBytes+survivorBytes
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	count := float64(entryCount - firstCount)
	fmt.Printf("%s: %.0f entries at %.0f/s; bytes per write: %.0f retained, %.0f put\n",
		label, count, count/time.Since(start).Seconds(), float64(retainedBytes)/count, float64(v.pages.putBytes.Swap(0))/count)
	return nil
}
