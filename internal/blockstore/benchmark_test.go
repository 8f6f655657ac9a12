package blockstore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/block"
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
	var buffer []byte
	var err error
	measureCPU(b, func() {
		for i := 0; i < b.N && err == nil; i++ {
			buffer, err = store.Get(makeHash(rand.Uint64N(blockCount)), buffer[:0])
		}
	})
	require.NoError(b, err)
}

// BenchmarkLogSyncBesidePuts measures a 4 KiB overwrite with fdatasync, as the write log does it,
// while the store takes 30,000 blocks per second in batches of 4 MiB on the same disk.
func BenchmarkLogSyncBesidePuts(b *testing.B) {
	const batchCount = 1024
	for _, blocksPerSecond := range []rate.Limit{0, 30_000} {
		b.Run(fmt.Sprintf("puts=%v", blocksPerSecond), func(b *testing.B) {
			store := openStore(b, Config{Directories: []string{b.TempDir()}})
			logFile, err := vfs.Default.Create(b.TempDir()+"/log", vfs.WriteCategoryUnspecified)
			require.NoError(b, err)
			ctx, cancel := context.WithCancel(b.Context())
			var writer errgroup.Group
			writer.Go(func() (err error) {
				limiter, payload := rate.NewLimiter(blocksPerSecond, batchCount), makeBlock(0).Encoded
				for batch := make([]block.Block, batchCount); err == nil && limiter.WaitN(ctx, batchCount) == nil; {
					for i := range batch {
						batch[i] = block.Block{Hash: makeHash(rand.Uint64()), Encoded: payload}
					}
					err = store.Put(b.Context(), batch, 1, PutOptions{})
				}
				return err
			})
			var latencies []time.Duration
			page := make([]byte, block.Size)
			for b.Loop() {
				start := time.Now()
				_, err := logFile.WriteAt(page, 0)
				require.NoError(b, errors.Join(err, logFile.SyncData()))
				latencies = append(latencies, time.Since(start))
			}
			cancel()
			require.NoError(b, errors.Join(writer.Wait(), logFile.Close()))
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64(latencies[len(latencies)*999/1000].Microseconds()), "p99.9-µs")
			b.ReportMetric(float64(store.GetUsage().BlockCount)/b.Elapsed().Seconds(), "puts/s")
		})
	}
}
