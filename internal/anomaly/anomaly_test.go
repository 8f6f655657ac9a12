package anomaly

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/anomaly/anomalytest"
)

const mebibyte = 1 << 20

type load = anomalytest.Load

var steadyLoad = load{Duration: anomalytest.Retention, BytesPerSecond: mebibyte, IncompressibleShare: 0.02, OverwrittenShare: 0.8}

func newEncryption(offset, duration time.Duration) load {
	return load{Offset: offset, Duration: duration, BytesPerSecond: 20 * mebibyte, IncompressibleShare: 1, OverwrittenShare: 1}
}

func analyzeLoads(t require.TestingT, from time.Duration, loads ...load) Report {
	source := &anomalytest.Source{Loads: loads}
	_, report, err := AnalyzeHistory(context.Background(), source, &varvev1.GetHistoryRequest{Name: "orders", From: anomalytest.NewTimestamp(from)})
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
		findings := analyzeLoads(t, 0, steadyLoad, attack).Findings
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
		findings := analyzeLoads(t, 0, steadyLoad, change).Findings
		require.Len(t, findings, 1, expected)
		require.Equal(t, expected, findings[0].Kind)
		requireOnset(t, change, findings[0])
		require.Equal(t, "varve volume restore orders --cluster east --to "+findings[0].RestoreTime.String()+" --force", findings[0].RestoreCommand)
		require.Contains(t, findings[0].FallbackCommand, Time{findings[0].RestoreTime.Add(-writebackDelay)}.String())
	}
}

func TestUnchangingLoadsHaveNoFindings(t *testing.T) {
	require.Empty(t, analyzeLoads(t, 0).Findings)
	require.Empty(t, analyzeLoads(t, 0, steadyLoad).Findings)
	require.Empty(t, analyzeLoads(t, 0, newEncryption(0, anomalytest.Retention)).Findings)
}

func TestIntervalWithinAttackReportsItsRealOnset(t *testing.T) {
	earlier, attack := newEncryption(20*time.Hour, time.Minute), newEncryption(100*time.Hour, time.Hour)
	findings := analyzeLoads(t, attack.Offset+time.Minute, steadyLoad, earlier, attack).Findings
	require.Len(t, findings, 1)
	requireOnset(t, attack, findings[0])
}

func TestAttackOnVolumeWithoutRetainedWritesIsReported(t *testing.T) {
	attack := newEncryption(100*time.Hour, time.Minute)
	findings := analyzeLoads(t, 0, attack).Findings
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
	report := analyzeLoads(t, 0, loads...)
	require.Len(t, report.Findings, maxFindingCount)
	require.Equal(t, 3, report.OmittedCount)
	requireOnset(t, attack, report.Findings[maxFindingCount-1])
}

func TestRestoreTimePrecedesJournalCommitsOnIdleVolume(t *testing.T) {
	commits := load{Offset: 100 * time.Hour, Duration: 45 * time.Second, BytesPerSecond: 20_000}
	findings := analyzeLoads(t, 0, commits, newEncryption(commits.Offset+commits.Duration, time.Second)).Findings
	require.Len(t, findings, 1)
	firstCommit := anomalytest.EarliestTime.Add(commits.Offset)
	require.WithinRange(t, findings[0].RestoreTime.Time, firstCommit.Add(-time.Second), firstCommit)
}
