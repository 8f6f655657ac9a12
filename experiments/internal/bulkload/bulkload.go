// Package bulkload generates and times the load of the experiments on bulk data.
package bulkload

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
)

// CompressionRatios are the values for NewData that the experiments compare.
var CompressionRatios = []int{1, 3}

var blockCounter atomic.Uint64

// NewData returns length bytes, a multiple of block.Size, whose blocks each compress by compressionRatio.
func NewData(length, compressionRatio int) []byte {
	data := make([]byte, length)
	for content := range slices.Chunk(data, block.Size) {
		for index := range block.Size / compressionRatio {
			content[index] = byte(rand.Uint32())
		}
	}
	return data
}

// RenewData makes each block of data differ from all earlier ones.
func RenewData(data []byte) {
	for content := range slices.Chunk(data, block.Size) {
		binary.LittleEndian.PutUint64(content, blockCounter.Add(1))
	}
}

// RunLoad runs b.N operations on depth goroutines, each of which calls newOperation once.
// It reports their latency, and the CPU time of the process.
func RunLoad(b *testing.B, depth int, newOperation func() func() error) {
	operations := make([]func() error, depth)
	for index := range operations {
		operations[index] = newOperation()
	}
	latencies := make([]time.Duration, b.N)
	var startedCount atomic.Int64
	var workers errgroup.Group
	initialCPUTime := readCPUTime(b)
	b.ResetTimer()
	for _, operation := range operations {
		workers.Go(func() error {
			for count := startedCount.Add(1); count <= int64(b.N); count = startedCount.Add(1) {
				start := time.Now()
				if err := operation(); err != nil {
					return err
				}
				latencies[count-1] = time.Since(start)
			}
			return nil
		})
	}
	require.NoError(b, workers.Wait())
	b.StopTimer()
	b.ReportMetric(float64((readCPUTime(b)-initialCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
}

func readCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
