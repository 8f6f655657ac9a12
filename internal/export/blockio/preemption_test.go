package blockio

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const localOffset, remoteOffset block.Offset = 0, 1 << 30

// delayedBackend completes the reads at remoteOffset after waitForRemote, and fills each buffer with ones.
type delayedBackend struct {
	Backend
	waitForRemote func() <-chan time.Time
	// waitingCount is what a stall detector counts.
	waitingCount, attemptCount atomic.Int64
}

func (b *delayedBackend) StartRead(ctx context.Context, offset block.Offset, buffer []byte, done func(error)) {
	b.waitingCount.Add(1)
	b.attemptCount.Add(1)
	go func() {
		var err error
		if offset == remoteOffset {
			select {
			case <-b.waitForRemote():
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		if buffer[0], buffer[len(buffer)-1] = 1, 1; err == nil {
			b.waitingCount.Add(-1)
		} else {
			AfterRead(ctx, func() { b.waitingCount.Add(-1) })
		}
		done(err)
	}()
}

type testExport struct {
	t           *testing.T
	queue       *Queue
	resultCount atomic.Int64
}

type testReplier struct {
	*Request
	export *testExport
}

func (r *testReplier) SendResult(payload []byte, err error) {
	if err != nil || len(payload) != int(r.Length) || payload[0] != 1 {
		r.export.t.Errorf("read of length %d returned length %d and error %v", r.Length, len(payload), err)
	}
	r.ReleasePayload(true)
	r.export.resultCount.Add(1)
}

func newTestExport(t *testing.T, backend Backend, budget *scheduling.MemoryBudget) *testExport {
	queue := NewQueue(t.Context(), Config{Backend: backend, Memory: NewMemory(budget), Metrics: NewMetrics(nil)})
	t.Cleanup(queue.Close)
	return &testExport{t: t, queue: queue}
}

func (e *testExport) startReads(count int, offset block.Offset, length uint64) {
	for range count {
		r := &testReplier{export: e}
		r.Request = e.queue.NewRequest(r)
		r.Operation, r.Offset, r.Length = OperationRead, offset, length
		e.queue.Start(r.Request, nil)
	}
}

func TestBlockedReadsYieldTheirMemoryAndStillComplete(t *testing.T) {
	for length, readCount := range map[uint64]int{256 << 10: 128, 32 << 20: 1} {
		synctest.Test(t, func(t *testing.T) {
			const exportCount = 15
			linkRestored, budget := make(chan time.Time), scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil)
			backend := &delayedBackend{waitForRemote: func() <-chan time.Time { return linkRestored }}
			var exports []*testExport
			for range exportCount {
				exports = append(exports, newTestExport(t, backend, budget))
				exports[len(exports)-1].startReads(readCount, remoteOffset, length)
			}
			time.Sleep(time.Minute)
			for _, export := range []*testExport{newTestExport(t, backend, budget), exports[0]} {
				for index, localLength := range []uint64{block.Size, 256 << 10, 4 << 20, 32 << 20} {
					export.startReads(1, localOffset, localLength)
					time.Sleep(time.Second)
					if actual := export.resultCount.Load(); actual != int64(index+1) {
						t.Errorf("local read of length %d waits behind blocked reads of length %d", localLength, length)
					}
				}
			}
			waitingCount := backend.waitingCount.Load()
			exports[0].resultCount.Store(0)
			close(linkRestored)
			synctest.Wait()
			require.GreaterOrEqual(t, waitingCount, int64(exportCount*readCount), "a preemption is no progress")
			for _, export := range exports {
				require.EqualValues(t, readCount, export.resultCount.Load())
			}
			require.Zero(t, backend.waitingCount.Load())
			require.Zero(t, budget.Replies.GetUsedBytes()+budget.RepeatedReads.GetUsedBytes())
		})
	}
}

func TestSlowReadsCompleteDespitePreemption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 20
		backend := &delayedBackend{waitForRemote: func() <-chan time.Time { return time.After(20 * time.Second) }}
		export := newTestExport(t, backend, scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil))
		export.startReads(readCount, remoteOffset, 4<<20)
		time.Sleep(10 * time.Minute)
		require.EqualValues(t, readCount, export.resultCount.Load())
	})
}

