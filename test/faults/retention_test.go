package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

const (
	oneDay            = 24 * time.Hour
	promisedRetention = 7 * oneDay
)

// TestDefaultRetentionKeepsSevenDays advances all clocks from one period of writes, faults and collections to the next.
// The periods start at fixed distances, so from the eighth day on, the limit of the retention passes through recorded writes.
func TestDefaultRetentionKeepsSevenDays(t *testing.T) {
	t.Parallel()
	options := testbed.Options{NodeCount: selectSize(5, 7), HasClockOffsets: true}
	if testbed.HasNamespaces() {
		options.DataMode = testbed.DataJournal
	}
	cluster := testbed.StartCluster(t, options)
	checker, injector := newTimelineChecker(t, cluster, *firstSeed), cluster.NewInjector(*firstSeed)
	getHorizon := func() clock.Timestamp { return cluster.Clock.Read().Time.Add(-promisedRetention) }
	checker.mayRefuse = func(instant clock.Timestamp, _ error) bool { return instant < getHorizon() }
	held := startTimelineVolume(t, cluster, "held", cluster.Nodes[0], 200*time.Millisecond)
	cluster.CLI.Run(t, "volume", "hold", held.name)
	deleted := fillVolume(t, cluster, "deleted", 64<<10)
	cluster.CLI.Run(t, "volume", "delete", deleted.name)
	var volumes []*timelineVolume
	for index := range selectSize(2, 4) {
		volumes = append(volumes, startTimelineVolume(t, cluster, fmt.Sprintf("volume-%d", index), cluster.Nodes[3+index], 20*time.Millisecond))
	}
	start := cluster.Clock.Read()
	waitForWrites(volumes, 10)
	snapshotTime := cluster.Clock.Read().Time
	cluster.CLI.Run(t, "snapshot", "create", volumes[0].name, "first-day", "--at", snapshotTime.String())
	overwritten := volumes[0].generateBlock(2 * uint64(len(volumes[0].listChanges()))) // The next even write replaces it.
	harness.WaitUntil(t, "a write after the snapshot is in the pool", func() bool { return cluster.IsInPacks(overwritten) })
	getOldestInstant := func() clock.Timestamp { return max(start.Time, getHorizon().Add(time.Second)) }
	// An outage of the whole cluster delays expiry by its length, which is less than the test's.
	getExpiredLimit := func() clock.Timestamp { return getHorizon().Add(-time.Since(start.MachineTime) - time.Minute) }

	period, faultPeriod := selectSize(oneDay, 12*time.Hour), selectSize(7*oneDay, 12*time.Hour)
	var deletedCopyCount uint64
	for age := period; age <= selectSize(8*oneDay, 9*oneDay); age += period {
		cluster.Clock.AdvanceTime(start.Time.Add(age).Sub(cluster.Clock.Read().Time))
		cluster.Clock.WaitUntilFollowed(cluster.Nodes...)
		checkHistory := func() {
			waitForWrites(volumes, 10)
			expired := clock.Interval{Earliest: start.Time, Latest: getExpiredLimit()}
			result, err := cluster.Client.CollectGarbage(harness.NewContext(t), &varvev1.CollectGarbageRequest{})
			require.NoError(t, err)
			deletedCopyCount += result.DeletedCopyCount
			for _, v := range volumes {
				checker.checkInstant(v, getOldestInstant(), accessByView)
				if expired.Earliest < expired.Latest {
					for _, instant := range []clock.Timestamp{expired.Latest, checker.selectBusyInstant(v, expired)} {
						require.True(t, checker.checkInstant(v, instant, accessByClone), "instant %s of %s has not expired", instant, v.name)
					}
				}
			}
			checker.checkRanges(volumes, selectSize(3, 15), clock.Interval{Earliest: getOldestInstant(), Latest: cluster.Clock.Read().Time})
		}
		checkHistory()
		// The present of this volume keeps depending on blocks whose original instants expire.
		checker.checkInstant(volumes[1], max(snapshotTime, getHorizon().Add(2*time.Second)), accessByRestore)
		if age == promisedRetention-period {
			cluster.CLI.Run(t, "volume", "undelete", deleted.name)
			deleted.requireContent(t, cluster.Nodes[1])
		}
		if age%faultPeriod == 0 {
			injector.RunRound()
			checkHistory()
		}
	}

	cluster.Clock.AdvanceTime(oneDay)
	for _, v := range volumes {
		harness.WaitUntil(t, "history expires without a command", func() bool {
			return clock.FromTime(cluster.CLI.ShowVolume(t, v.name).EarliestTime) > getExpiredLimit().Add(-time.Hour)
		})
	}
	checker.checkRanges(volumes, selectSize(10, 100), clock.Interval{Earliest: getHorizon(), Latest: cluster.Clock.Read().Time})
	require.False(t, checker.checkInstant(held, snapshotTime, accessByClone), "history has expired despite a hold")
	actual, err := checker.readState(volumes[0], cluster.Nodes[0], accessByClone, &varvev1.Instant{Kind: &varvev1.Instant_Snapshot{Snapshot: "first-day"}})
	require.NoError(t, err)
	require.NoError(t, checkExactness(volumes[0].listChanges(), snapshotTime, actual))
	collectGarbageUntil(t, cluster, func(*varvev1.ClusterStatus) bool { return !cluster.IsInPacks(overwritten) })
	checkWallClockStepExpiresNothing(checker, volumes)
	cluster.RequireCleanScrub()
	t.Logf("result: %d faults, %d exact states, %d expired instants, %d deleted copies",
		injector.FaultCount, checker.exactCount.Load(), checker.refusedCount.Load(), deletedCopyCount)
}

func checkWallClockStepExpiresNothing(checker *timelineChecker, volumes []*timelineVolume) {
	const step = 30 * oneDay
	cluster := checker.cluster
	before := cluster.Clock.Read().Time
	cluster.Clock.StepWallClocks(step, cluster.Nodes...)
	cluster.Clock.WaitUntilFollowed(cluster.Nodes...)
	waitForWrites(volumes, 10)
	cluster.CLI.Run(checker.t, "cluster", "gc")
	checker.mayRefuse = func(instant clock.Timestamp, _ error) bool {
		return instant < cluster.Clock.Read().Time.Add(-step-promisedRetention)
	}
	checker.checkRanges(volumes, selectSize(3, 15), clock.Interval{Earliest: before.Add(-promisedRetention), Latest: before.Add(-oneDay - time.Hour)})
}
