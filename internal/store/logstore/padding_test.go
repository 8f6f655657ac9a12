package logstore

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/fileio/fileiotest"
)

func TestPagesAreUsedOnlyWhereSectorsAreSlower(t *testing.T) {
	const length, sectorSize = 4200, 512
	for sectorDuration, expected := range map[time.Duration]int{90: 4608, 110: 4608, 200: 8192} {
		var selector paddingSelector
		for range 3 * paddingSampleCount {
			durations := map[int]time.Duration{4608: sectorDuration, 8192: 100}
			selector.recordCommit(length, durations[selector.computeWriteLength(length, sectorSize)])
		}
		require.Equal(t, expected, selector.computeWriteLength(length, sectorSize))
	}
}

func (s testStore) getWrittenBytes() float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(s.metrics.writtenBytes)
	families, err := registry.Gather()
	require.NoError(s.t, err)
	return families[0].GetMetric()[0].GetCounter().GetValue()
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
	sectorLength := new(paddingSelector).computeWriteLength(entryHeaderSize+bodySize, store.activeFile.sectorSize)
	require.EqualValues(t, commitCount/2*(sectorLength+2*pageSize), store.getWrittenBytes()-before)
	for _, stored := range store.segments[testSegment].locations {
		require.Zero(t, stored.offset%pageSize)
	}
	require.NoError(t, store.Close())
	store = openRealStore(t, disk, firstBoot+1)
	store.requireRecords(testSegment, commitCount)
	require.Equal(t, IntegrityUnknown, store.sealAndVerify(testSegment).Integrity)
}

func TestSmallBatchOvertakesQueuedLargeOnes(t *testing.T) {
	const largeCount = 8
	disk := fileiotest.NewFS(t)
	store := openRealStore(t, disk, firstBoot, testSegment, otherSegment)
	_, resume := store.stallAppends(disk, keepDescriptor)
	for sequence := id.Sequence(1); sequence <= largeCount; sequence++ {
		require.NoError(t, store.startAppend(otherSegment, newBatch(sequence, MaxBodySize), 0, func(error) {}))
	}
	require.NoError(t, store.startAppend(testSegment, newBatch(4, 5000), 0, func(error) {}))
	store.mutex.Lock()
	nextEntryCount := len(store.queue[0].entries)
	store.mutex.Unlock()
	require.Equal(t, 4, nextEntryCount, "sequences 2 to 4, and one large batch")
	resume()
	store.requireRecords(otherSegment, largeCount)
	store.requireRecords(testSegment, 4)
}
