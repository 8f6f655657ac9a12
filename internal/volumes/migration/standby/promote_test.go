package standby

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// requireContent compares a volume at instant, or in the present if that is zero, with the content recorded at recordedAt.
func (c *testCluster) requireContent(name string, instant, recordedAt clock.Timestamp) {
	f := c.fixture
	f.t.Helper()
	view, err := c.Volumes.AttachAt(f.ctx, volume.AttachAtRequest{Name: name, At: volume.Instant{Time: instant}})
	require.NoError(f.t, err)
	actual := make([]byte, len(f.contents[recordedAt]))
	require.NoError(f.t, blockio.Read(f.ctx, c.exporter.GetBackend(view.ID), 0, actual))
	require.True(f.t, len(actual) > 0 && bytes.Equal(f.contents[recordedAt], actual), "content of %s at %s", name, instant)
	require.NoError(f.t, c.Volumes.DetachView(f.ctx, name, view.ID))
}

// waitUntilSuperseded returns the former record of the source's volume.
func (f *fixture) waitUntilSuperseded() catalog.Volume {
	for start := time.Now(); ; time.Sleep(time.Second) {
		volumes, err := f.source.Catalog.ListVolumes(f.ctx)
		require.NoError(f.t, err)
		if current, err := f.standby.Records.progress.Get(f.ctx, volumeName); err == nil && current.Value.Promotion.IsSettled {
			require.Equal(f.t, volumeName+"-superseded-"+volumes[0].ID.String(), volumes[0].Name)
			require.True(f.t, volumes[0].Hold && volumes[0].Attachment == nil)
			return volumes[0]
		}
		require.Less(f.t, time.Since(start), waitTimeout)
	}
}

func TestPromotionWithARunningSourceFencesItAndLosesNothing(t *testing.T) {
	runWithClusters(t, 2*time.Minute, version.MaxCluster, func(t *testing.T, f *fixture) {
		first := f.writeBlocks(10)
		f.createStandby()
		f.waitForPresent()
		original, err := f.source.Catalog.GetVolumeByName(f.ctx, volumeName)
		require.NoError(t, err)
		last, writer := f.writeBlocks(10), f.source.attachVolume(volumeName)
		result, err := f.standby.Promote(f.ctx, PromoteRequest{Names: []string{volumeName}})
		require.NoError(t, err)
		require.Zero(t, result.UnfencedCount)
		require.Error(t, blockio.Read(f.ctx, writer, 0, make([]byte, block.Size)))
		f.standby.requireContent(volumeName, 0, last)

		require.NotEqual(t, original.GetLineage(), f.waitUntilSuperseded().GetLineage())
		lineages, err := f.standby.ListEndedLineages(f.ctx, false)
		require.NoError(t, err)
		require.Equal(t, map[id.Lineage]string{original.GetLineage(): f.standby.name}, lineages)
		f.standby.collectGarbage()
		f.standby.requireContent(volumeName, first, first)
		_, err = f.standby.Volumes.Restore(f.ctx, volume.RestoreRequest{Name: volumeName, To: volume.Instant{Time: first}})
		require.NoError(t, err)

		_, err = f.standby.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(version.Cluster3))
		require.NoError(t, err)
		_, err = f.standby.Volumes.LockCluster(f.ctx, time.Hour)
		require.NoError(t, err)
		time.Sleep(3 * time.Minute)
		require.Empty(t, f.standby.listPins(), "the standby ends after its minimum retention, also under a lock")
		f.standby.collectGarbage()
		f.standby.requireContent(volumeName, 0, first)
	})
}

