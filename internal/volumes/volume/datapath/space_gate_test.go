package datapath

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership/membershiptest"
	"github.com/varve-storage/varve/internal/cluster/space"
)

func TestNextWriterContinuesRefusalUntilRestoreOrExpiry(t *testing.T) {
	manual := clocktest.NewManual(clock.Timestamp(time.Hour))
	core := &writerCore{config: Config{Clock: manual, Members: membershiptest.NewView()}}
	refused := spaceGate{
		writerCore: core, refusal: space.ErrRateExceeded, rateTime: time.Now(), lastRefusal: time.Now(),
		refusedRate: catalog.WriteRate{RecentBytesPerSecond: 1 << 20},
	}
	var volume catalog.Volume
	refused.saveRate(&volume)
	loadGate := func(volume catalog.Volume) *spaceGate {
		next := &spaceGate{writerCore: core}
		next.loadRate(volume)
		return next
	}
	manual.Advance(time.Second)
	require.True(t, loadGate(volume).hasRecentRefusal())
	require.Equal(t, refused.refusedRate, loadGate(volume).refusedRate)

	restored := volume
	restored.LastRestore.UndoTime = manual.ReadInterval().Earliest
	require.False(t, loadGate(restored).hasRecentRefusal())
	manual.Advance(refusalExpiry)
	require.False(t, loadGate(volume).hasRecentRefusal())
}

func TestOnlyARefusalForTheRateEndsWithAMargin(t *testing.T) {
	// Of 40 MiB of protected space, the rate is refused below 10 MiB, and the margin is 10 MiB.
	rate := catalog.WriteRate{RecentBytesPerSecond: 3 << 20}
	checkFreeSpace := func(gate *spaceGate, freeBytes int64) error {
		return gate.checkLevel(space.Level{IsKnown: true, CapacityBytes: 320 << 20, FreeBytes: freeBytes, MaxWriteBytes: freeBytes / 2}, 1)
	}
	core := &writerCore{logger: slog.New(slog.DiscardHandler), config: Config{
		Clock: clocktest.NewManual(clock.Timestamp(time.Hour)), Members: membershiptest.NewView(),
		Budget: &Budget{refusedWriteCount: prometheus.NewCounter(prometheus.CounterOpts{Name: "refused_total"})},
	}}
	for cause, expected := range map[error]error{space.ErrRateExceeded: space.ErrRateExceeded, space.ErrFull: nil} {
		first, earlier := &spaceGate{writerCore: core, rate: rate, rateTime: time.Now()}, &ticket{needsPoolSpace: true}
		require.NoError(t, checkFreeSpace(first, 11<<20))
		first.recordRefusal(&ticket{}, cause)
		first.firstRefusal = first.firstRefusal.Add(-refusalDuration)
		first.recordRefusal(&ticket{}, space.ErrFull)
		first.recordAdmission(earlier)
		var volume catalog.Volume
		first.saveRate(&volume)
		next := &spaceGate{writerCore: core}
		next.loadRate(volume)
		for _, gate := range []*spaceGate{first, next} {
			require.ErrorIs(t, checkFreeSpace(gate, 9<<20), space.ErrRateExceeded)
			require.Equal(t, expected, checkFreeSpace(gate, 19<<20))
			require.NoError(t, checkFreeSpace(gate, 21<<20))
		}
	}
}
