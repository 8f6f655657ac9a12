package blockstore

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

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
