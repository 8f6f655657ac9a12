package anomaly

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/volumes/anomaly/anomalytest"
)

const mebibyte = 1 << 20

type load = anomalytest.Load

var steadyLoad = load{Duration: anomalytest.Retention, BytesPerSecond: mebibyte, IncompressibleShare: 0.02, OverwrittenShare: 0.8}

func newEncryption(offset, duration time.Duration) load {
	return load{Offset: offset, Duration: duration, BytesPerSecond: 20 * mebibyte, IncompressibleShare: 1, OverwrittenShare: 1}
}

func analyzeLoads(t require.TestingT, loads ...load) Report {
	source := &anomalytest.Source{Loads: loads}
	report, err := AnalyzeVolume(context.Background(), source, "orders")
	require.NoError(t, err)
	require.LessOrEqual(t, source.RequestCount.Load(), int64(3+probeRoundCount*probeCount+maxRoundCount*3*maxFindingCount))
	return report
}

func requireOnset(t require.TestingT, expected load, finding Finding) {
	lead := anomalytest.EarliestTime.Add(expected.Offset).Sub(finding.RestoreTime.Time)
	require.Greater(t, lead, -onsetResolution)
	require.Less(t, lead, 2*onsetResolution)
}

func TestOnsetInSevenDaysIsFoundToTheMillisecond(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		attack := newEncryption(time.Duration(rapid.Int64Range(int64(time.Hour), int64(160*time.Hour)).Draw(t, "offset")),
			time.Duration(rapid.IntRange(10, 20_000).Draw(t, "seconds"))*time.Second)
		attack.BytesPerSecond = rapid.Float64Range(0.5, 200).Draw(t, "rate") * mebibyte
		findings := analyzeLoads(t, steadyLoad, attack).Findings
		require.Len(t, findings, 1)
		require.Equal(t, KindPossibleEncryption, findings[0].Kind)
		requireOnset(t, attack, findings[0])
	})
}

func TestKinds(t *testing.T) {
	for expected, change := range map[Kind]load{
		KindPossibleEncryption: {IncompressibleShare: 1, OverwrittenShare: 1},
		KindIncompressibleData: {IncompressibleShare: 1},
		KindWriteBurst:         {OverwrittenShare: 1},
	} {
		change.Offset, change.Duration, change.BytesPerSecond = 50*time.Hour, time.Minute, 100*mebibyte
		findings := analyzeLoads(t, steadyLoad, change).Findings
		require.Len(t, findings, 1, expected)
		require.Equal(t, expected, findings[0].Kind)
		requireOnset(t, change, findings[0])
		require.Equal(t, "varve volume restore orders --cluster east --to "+findings[0].RestoreTime.String()+" --force", findings[0].RestoreCommand)
		require.Contains(t, findings[0].FallbackCommand, Time{findings[0].RestoreTime.Add(-writebackDelay)}.String())
	}
}

func TestUnchangingLoadsHaveNoFindings(t *testing.T) {
	require.Empty(t, analyzeLoads(t).Findings)
	require.Empty(t, analyzeLoads(t, steadyLoad).Findings)
	require.Empty(t, analyzeLoads(t, newEncryption(0, anomalytest.Retention)).Findings)
}

func getInstant(offset time.Duration) clock.Timestamp {
	return clock.FromTime(anomalytest.EarliestTime.Add(offset))
}

func TestRestoreTimeIsStableWhileHistoryGrowsAndExpires(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawOffset := func(name string, low, high time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(int64(low), int64(high)).Draw(t, name))
		}
		attack := newEncryption(drawOffset("onset", 10*time.Hour, 100*time.Hour), drawOffset("duration", 10*time.Second, time.Hour))
		commits := load{Offset: attack.Offset - 14*time.Second, Duration: 14 * time.Second, BytesPerSecond: 20_000}
		background := rapid.SampledFrom([]load{steadyLoad, commits}).Draw(t, "background")
		timeline := remoteTimeline{source: &anomalytest.Source{Loads: []load{background, attack}}}
		var restoreTimes [2]clock.Timestamp
		for index := range restoreTimes {
			from, to := drawOffset("from", 0, 9*time.Hour), drawOffset("to", attack.Offset+10*time.Second, anomalytest.Retention)
			analysis, err := AnalyzeTimeline(context.Background(), timeline, getInstant(from), getInstant(to))
			require.NoError(t, err)
			require.Len(t, analysis.Incidents, 1)
			restoreTimes[index] = analysis.Incidents[0].RestoreTime
		}
		require.Equal(t, restoreTimes[0], restoreTimes[1])
	})
}

