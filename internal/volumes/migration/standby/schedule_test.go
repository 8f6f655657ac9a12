package standby

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/sys/scheduling/schedulingtest"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func TestScheduleAlignsEachPhaseAndBoundsTheRate(t *testing.T) {
	for standbyCount, expectedPhaseCount := range map[int]int{1: 1, 100: 1, 4000: 21, maxStandbyCount: 61} {
		s, phases := newSchedule(standbyCount), map[time.Duration]bool{}
		require.LessOrEqual(t, float64(standbyCount)/s.interval.Seconds(), 715.0)
		for key := range uint64(1000) {
			start := clock.Timestamp(key * 987_654_321)
			pause := s.computePause(start, key)
			require.LessOrEqual(t, pause, s.interval*9/8)
			next := start.Add(pause)
			require.Equal(t, s.interval+time.Millisecond, s.computePause(next.Add(-time.Millisecond), key), "an early request is not repeated")
			phases[time.Duration(next)%s.interval] = true
		}
		require.Len(t, phases, expectedPhaseCount)
	}
}

func TestHeadsOfManyVolumesShareSyncs(t *testing.T) {
	const volumeCount, intervalCount = 20, 10
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		var writers sync.WaitGroup
		ctx, cancel := context.WithCancel(f.ctx)
		defer writers.Wait()
		defer cancel()
		for index := range volumeCount {
			name := fmt.Sprint("v", index)
			_, err := f.source.Volumes.Create(ctx, volume.CreateRequest{Name: name, SizeBytes: 1 << 20, Retention: time.Hour})
			require.NoError(t, err)
			require.NoError(t, f.source.Create(ctx, name, f.standby.name))
			backend := f.source.attachVolume(name)
			writers.Go(func() {
				for seed := uint64(index) << 32; retry.Sleep(ctx, 300*time.Millisecond) == nil; seed++ {
					content, _ := pooltest.GenerateBlocks(seed, 1)[0].Encoded.AppendContent(nil) // It is well-formed.
					backend.StartWrite(nil, 0, content, func(error) {})
					backend.Dispatch()
				}
			})
		}
		time.Sleep(5 * minPollInterval)
		initialCount, initialStandbyCount := f.source.syncCount.Load(), f.standby.syncCount.Load()
		for start := time.Now(); time.Since(start) < intervalCount*minPollInterval; time.Sleep(50 * time.Millisecond) {
			infos, err := f.standby.List(ctx, "")
			require.NoError(t, err)
			for _, info := range infos {
				require.Less(t, info.Lag, 2200*time.Millisecond)
			}
		}
		// Each of the three nodes syncs once for the data, and once for the index pages.
		require.InDelta(t, 3*2*intervalCount, f.source.syncCount.Load()-initialCount, 3*2)
		require.LessOrEqual(t, f.standby.syncCount.Load()-initialStandbyCount, int64(3*(intervalCount+1)))
	})
}

func TestBurstDefersHeadsWithoutAFailure(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		f.writeBlocks(1)
		f.createStandby()
		f.waitForPresent()
		burstContext, endBurst := context.WithCancel(f.ctx)
		defer endBurst()
		schedulingtest.StartBurst(burstContext, f.source.nodes.GetNode("n0").Scheduler)
		instant := f.writeBlocks(1)
		time.Sleep(15 * minPollInterval)
		info := f.waitForStandby("is listed", func(Info) bool { return true })
		require.Equal(t, Following, info.State)
		require.Less(t, info.Watermark, instant)
		endBurst()
		require.Zero(t, f.waitForPresent().GuardCount)
		f.requireHistory()
	})
}

func TestCallsShareTheProbesOfAnUnreachablePeer(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		heal := f.cutLink()
		errs := make([]error, 100)
		var calls sync.WaitGroup
		for index := range errs {
			calls.Go(func() {
				time.Sleep(time.Duration(index) * 10 * time.Millisecond)
				_, errs[index] = callPeer[struct{}](f.ctx, f.standby.Service, f.source.name, peerTimeout, probeMethod, struct{}{})
			})
		}
		time.Sleep(peerTimeout / 2)
		require.Less(t, f.refusedDialCount.Load(), int64(len(errs)))
		heal()
		calls.Wait()
		require.NoError(t, errors.Join(errs...))
	})
}
