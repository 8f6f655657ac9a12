package standby

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func (c *testCluster) sendRequest(peer *testCluster, method transport.Method, request any) error {
	_, err := callPeer[any](c.fixture.ctx, c.Service, peer.name, headTimeout, method, request)
	return err
}

func (f *fixture) getStandby() (feedRequest, volume.Head) {
	standby, err := f.standby.Records.standbys.Get(f.ctx, volumeName)
	require.NoError(f.t, err)
	current, err := f.standby.Records.progress.Get(f.ctx, volumeName)
	require.NoError(f.t, err)
	return standby.Value.newRequest(), current.Value.Head
}

func TestStaleAndInvalidHeadsInARequestChangeNothing(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		f.writeBlocks(10)
		f.createStandby()
		f.waitForPresent()
		_, stale := f.getStandby()
		f.writeBlocks(10)
		f.waitForPresent()
		require.NoError(t, f.source.StopFeed(f.ctx, volumeName))
		f.waitForState(Stopped)
		feed, expected := f.getStandby()

		require.NoError(t, f.source.sendRequest(f.standby, advanceMethod, advanceRequest{Feed: feed, Head: stale}))
		for name, edit := range map[string]func(*volume.Head){
			"no root":            func(head *volume.Head) { head.Root = block.Hash{} },
			"unknown root":       func(head *volume.Head) { head.Root = block.Hash{1} },
			"future watermark":   func(head *volume.Head) { head.Watermark = math.MaxInt64 },
			"negative start":     func(head *volume.Head) { head.EarliestTime = math.MinInt64 },
			"start after end":    func(head *volume.Head) { head.EarliestTime = head.Watermark + 1 },
			"negative retention": func(head *volume.Head) { head.Retention = -1 },
			"endless retention":  func(head *volume.Head) { head.Retention = math.MaxInt64 },
			"many ranges":        func(head *volume.Head) { head.RefusedTimes = slices.Repeat([]clock.Interval{{}}, 2000) },
			"long label":         func(head *volume.Head) { head.Labels = map[string]string{"key": strings.Repeat("a", 10_000)} },
		} {
			head := expected
			head.Watermark++
			edit(&head)
			require.Error(t, f.source.sendRequest(f.standby, advanceMethod, advanceRequest{Feed: feed, Head: head}), name)
		}
		_, actual := f.getStandby()
		require.Equal(t, expected, actual)

		stale.Watermark = f.source.readTime()
		require.NoError(t, f.source.sendRequest(f.standby, advanceMethod, advanceRequest{Feed: feed, Head: stale}))
		require.Equal(t, 1, f.waitForState(Stopped).GuardCount, "an old root under a new watermark")
		f.requireHistory()
	})
}

func TestMalformedAndMisdirectedRequestsEndNoStandby(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		f.writeBlocks(10)
		f.createStandby()
		f.waitForPresent()
		feed, _ := f.getStandby()
		otherID := feedRequest{ID: feed.ID + 1, Name: feed.Name, Lineage: feed.Lineage}
		for _, method := range []transport.Method{createMethod, headMethod, endMethod, supersedeMethod, advanceMethod, catchUpMethod} {
			for _, request := range []any{nil, "text", []int{1}, otherID, headRequest{Feed: otherID}, feedRequest{ID: feed.ID, Name: "../" + volumeName}} {
				require.Error(t, f.source.sendRequest(f.standby, method, request), "%s of %v", method.Name, request)
				require.Error(t, f.standby.sendRequest(f.source, method, request), "%s of %v", method.Name, request)
			}
		}
		for _, method := range []transport.Method{endMethod, supersedeMethod} {
			require.ErrorIs(t, f.source.sendRequest(f.standby, method, feed), errStopped, method.Name)
		}

		for _, extreme := range []int64{math.MinInt64, math.MaxInt64} {
			f.writeBlocks(10)
			request := headRequest{Feed: feed, Watermark: clock.Timestamp(extreme), PutDelay: time.Duration(extreme)}
			require.NoError(t, f.standby.sendRequest(f.source, headMethod, request))
		}
		require.Zero(t, f.waitForPresent().GuardCount)
		f.requireHistory()
	})
}
