package scheduling

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBulkWindowsPauseOnlyIfOneExceedsTheCongestionBudget(t *testing.T) {
	const writerCount, writeDuration, idleLatency = 4, 5 * time.Millisecond, 2 * time.Millisecond
	for addedLatency, expectedMiB := range map[time.Duration]float64{3 * time.Millisecond: 200, 30 * time.Millisecond: minRate >> 20} {
		synctest.Test(t, func(t *testing.T) {
			s := NewScheduler(nil)
			var inFlightCount atomic.Int64
			var writeCounts [writerCount]atomic.Int64
			startCommits(t, s, func() time.Duration { return idleLatency + addedLatency*time.Duration(min(inFlightCount.Load(), 1)) })
			for index := range writeCounts {
				go func() {
					for flow := s.NewFlow(ClassBulk); t.Context().Err() == nil && flow.Acquire(t.Context(), BulkWindowBytes) == nil; flow.NoteCompletion() {
						inFlightCount.Add(1)
						select {
						case <-time.After(writeDuration):
						case <-t.Context().Done():
						}
						inFlightCount.Add(-1)
						writeCounts[index].Add(1)
					}
				}()
			}
			time.Sleep(time.Second)
			for index := range writeCounts {
				writeCounts[index].Store(0)
			}
			time.Sleep(2 * probePeriod)
			for index := range writeCounts {
				require.InEpsilon(t, expectedMiB/writerCount, float64(writeCounts[index].Load())/(2*probePeriod).Seconds(), 0.2, addedLatency)
			}
		})
	}
}
