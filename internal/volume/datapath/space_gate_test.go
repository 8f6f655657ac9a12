package datapath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/clock/clocktest"
	"github.com/varve-storage/varve/internal/membership/membershiptest"
	"github.com/varve-storage/varve/internal/space"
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