func TestUpdatesAreCheapUntilAnAttackAndThenEqualFullAnalysis(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		attack := newEncryption(100*time.Hour, time.Duration(rapid.IntRange(10, 300).Draw(t, "seconds"))*time.Second)
		attack.BytesPerSecond = rapid.Float64Range(0.5, 200).Draw(t, "rate") * mebibyte
		source := &anomalytest.Source{Loads: []load{steadyLoad, attack}}
		ctx, timeline := context.Background(), remoteTimeline{source: source}
		var analysis Analysis
		for minute := -5; minute < 12; minute++ {
			source.RequestCount.Store(0)
			var err error
			analysis, err = UpdateAnalysis(ctx, analysis, timeline, getInstant(0), getInstant(attack.Offset+time.Duration(minute)*time.Minute))
			require.NoError(t, err)
			require.Equal(t, minute > 0, len(analysis.Incidents) > 0)
			if minute > -5 && minute <= 0 || minute > 9 {
				require.LessOrEqual(t, source.RequestCount.Load(), int64(4))
			}
		}
		expected, err := AnalyzeTimeline(ctx, timeline, getInstant(0), analysis.End)
		require.NoError(t, err)
		require.Equal(t, expected.Incidents[0].RestoreTime, analysis.Incidents[0].RestoreTime)

		source.Loads = source.Loads[:1] // The attack's writes expire.
		analysis, err = UpdateAnalysis(ctx, analysis, timeline, getInstant(0), analysis.End)
		require.NoError(t, err)
		require.Empty(t, analysis.Incidents)
	})
}

func TestFindingIsRestoredOnlyWhilePresentStateExcludesIt(t *testing.T) {
	const onset = 100 * time.Hour
	first, second := newEncryption(onset, 20*time.Second), newEncryption(onset+time.Minute, 20*time.Second)
	rollback := anomalytest.NewRestoreEvent(onset+30*time.Second, onset-time.Second)
	for name, test := range map[string]struct {
		laterEvents []*varvev1.HistoryEvent
		expected    [2]bool
	}{
		"attack resumes":     {nil, [2]bool{true, false}},
		"second rollback":    {[]*varvev1.HistoryEvent{anomalytest.NewRestoreEvent(onset+time.Hour, onset+40*time.Second)}, [2]bool{true, true}},
		"rollback is undone": {[]*varvev1.HistoryEvent{anomalytest.NewRestoreEvent(onset+time.Hour, onset+30*time.Second-1)}, [2]bool{false, true}},
		"partial rollback":   {[]*varvev1.HistoryEvent{anomalytest.NewRestoreEvent(onset+time.Hour, onset+70*time.Second)}, [2]bool{true, false}},
	} {
		source := &anomalytest.Source{Loads: []load{steadyLoad, first, second}, Events: append([]*varvev1.HistoryEvent{rollback}, test.laterEvents...)}
		report, err := AnalyzeVolume(t.Context(), source, "orders")
		require.NoError(t, err)
		require.Len(t, report.Findings, 2, name)
		for index, finding := range report.Findings {
			require.Equal(t, test.expected[index], finding.IsRestored, name)
			require.Equal(t, finding.IsRestored, finding.RestoreCommand+finding.FallbackCommand == "", name)
		}
	}
}

func TestAttackOnVolumeWithoutRetainedWritesIsReported(t *testing.T) {
	attack := newEncryption(100*time.Hour, time.Minute)
	findings := analyzeLoads(t, attack).Findings
	require.Len(t, findings, 1)
	require.Equal(t, KindPossibleEncryption, findings[0].Kind)
	requireOnset(t, attack, findings[0])
}

func TestLargerArchivesDoNotDisplaceEncryption(t *testing.T) {
	attack := newEncryption(150*time.Hour, time.Minute)
	loads := []load{steadyLoad, attack}
	for index := range maxFindingCount + 2 {
		archive := newEncryption(time.Duration(index+1)*10*time.Hour, 5*time.Minute)
		archive.OverwrittenShare = 0
		loads = append(loads, archive)
	}
	report := analyzeLoads(t, loads...)
	require.Len(t, report.Findings, maxFindingCount)
	require.Equal(t, 3, report.OmittedCount)
	requireOnset(t, attack, report.Findings[maxFindingCount-1])
}

func TestRestoreTimePrecedesJournalCommitsOnIdleVolume(t *testing.T) {
	commits := load{Offset: 100 * time.Hour, Duration: 45 * time.Second, BytesPerSecond: 20_000}
	findings := analyzeLoads(t, commits, newEncryption(commits.Offset+commits.Duration, time.Second)).Findings
	require.Len(t, findings, 1)
	firstCommit := anomalytest.EarliestTime.Add(commits.Offset)
	require.WithinRange(t, findings[0].RestoreTime.Time, firstCommit.Add(-time.Second), firstCommit)
}
