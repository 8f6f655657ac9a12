package volume

import (
	"log/slog"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// The test is serial, because it counts the goroutines of the process.
func TestWatchUpdatesQueueOneReconciliationPerVolume(t *testing.T) {
	const updateCount = 2000
	tasks := newTaskGroup(slog.New(slog.DiscardHandler))
	defer tasks.stopTasks()
	writers := &Writers{tasks: tasks, devices: &deviceSet{config: &Config{Exporter: emptyExporter{}}, tasks: tasks}}
	writers.claimLocks[1] = semaphore.NewWeighted(1)
	require.True(t, writers.claimLocks[1].TryAcquire(1))

	initialCount := runtime.NumGoroutine()
	for range updateCount {
		writers.observeAttachments([]catalog.AttachedVolume{{Volume: 1, Epoch: 1}})
	}
	require.Less(t, runtime.NumGoroutine()-initialCount, updateCount/10)
}

type emptyExporter struct{ Exporter }

func (emptyExporter) PruneDevices(func(id.Volume, id.Attachment) (bool, error)) error { return nil }
