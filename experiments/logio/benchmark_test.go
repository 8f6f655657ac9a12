package logio

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/sys/poller"
	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	fileSize  = 8 << 20
	groupSize = 8 << 10 // One incompressible block and its headers.
)

var (
	methods    = []string{"buffered", "direct", "aio", "io_uring"}
	errRefused = errors.New("the kernel refused the write")
)

// testLog is a pre-written file with one commit method.
type testLog struct {
	file       vfs.File
	group      []byte
	startWrite func(offset int64, done func(error)) (isStarted bool)
}

func openLog(t testing.TB, method string) *testLog {
	file, err := vfs.Default.OpenReadWrite(filepath.Join(t.TempDir(), "log"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	_, err = file.WriteAt(make([]byte, fileSize), 0)
	require.NoError(t, errors.Join(err, file.Sync()))
	fileio.EvictRange(file, 0, 0)
	if method != "buffered" && (fileio.EnableDirectIO(file) != nil || !fileio.SupportsSyncedWrites(file)) {
		t.Skip("the file system has no synced direct writes")
	}
	log := &testLog{file: file, group: fileio.AllocateAligned(groupSize)}
	_, _ = rand.Read(log.group)
	switch method {
	case "aio":
		log.startWrite = func(offset int64, done func(error)) bool {
			return fileio.StartSyncedWrite(file, log.group, offset, done)
		}
	case "io_uring":
		ring, err := NewRing()
		if err != nil {
			t.Skip(err)
		}
		log.startWrite = func(offset int64, done func(error)) bool {
			return ring.StartSyncedWrite(file.Fd(), log.group, offset, done)
		}
	default:
		log.startWrite = func(offset int64, done func(error)) bool {
			go func() {
				_, err := file.WriteAt(log.group, offset)
				done(errors.Join(err, file.SyncData()))
			}()
			return true
		}
	}
	return log
}

// commitGroups starts each of count commits from the completion of the one before.
func (l *testLog) commitGroups(count int, latencies *bench.Histogram) error {
	result := make(chan error, 1)
	var startCommit func(index int)
	startCommit = func(index int) {
		poller.NoteRequest(true)
		start := time.Now()
		isStarted := l.startWrite(int64(index*groupSize%fileSize), func(err error) {
			if latencies.RecordLatency(time.Since(start)); err != nil || index+1 == count {
				result <- err
				return
			}
			startCommit(index + 1)
		})
		if !isStarted {
			result <- errRefused
		}
	}
	startCommit(0)
	return <-result
}

func TestEachMethodWritesItsGroups(t *testing.T) {
	for _, method := range methods {
		t.Run(method, func(t *testing.T) {
			log, actual := openLog(t, method), fileio.AllocateAligned(groupSize)
			require.NoError(t, log.commitGroups(5, new(bench.Histogram)))
			_, err := log.file.ReadAt(actual, 4*groupSize)
			require.NoError(t, err)
			require.Equal(t, log.group, actual)
		})
	}
}

// BenchmarkCommit times one log, and four that share the disk.
func BenchmarkCommit(b *testing.B) {
	poller.EnableBusyPolling(500*time.Microsecond, runtime.NumCPU())
	for _, logCount := range []int{1, 4} {
		for _, method := range methods {
			b.Run(fmt.Sprintf("logs=%d/%s", logCount, method), func(b *testing.B) {
				var logs []*testLog
				for range logCount {
					logs = append(logs, openLog(b, method))
				}
				latencies, failures := make([]bench.Histogram, logCount), make([]error, logCount)
				b.ResetTimer()
				var writers sync.WaitGroup
				for index, log := range logs {
					writers.Go(func() { failures[index] = log.commitGroups(b.N, &latencies[index]) })
				}
				writers.Wait()
				require.NoError(b, errors.Join(failures...))
				percentiles := latencies[0].ComputePercentiles()
				b.ReportMetric(float64(percentiles.P50), "p50-µs")
				b.ReportMetric(float64(percentiles.P99), "p99-µs")
			})
		}
	}
}
