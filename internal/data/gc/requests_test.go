package gc

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/notify"
)

func TestRepeatedRequestReportsTheCycleOfItsFirstAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		firstAttempt, abandon := context.WithCancel(t.Context())
		defer abandon()
		resume := make(chan struct{})
		f := newFixture(t, func(config *Config) {
			config.Pool = interceptedReader{config.Pool, func(ctx context.Context) error {
				abandon()
				return notify.Wait(ctx, resume)
			}}
		})
		f.createVolume(f.generateBlocks(10))
		f.putBlocks(f.generateBlocks(50))
		_, err := f.getCollector("n0").Collect(firstAttempt, "repeated")
		require.Error(t, err)
		close(resume)

		report, err := f.getCollector("n1").Collect(f.ctx, "repeated")
		require.NoError(t, err)
		require.EqualValues(t, 1, report.Generation)
		require.GreaterOrEqual(t, report.Deleted.BlockCount, uint64(3*50))

		afterLostReply, err := f.getCollector("n2").Collect(f.ctx, "repeated")
		require.NoError(t, err)
		require.Equal(t, report, afterLostReply)

		other, err := f.getCollector("n2").Collect(f.ctx, "other")
		require.NoError(t, err)
		require.EqualValues(t, 2, other.Generation)
	})
}

func TestAbandonedRequestIsCanceledAndRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newRequestTable()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		canceled := make(chan struct{})
		start := time.Now()
		_, err := table.runOnce(ctx, "abandoned", func(ctx context.Context) (Report, error) {
			defer close(canceled)
			<-ctx.Done()
			return Report{}, ctx.Err()
		})
		require.ErrorIs(t, err, errInterrupted)
		<-canceled
		synctest.Wait()
		require.Equal(t, time.Hour+repetitionTimeout, time.Since(start))
		require.Empty(t, table.requests)
	})
}
