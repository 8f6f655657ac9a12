package logstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/fileio/fileiotest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/sys/scheduling/schedulingtest"
)

func TestSectorsAreUsedOnlyUnderCongestionAndWhereTheyAreNotSlow(t *testing.T) {
	const length = 4608
	for sectorDuration, expected := range map[time.Duration]bool{90: false, 110: false, 200: true} {
		var selector paddingSelector
		for range 3 * paddingSampleCount {
			usesPages := selector.selectPages(length, true)
			selector.recordCommit(length, usesPages, map[bool]time.Duration{false: sectorDuration, true: 100}[usesPages])
		}
		require.Equal(t, [2]bool{expected, expected}, [2]bool{selector.selectPages(length, true), selector.selectPages(length, true)})
		require.True(t, selector.selectPages(length, false))
	}
}

func (s testStore) getWrittenBytes() float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(s.metrics.writtenBytes)
	families, err := registry.Gather()
	require.NoError(s.t, err)
	return families[0].GetMetric()[0].GetCounter().GetValue()
}

func TestCongestedStoreWritesFewerBytes(t *testing.T) {
	const bodySize = 4126
	synctest.Test(t, func(t *testing.T) {
		scheduler := scheduling.NewScheduler(nil)
		store := openWithConfig(t, Config{FS: vfs.NewMem(), Directory: testDirectory, Boot: firstBoot, Scheduler: scheduler}, testSegment)
		store.appendRange(testSegment, 1, 2, bodySize)
		store.mutex.Lock()
		store.committer.small.padding, store.committer.small.file.writeUnit = paddingSelector{isDecided: true}, sectorSize
		store.mutex.Unlock()
		measureCommit := func(sequence id.Sequence) float64 {
			before := store.getWrittenBytes()
			store.appendRange(testSegment, sequence, sequence+1, bodySize)
			return store.getWrittenBytes() - before
		}
		require.EqualValues(t, 2*pageSize, measureCommit(2))
		schedulingtest.StartBurst(t.Context(), scheduler)
		require.EqualValues(t, pageSize+sectorSize, measureCommit(3))
	})
}

// The files are reused, so the unwritten end of each page holds entries of an earlier use.
func TestGroupsShareNoPageAndSurviveInReusedFiles(t *testing.T) {
	const commitCount, bodySize = 100, 4126
	disk := fileiotest.NewFS(t)
	store := openRealStore(t, disk, firstBoot, testSegment, otherSegment)
	for sequence := id.Sequence(1); sequence <= 24; sequence++ {
		store.appendRange(otherSegment, sequence, sequence+1, MaxBodySize)
		store.Trim(otherSegment, sequence)
	}
	before := store.getWrittenBytes()
	store.appendRange(testSegment, 1, commitCount+1, bodySize)
	sectorLength := pageSize + store.committer.small.file.writeUnit
	require.EqualValues(t, commitCount/2*(sectorLength+2*pageSize), store.getWrittenBytes()-before)
	for _, stored := range store.index.segments[testSegment].locations {
		require.Zero(t, (stored.offset-entryHeaderSize)%(sectorsPerPage*payloadSize))
	}
	require.NoError(t, store.Close())
	store = openRealStore(t, disk, firstBoot+1)
	store.requireRecords(testSegment, commitCount)
	require.Equal(t, IntegrityUnknown, store.sealAndVerify(testSegment).Integrity)
}