func TestSourceThatRunsAfterAllIsFencedAndKeepsItsLateWrites(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		copied := f.writeBlocks(10)
		f.createStandby()
		f.waitForPresent()
		heal := f.cutLink()
		late := f.writeBlocks(10)
		request := PromoteRequest{Names: []string{volumeName}}
		_, err := f.standby.Promote(f.ctx, request)
		require.ErrorIs(t, err, ErrSourceNotFenced)
		require.NoError(t, f.standby.checkNameFree(f.ctx, volumeName))

		request.IsSourceStopped = true
		result, err := f.standby.Promote(f.ctx, request)
		require.NoError(t, err)
		require.Equal(t, 1, result.UnfencedCount)
		require.Less(t, result.Time, late)
		_, err = f.standby.Volumes.Clone(f.ctx, volume.CloneRequest{Source: volumeName, Name: "unknown", At: volume.Instant{Time: late}})
		require.ErrorIs(t, err, volume.ErrTimeOutOfRange)
		f.waitForStandby("reports the unfenced source", func(info Info) bool { return info.State == Promoted && info.Problem != "" })

		heal()
		f.source.requireContent(f.waitUntilSuperseded().Name, 0, late)
		f.standby.collectGarbage()
		f.standby.requireContent(volumeName, 0, copied)
		require.NoError(t, f.standby.Create(f.ctx, volumeName, f.source.name), "the name is free for the reverse standby")
	})
}

func TestPromotionToAnInstantBeforeAForgeryUsesTheGuard(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		first, second := f.writeBlocks(10), f.writeBlocks(10)
		f.writeBlocks(10)
		f.createStandby()
		f.waitForPresent()
		f.forgeRoot()
		f.waitForPresent()
		_, err := f.standby.Promote(f.ctx, PromoteRequest{Names: []string{volumeName}, Time: second})
		require.NoError(t, err)
		require.NoError(t, f.standby.Delete(f.ctx, volumeName))
		f.standby.collectGarbage()
		f.standby.requireContent(volumeName, 0, second)
		f.standby.requireContent(volumeName, first, first)
	})
}

func TestInterruptedGroupPromotionContinuesAtItsInstant(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		request := PromoteRequest{Names: []string{"wal", volumeName}}
		_, err := f.source.Volumes.Create(f.ctx, volume.CreateRequest{Name: "wal", SizeBytes: 1})
		require.NoError(t, err)
		f.writeBlocks(1)
		f.createStandby()
		require.NoError(t, f.source.Create(f.ctx, "wal", f.standby.name))
		_, err = f.standby.Promote(f.ctx, request)
		require.ErrorContains(t, err, "first copy")
		time.Sleep(5 * time.Second)

		// The name is taken after the validation, while the promotion pulls the last writes.
		f.standby.onSpaceCheck.Store(new(func() bool {
			_, _ = f.standby.Volumes.Create(f.ctx, volume.CreateRequest{Name: "wal", SizeBytes: 1}) // The promotion's error shows it.
			return false
		}))
		_, err = f.standby.Promote(f.ctx, request)
		require.ErrorContains(t, err, `has a volume "wal"`)
		f.standby.onSpaceCheck.Store(nil)
		instant := f.waitForState(Promoted).Watermark

		time.Sleep(10 * time.Second)
		require.NoError(t, f.standby.Volumes.Delete(f.ctx, volume.DeleteRequest{Name: "wal"}))
		_, err = f.standby.Volumes.Purge(f.ctx, "wal")
		require.NoError(t, err)
		for _, other := range []PromoteRequest{{Names: []string{volumeName}}, {Names: request.Names, Time: instant - 1}} {
			_, err = f.standby.Promote(f.ctx, other)
			require.ErrorContains(t, err, "was promoted to "+instant.String())
		}
		for range 2 {
			result, err := f.standby.Promote(f.ctx, request)
			require.NoError(t, err)
			require.Equal(t, instant, result.Time)
		}
		_, err = f.standby.Volumes.Get(f.ctx, "wal")
		require.NoError(t, err)
	})
}

