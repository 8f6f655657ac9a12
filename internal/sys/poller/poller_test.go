package poller

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/notify"
)

const testTimeout = time.Minute

func receiveValue[T any](t *testing.T, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		require.FailNow(t, "timeout while receiving from a channel")
	}
	return value
}

func startTask(task func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- task() }()
	return result
}

// runInEachMode runs test without a waiting leader, with a sleeping one, with a polling one, with assistants, and in parallel mode.
func runInEachMode(t *testing.T, test func(*testing.T)) {
	lastRequestTime.Store(0)
	t.Run("idle", test)
	lastRequestTime.Store(int64(readMonotonic() + time.Hour))
	defer lastRequestTime.Store(0)
	t.Run("sleeping", test)
	serialScore.Store(maxSerialScore)
	busyPolling.Store(&busyPollPolicy{duration: 500 * time.Microsecond, countRunnableThreads: func() (int, error) { return 0, nil }})
	defer busyPolling.Store(nil)
	t.Run("polling", test)
	EnableParallelMode(minParallelCoreCount)
	defer EnableParallelMode(0)
	t.Run("assisted", func(t *testing.T) {
		startTestAssistants(t)
		test(t)
	})
	loopWork.Load().receivedBytes.highUntil.Store(int64(never))
	t.Run("parallel", test)
}

// watchEvents returns a function that causes one event for handler.
func watchEvents(t *testing.T, handler func()) (sendEvent func()) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	require.NoError(t, err)
	require.NoError(t, Watch(descriptor, handler))
	t.Cleanup(func() {
		p, err := getPoller()
		require.NoError(t, errors.Join(err, p.removeSource(descriptor), unix.Close(descriptor)))
	})
	return func() {
		_, err := unix.Write(descriptor, []byte{0: 1, 7: 0})
		assert.NoError(t, err)
	}
}

func TestNoEventIsLostAndHandlersDoNotOverlap(t *testing.T) {
	runInEachMode(t, func(t *testing.T) {
		var results []<-chan error
		for range 4 {
			var runningCount atomic.Int32
			requests := make(chan chan struct{}, 3)
			sendEvent := watchEvents(t, func() {
				assert.EqualValues(t, 1, runningCount.Add(1))
				for range len(requests) {
					close(<-requests)
				}
				runtime.Gosched() // Further events arrive during the handler.
				runningCount.Add(-1)
			})
			for range cap(requests) {
				results = append(results, startTask(func() error {
					for range 300 {
						handled := make(chan struct{})
						requests <- handled
						sendEvent()
						<-handled
					}
					return nil
				}))
			}
		}
		for _, result := range results {
			require.NoError(t, receiveValue(t, result))
		}
	})
}

// With one event in flight, no later event can hide a lost wake-up. The varying delay
// moves the event across the worker's changes of leadership and its exit.
func TestSingleEventIsNotLost(t *testing.T) {
	runInEachMode(t, func(t *testing.T) {
		var sentCount, handledCount atomic.Int64
		sendEvent := watchEvents(t, func() { handledCount.Store(sentCount.Load()) })
		for index := range 2000 {
			sendTime := readMonotonic() + time.Duration(index%200)*100*time.Nanosecond
			for readMonotonic() < sendTime {
				runtime.Gosched()
			}
			sentCount.Add(1)
			for sendEvent(); handledCount.Load() < sentCount.Load(); runtime.Gosched() {
				if readMonotonic()-sendTime > testTimeout {
					t.Fatalf("event %d was not handled", index)
				}
			}
		}
	})
}

func TestBlockedHandlersStopNoOtherAndRunAgain(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runInEachMode(t, func(t *testing.T) {
		const sourceCount = 8
		started, resumed := make(chan int, 2*sourceCount), make(chan struct{})
		for index := range sourceCount {
			sendEvent := watchEvents(t, func() {
				started <- index
				<-resumed
			})
			sendEvent()
			require.Equal(t, index, receiveValue(t, started))
			sendEvent()
		}
		close(resumed)
		for range sourceCount {
			receiveValue(t, started)
		}
	})
}

func TestIdleProcessHasNoWorker(t *testing.T) {
	handled := make(chan struct{}, 1)
	watchEvents(t, func() {
		NoteRequest(true)
		notify.Send(handled)
	})()
	receiveValue(t, handled)
	stacks := make([]byte, 1<<20)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.NotContains(t, string(stacks[:runtime.Stack(stacks, true)]), "runWorker")
	}, testTimeout, 5*time.Millisecond)
}

func TestDeferredTasksRunAfterTheirHandlerOrBesideABlockedOne(t *testing.T) {
	runInEachMode(t, func(t *testing.T) {
		finished := make(chan struct{})
		watchEvents(t, func() {
			var tasks sync.WaitGroup
			for range 3 {
				tasks.Add(1)
				StartTask(func() {
					tasks.Done()
					tasks.Wait()
				})
			}
			tasks.Wait()
			StartTask(func() { close(finished) })
		})()
		receiveValue(t, finished)
	})
}

func TestEventsOfOneIterationPrecedeItsDeferredTasks(t *testing.T) {
	var order []string
	newSource := func(name string) *source {
		return &source{Runner: Runner{Handler: func() { order = append(order, name) }}}
	}
	w := worker{poller: new(poller)}
	first := newSource("first")
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, ready := range []*source{first, newSource("second"), first} {
		w.addEventLocked(ready, unix.EPOLLIN)
	}
	w.tasks = append(w.tasks, task{function: func() { order = append(order, "deferred") }})
	w.runTasksLocked()
	require.Equal(t, []string{"first", "second", "deferred"}, order)
	require.Empty(t, w.tasks)
}