func TestReadIsNotPreemptedUnlessAnotherWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &delayedBackend{waitForRemote: func() <-chan time.Time { return time.After(time.Minute) }}
		export := newTestExport(t, backend, scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil))
		export.startReads(1, remoteOffset, 4<<20)
		time.Sleep(2 * time.Minute)
		require.EqualValues(t, 1, export.resultCount.Load())
		require.EqualValues(t, 1, backend.attemptCount.Load())
	})
}

func TestPreemptedReadsResumeWhileOtherExportsStayBlocked(t *testing.T) {
	// An export counts as blocked after one repetition. After the longer outage, the local one does too until its next attempt.
	for outage, timeout := range map[time.Duration]time.Duration{4 * time.Second: 15 * time.Second, 20 * time.Second: 40 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const readCount, length = 128, 256 << 10
			budget, outageEnd := scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil), make(chan time.Time)
			linkRestored := make(chan time.Time)
			for range 40 {
				newTestExport(t, &delayedBackend{waitForRemote: func() <-chan time.Time { return linkRestored }}, budget).startReads(16, remoteOffset, length)
			}
			time.Sleep(10 * time.Minute)
			local := newTestExport(t, &delayedBackend{waitForRemote: func() <-chan time.Time { return outageEnd }}, budget)
			local.startReads(readCount, remoteOffset, length)
			time.Sleep(outage)
			close(outageEnd)
			time.Sleep(timeout)
			resultCount := local.resultCount.Load()
			close(linkRestored)
			synctest.Wait()
			require.EqualValues(t, readCount, resultCount, "outage of %s", outage)
			require.Zero(t, budget.Replies.GetUsedBytes()+budget.RepeatedReads.GetUsedBytes()+budget.BlockedReads.GetUsedBytes())
		})
	}
}

// checkReadsResume returns an error unless the reads of an export end soon after its outage, beside blockedCount blocked exports.
func checkReadsResume(t *testing.T, blockedCount int, outage time.Duration) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, length, timeout = 128, 256 << 10, 3 * time.Second
		budget, outageEnd, linkRestored := scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil), make(chan time.Time), make(chan time.Time)
		for range blockedCount {
			newTestExport(t, &delayedBackend{waitForRemote: func() <-chan time.Time { return linkRestored }}, budget).startReads(4, remoteOffset, length)
		}
		time.Sleep(10 * time.Minute)
		local := newTestExport(t, &delayedBackend{waitForRemote: func() <-chan time.Time { return outageEnd }}, budget)
		local.startReads(readCount, remoteOffset, length)
		time.Sleep(outage)
		close(outageEnd)
		time.Sleep(timeout)
		if resultCount := local.resultCount.Load(); resultCount != readCount {
			violation = fmt.Errorf("%d of %d reads had ended %s after an outage of %s", resultCount, readCount, timeout, outage)
		}
		close(linkRestored)
		synctest.Wait()
		require.EqualValues(t, readCount, local.resultCount.Load())
		require.Zero(t, budget.Replies.GetUsedBytes()+budget.BlockedReads.GetUsedBytes()+budget.ExtraBlockedReads.GetUsedBytes())
	})
	return violation
}

func TestReadsResumeAfterALongOutageBesideBlockedExports(t *testing.T) {
	require.NoError(t, errors.Join(checkReadsResume(t, 40, 20*time.Second), checkReadsResume(t, 40, 45*time.Second)))
}

func TestReadsResumeAfterALongOutageBesideManyBlockedExports(t *testing.T) {
	require.NoError(t, errors.Join(checkReadsResume(t, 200, 20*time.Second), checkReadsResume(t, 200, 45*time.Second)))
}
