package scheduling

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestStaggeredOperationStartsAfterCompletionOrTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 5
		slot, start := NewStaggerSlot(), time.Now()
		var operations errgroup.Group
		var startTimes [3]time.Duration
		for index, duration := range []time.Duration{time.Millisecond, time.Hour, time.Millisecond} {
			operations.Go(func() error {
				return slot.RunOperation(t.Context(), nodeCount, func() error {
					startTimes[index] = time.Since(start)
					time.Sleep(duration)
					return nil
				})
			})
			synctest.Wait()
		}
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, slot.RunOperation(canceled, nodeCount, nil), context.Canceled)
		require.NoError(t, operations.Wait())
		require.Equal(t, [3]time.Duration{0, time.Millisecond, time.Millisecond + staggerPeriod/nodeCount}, startTimes)
	})
}
