package blockstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/sys/scheduling/schedulingtest"
)

// makeHash returns a uniform key without the cost of SHA-256. The store does not verify hashes on put or get.
func makeHash(seed uint64) (hash block.Hash) {
	random := rand.NewPCG(seed, seed)
	for offset := 0; offset < len(hash); offset += 8 {
		binary.LittleEndian.PutUint64(hash[offset:], random.Uint64())
	}
	return hash
}

func putGeneratedBlocks(b *testing.B, store *Store, firstSeed, count, batchCount int, payload block.Encoded) {
	var next atomic.Int64
	var writers errgroup.Group
	for range 4 {
		writers.Go(func() (err error) {
			batch := make([]block.Block, batchCount)
			for err == nil && int(next.Load()) < count {
				for i := range batch {
					batch[i] = block.Block{Hash: makeHash(uint64(firstSeed) + uint64(next.Add(1)-1)), Encoded: payload}
				}
				err = store.Put(b.Context(), batch, 1, PutOptions{})
			}
			return err
		})
	}
	require.NoError(b, writers.Wait())
}

// measureCPU times run and reports the CPU time of the whole process per operation.
func measureCPU(b *testing.B, run func()) {
	readCPUTime := func() time.Duration {
		var usage unix.Rusage
		require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	b.ResetTimer()
	start := readCPUTime()
	run()
	b.StopTimer()
	b.ReportMetric(float64(readCPUTime()-start)/float64(b.N), "cpu-ns/op")
}

// BenchmarkPut measures one incompressible 4 KiB block per operation. Run it with -benchtime 500000x.
func BenchmarkPut(b *testing.B) {
	for _, existingCount := range []int{0, 4_000_000} {
		b.Run(fmt.Sprintf("existing=%d", existingCount), func(b *testing.B) {
			store := openStore(b, Config{Directories: []string{b.TempDir()}})
			putGeneratedBlocks(b, store, 0, existingCount, maxBatchCount, block.New([]byte{1}).Encoded)
			measureCPU(b, func() { putGeneratedBlocks(b, store, 1<<40, b.N, 256, makeBlock(0).Encoded) })
		})
	}
}

// BenchmarkGet measures reads that hit the page cache.
func BenchmarkGet(b *testing.B) {
	const blockCount = 300_000
	store := openStore(b, Config{Directories: []string{b.TempDir()}})
	putGeneratedBlocks(b, store, 0, blockCount, 256, makeBlock(0).Encoded)
	var err error
	measureCPU(b, func() {
		for i := 0; i < b.N && err == nil; i++ {
			err = visitBlocks(store, []block.Hash{makeHash(rand.Uint64N(blockCount))}, func(encoded block.Encoded) { require.True(b, encoded != nil) })
		}
	})
	require.NoError(b, err)
}

// BenchmarkLogSync measures a 4 KiB overwrite with fdatasync, as the write log does it, beside
// each kind of work of the store on the same disk. One is scheduled every millisecond,
// and timed from then. Run it with -benchtime 1500x.
func BenchmarkLogSync(b *testing.B) {
	const blockCount, batchCount, putsPerSecond = 200_000, 256, 30_000
	payload := makeBlock(0).Encoded
	b.Run("idle", func(b *testing.B) {
		measureLogSyncs(b, func(ctx context.Context) error { return retry.Sleep(ctx, time.Hour) })
	})
	// A count that always changes makes the background work paced.
	openBusyStore := func() *Store {
		return openStore(b, Config{Directories: []string{b.TempDir()}, Scheduler: schedulingtest.NewBusyScheduler(b.Context())})
	}
	store := openBusyStore()
	putGeneratedBlocks(b, store, 0, blockCount, batchCount, payload)
	newWriter := func(limit rate.Limit, payload block.Encoded, count int) func(context.Context) error {
		limiter, batch := rate.NewLimiter(limit, count), make([]block.Block, count)
		return func(ctx context.Context) error {
			for i := range batch {
				batch[i] = block.Block{Hash: makeHash(rand.Uint64()), Encoded: payload}
			}
			return errors.Join(limiter.WaitN(ctx, count), store.Put(ctx, batch, 1, PutOptions{}))
		}
	}
	b.Run("puts", func(b *testing.B) { measureLogSyncs(b, newWriter(putsPerSecond, payload, batchCount)) })
	b.Run("compaction", func(b *testing.B) {
		measureLogSyncs(b, func(ctx context.Context) error {
			_, err := store.Sweep(ctx, AllHashes, 2, func(Entry) (bool, error) { return rand.IntN(8) > 0, nil })
			return errors.Join(err, store.Compact(ctx))
		})
	})
	// One-byte blocks at ten times the rate give ten times the index flushes and merges.
	b.Run("merges", func(b *testing.B) {
		measureLogSyncs(b, newWriter(10*putsPerSecond, block.New([]byte{1}).Encoded, maxBatchCount))
	})
	valid := openBusyStore()
	require.NoError(b, valid.Put(b.Context(), makeBlocks(0, 30_000), 1, PutOptions{}))
	b.Run("scrub", func(b *testing.B) {
		measureLogSyncs(b, func(ctx context.Context) error {
			_, err := valid.Scrub(ctx)
			return err
		})
	})
}

// measureLogSyncs repeats load meanwhile.
func measureLogSyncs(b *testing.B, load func(context.Context) error) {
	logFile, err := vfs.Default.Create(b.TempDir()+"/log", vfs.WriteCategoryUnspecified)
	require.NoError(b, err)
	require.NoError(b, fileio.EnableDirectIO(logFile))
	ctx, cancel := context.WithCancel(b.Context())
	var loader errgroup.Group
	loader.Go(func() (err error) {
		for err == nil {
			err = load(ctx)
		}
		return err
	})
	var latencies []time.Duration
	page, scheduled := fileio.AllocateAligned(block.Size), time.Now()
	for b.Loop() {
		for scheduled = scheduled.Add(time.Millisecond); time.Until(scheduled) > 0; {
			runtime.Gosched() // A sleep would add its wake-up delay to the latency.
		}
		_, err := logFile.WriteAt(page, 0)
		require.NoError(b, errors.Join(err, logFile.SyncData()))
		latencies = append(latencies, time.Since(scheduled))
	}
	cancel()
	require.ErrorIs(b, loader.Wait(), context.Canceled)
	require.NoError(b, logFile.Close())
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
}
