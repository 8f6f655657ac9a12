package poller

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startTestAssistants keeps assistants running until the end of the test, or a call of the result.
func startTestAssistants(t *testing.T) (stop func()) {
	p, err := getPoller()
	require.NoError(t, err)
	rate := new(workRate)
	rate.highUntil.Store(int64(never))
	p.assistants.pollDuration.Store(int64(maxAssistantPollDuration))
	p.startAssistants(rate)
	stop = func() {
		rate.highUntil.Store(0)
		require.Eventually(t, func() bool { return !p.assistants.isActive.Load() }, testTimeout, time.Millisecond)
	}
	t.Cleanup(stop)
	return stop
}

func TestAssistantsRunOnlyWhileMissesAreFrequent(t *testing.T) {
	p, err := getPoller()
	require.NoError(t, err)
	defer EnableParallelMode(0)
	for _, coreCount := range []int{minParallelCoreCount - 1, minParallelCoreCount} {
		EnableParallelMode(coreCount)
		rates := loopWork.Load()
		if rates != nil {
			rates.misses.windowEnd = never - parallelWindow
		}
		const blocksPerRead = 4
		for range minParallelWork / blocksPerRead {
			require.False(t, p.assistants.isActive.Load())
			NoteMisses(blocksPerRead)
		}
		require.Equal(t, coreCount == minParallelCoreCount, p.assistants.isActive.Load())
	}
	loopWork.Load().misses.highUntil.Store(0)
	require.Eventually(t, func() bool { return !p.assistants.isActive.Load() }, testTimeout, time.Millisecond)
}

func TestTasksRunAlthoughAllAssistantsAreBlocked(t *testing.T) {
	p, err := getPoller()
	require.NoError(t, err)
	stop, release := startTestAssistants(t), make(chan struct{})
	defer close(release)
	var started sync.WaitGroup
	started.Add(assistantCount)
	p.mutex.Lock()
	for range assistantCount {
		p.tasks = append(p.tasks, task{function: func() {
			started.Done()
			<-release
		}})
	}
	p.mutex.Unlock()
	started.Wait()

	results := make(chan error, 2)
	StartTask(func() { results <- nil })
	require.NoError(t, receiveValue(t, results))
	StartTask(func() { results <- nil })
	stop()
	require.NoError(t, receiveValue(t, results))
	StartTask(func() { results <- nil })
	require.NoError(t, receiveValue(t, results))
}
