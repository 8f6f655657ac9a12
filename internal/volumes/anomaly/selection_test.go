package anomaly

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/anomaly/anomalytest"
)

func TestAdjacentArchiveDoesNotHideEncryption(t *testing.T) {
	attack := newEncryption(100*time.Hour, 10*time.Second)
	for _, archiveOffset := range []time.Duration{-11 * time.Minute, -5 * time.Minute, 0, attack.Duration, time.Minute} {
		archive := newEncryption(attack.Offset+archiveOffset, 10*time.Minute)
		archive.OverwrittenShare = 0
		background := steadyLoad
		background.BytesPerSecond /= 10
		findings := analyzeLoads(t, background, attack, archive).Findings
		require.Len(t, findings, 1, archiveOffset)
		require.Equal(t, KindPossibleEncryption, findings[0].Kind, archiveOffset)
		require.True(t, findings[0].RestoreTime.Before(anomalytest.EarliestTime.Add(attack.Offset+onsetResolution)), archiveOffset)
	}
}

func TestConcurrentLogDoesNotHideEncryption(t *testing.T) {
	attack := newEncryption(100*time.Hour, 10*time.Second)
	applicationLog := load{Offset: attack.Offset, Duration: attack.Duration, BytesPerSecond: 3 * attack.BytesPerSecond}
	background := steadyLoad
	background.BytesPerSecond /= 10
	findings := analyzeLoads(t, background, attack, applicationLog).Findings
	require.NotEmpty(t, findings)
	require.Equal(t, KindPossibleEncryption, findings[0].Kind)
}

func TestRestoredFindingsDoNotDisplaceAnOpenOne(t *testing.T) {
	for _, drillCount := range []int{maxFindingCount, 40} {
		attack := newEncryption(time.Duration(drillCount/2)*3*time.Hour+90*time.Minute, 10*time.Second)
		source := &anomalytest.Source{Loads: []load{steadyLoad, attack}}
		for index := range drillCount {
			drill := newEncryption(time.Duration(index+1)*3*time.Hour, time.Minute)
			source.Loads = append(source.Loads, drill)
			source.Events = append(source.Events, anomalytest.NewRestoreEvent(drill.Offset+2*time.Minute, drill.Offset-time.Millisecond))
		}
		report, err := AnalyzeVolume(t.Context(), source, "orders")
		require.NoError(t, err)
		require.Len(t, report.Findings, maxFindingCount)
		open := slices.DeleteFunc(report.Findings, func(finding Finding) bool { return finding.IsRestored })
		require.Len(t, open, 1, drillCount)
		requireOnset(t, attack, open[0])
	}
}

func TestFirstAndLastOpenEncryptionAreAlwaysListed(t *testing.T) {
	first, last := newEncryption(5*time.Hour, 30*time.Second), newEncryption(160*time.Hour, 30*time.Second)
	loads := []load{steadyLoad, first, last}
	for index := range maxFindingCount {
		loads = append(loads, newEncryption(time.Duration(index+1)*10*time.Hour, 5*time.Minute))
	}
	findings := analyzeLoads(t, loads...).Findings
	requireOnset(t, first, findings[0])
	requireOnset(t, last, findings[maxFindingCount-1])
}