// The catch-up call of the first member fails, and its last head precedes a write and the fence of the second.
func TestGroupWaitsUntilEveryMemberHasTheLastFence(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		_, err := f.source.Volumes.Create(f.ctx, volume.CreateRequest{Name: "another", SizeBytes: 1})
		require.NoError(t, err)
		require.NoError(t, f.source.Create(f.ctx, "another", f.standby.name))
		f.createStandby()
		time.Sleep(5 * time.Second)
		members, _, _, err := f.standby.listMembers(f.ctx, []string{"another", volumeName}, 0, 0)
		require.NoError(t, err)
		require.NoError(t, f.standby.fenceSources(f.ctx, members[:1], false))
		f.source.CatchUp(f.ctx, "another")
		last := f.writeBlocks(1)
		require.NoError(t, f.standby.fenceSources(f.ctx, members[1:], false))
		members[0].standby.ID++
		require.NoError(t, f.standby.waitForLastWrites(f.ctx, members))
		instant, err := selectInstant(members, 0)
		require.NoError(t, err)
		require.GreaterOrEqual(t, instant, last)
	})
}

func TestFailBackReplacesTheStandbyOfAnEarlierPromotion(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		f.writeBlocks(10)
		for range 3 {
			f.createStandby()
			f.waitForPresent()
			f.requireHistory()
			_, err := f.standby.Promote(f.ctx, PromoteRequest{Names: []string{volumeName}})
			require.NoError(t, err)
			time.Sleep(10 * time.Second)
			f.source, f.standby = f.standby, f.source
		}
	})
}

func TestGroupInstantPrecedesTheRangesThatAnyMemberRefuses(t *testing.T) {
	newMember := func(watermark clock.Timestamp, refused ...clock.Interval) *member {
		return &member{progress: progress{Head: volume.Head{Root: block.Hash{1}, EarliestTime: 10, Watermark: watermark, RefusedTimes: refused}}}
	}
	members := []*member{newMember(100, clock.Interval{Earliest: 50, Latest: 70}), newMember(90), newMember(95, clock.Interval{Earliest: 60, Latest: 92})}
	instant, err := selectInstant(members, 0)
	require.NoError(t, err)
	require.Equal(t, clock.Timestamp(49), instant)
	_, err = selectInstant(members, 80)
	require.ErrorIs(t, err, volume.ErrTimeOutOfRange)
	_, err = selectInstant(append(members, newMember(90, clock.Interval{Earliest: -5, Latest: 90})), 0)
	require.ErrorIs(t, err, volume.ErrTimeOutOfRange)
}

func TestPromotionEndsACopyInProgress(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		f.writeBlocks(1)
		f.createStandby()
		f.waitForPresent()
		heal := f.cutLink()
		f.writeBlocks(10)
		f.waitForState(Interrupted)
		healAgain := make(chan func(), 1)
		cutOnce := sync.OnceFunc(func() { healAgain <- f.cutLink() })
		f.standby.onSpaceCheck.Store(new(func() bool {
			cutOnce()
			return false
		}))
		heal()
		defer (<-healAgain)()
		time.Sleep(time.Second) // The slow path now waits for the link.
		_, err := f.standby.Promote(f.ctx, PromoteRequest{Names: []string{volumeName}, IsSourceStopped: true})
		require.NoError(t, err)
		f.waitForStandby("calls for the fence", func(info Info) bool { return strings.Contains(info.Problem, "not known to be fenced") })
	})
}

func TestPromotionWaitsNeitherForAPollNorLongForASilentSource(t *testing.T) {
	for isSourceStopped, maxVirtualDuration := range map[bool]time.Duration{false: catchUpPollInterval, true: probeTimeout + catchUpPollInterval} {
		t.Run(fmt.Sprint(isSourceStopped), func(t *testing.T) {
			runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
				f.writeBlocks(1)
				f.createStandby()
				f.waitForPresent()
				if f.writeBlocks(1); isSourceStopped {
					f.cutLink()
				}
				start := time.Now()
				_, err := f.standby.Promote(f.ctx, PromoteRequest{Names: []string{volumeName}, IsSourceStopped: isSourceStopped})
				require.NoError(t, err)
				require.Less(t, time.Since(start), maxVirtualDuration)
			})
		})
	}
}
