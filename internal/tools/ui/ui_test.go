package ui

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/volumes/anomaly/anomalytest"
)

const (
	markup       = `<b id="markup">&amp;</b>`
	attackOffset = 137*time.Hour + 754500*time.Millisecond
)

// fakeCluster has 12,000 volumes, each with a daily load cycle and one encryption.
type fakeCluster struct {
	anomalytest.Source
	// mutex guards the loads and events.
	mutex                                                               sync.RWMutex
	name                                                                string
	isUnreachable, hasDownNode, lacksCatalog, isMoveAborted, isAttacked atomic.Bool
}

func newFakeCluster() *fakeCluster {
	c := &fakeCluster{name: "east"}
	for offset := time.Duration(0); offset < anomalytest.Retention; offset += time.Hour {
		phase := math.Sin(offset.Hours() * math.Pi / 12)
		c.Loads = append(c.Loads, anomalytest.Load{Offset: offset, Duration: time.Hour, BytesPerSecond: 5e6 + 3e6*phase, OverwrittenShare: 0.4 - 0.1*phase})
	}
	c.Loads = append(c.Loads, anomalytest.Load{
		Offset: attackOffset, Duration: 160 * time.Minute, BytesPerSecond: 14e6, IncompressibleShare: 1, OverwrittenShare: 1,
	})
	c.Events = []*varvev1.HistoryEvent{
		{Time: anomalytest.NewTimestamp(46 * time.Hour), Kind: "attach", Detail: "node east-2"},
		{Time: anomalytest.NewTimestamp(94 * time.Hour), Kind: "snapshot", Detail: markup},
	}
	return c
}

func (c *fakeCluster) GetClusterName() string { return c.name }

func (c *fakeCluster) addEvents(events ...*varvev1.HistoryEvent) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.Events = append(c.Events, events...)
}

func (c *fakeCluster) GetHistory(ctx context.Context, request *varvev1.GetHistoryRequest, _ ...grpc.CallOption) (*varvev1.History, error) {
	if c.isUnreachable.Load() {
		return nil, status.Error(codes.Unavailable, markup)
	}
	if request.Name == "search" && c.name == "east" {
		return nil, status.Error(codes.NotFound, "not found")
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.Source.GetHistory(ctx, request)
}

func (c *fakeCluster) GetStatus(context.Context, *varvev1.GetStatusRequest, ...grpc.CallOption) (*varvev1.ClusterStatus, error) {
	if c.isUnreachable.Load() {
		return nil, status.Error(codes.Unavailable, markup)
	}
	result := &varvev1.ClusterStatus{
		Cluster: c.GetClusterName(), Healthy: true, CatalogAvailable: !c.lacksCatalog.Load(),
		VolumeCount: 12_000, LogicalBytes: 12_000 * 200 << 30, UniqueBytes: 9 << 40, PhysicalBytes: 10 << 40,
		StandbyCount: 4000, MaxStandbyLagSeconds: 6.5,
	}
	for index := range 5 {
		result.Nodes = append(result.Nodes, &varvev1.NodeStatus{
			Name: fmt.Sprint("east-", index), Zone: fmt.Sprint("rack-", index), State: "up", Version: "0.2.0",
			AttachedVolumeCount: 2400, PhysicalBytes: 3 << 39, LogBytes: 1 << 39, CapacityBytes: 8 << 40,
		})
	}
	if c.isAttacked.Load() {
		result.PossiblyEncryptedVolumes = []string{"orders-07000"}
	}
	if c.hasDownNode.Load() {
		result.Healthy, result.Nodes[4] = false, &varvev1.NodeStatus{Name: "east-4", State: "down", AttachedVolumeCount: 2400}
	}
	return result, nil
}

func (*fakeCluster) ListAllVolumes(_ context.Context, request *varvev1.ListVolumesRequest) (volumes []*varvev1.Volume, _ error) {
	for index := range 12_000 {
		volumes = append(volumes, &varvev1.Volume{
			Name: fmt.Sprintf("orders-%05d", index), SizeBytes: 200 << 30, Retention: durationpb.New(anomalytest.Retention),
			AttachedNode: fmt.Sprint("east-", index%5), Labels: map[string]string{"team": "shop", "env": []string{"prod", "prod-test", "prod-test"}[index%3]},
			LiveBytes: uint64(40+index%97) << 30, HistoryBytes: uint64(9+index%500) << 30, WrittenBytesPerSecond: uint64(index%31) << 19,
		})
	}
	volumes[len(volumes)-1].Labels["note"] = markup
	selector, err := labels.ParseSelector(request.Selector)
	return slices.DeleteFunc(volumes, func(volume *varvev1.Volume) bool { return !selector.Matches(volume.Labels) }), err
}

func (c *fakeCluster) ListAllMoves(_ context.Context, request *varvev1.ListMovesRequest) ([]*varvev1.Move, error) {
	if c.isMoveAborted.Load() {
		if !request.IncludeClosed {
			return nil, nil
		}
		return []*varvev1.Move{{
			Volume: "search", Direction: "outgoing", Peer: "west", State: "aborted", Problem: "no space", EndedTime: anomalytest.NewTimestamp(0),
		}}, nil
	}
	return []*varvev1.Move{{
		Volume: "search", Direction: "outgoing", Peer: "west", State: "hydrating", ImportedTime: anomalytest.NewTimestamp(0),
		CompletedFraction: 0.62, BytesPerSecond: 900 << 20, RemainingTime: durationpb.New(84 * time.Second),
	}}, nil
}

func TestResponseStatus(t *testing.T) {
	handler, path := NewHandler(newFakeCluster())
	for _, test := range []struct {
		method, host, path string
		expected           int
	}{
		{http.MethodGet, "127.0.0.1:7480", path, http.StatusOK},
		{http.MethodGet, "[::1]:7480", path + "main.js", http.StatusOK},
		{http.MethodGet, "LocalHost", path + "api/status", http.StatusOK},
		{http.MethodGet, "example.test:7480", path + "api/status", http.StatusForbidden},
		{http.MethodGet, "localhost.example.test", path, http.StatusForbidden},
		{http.MethodGet, "", path, http.StatusForbidden},
		{http.MethodGet, "localhost", "/", http.StatusNotFound},
		{http.MethodGet, "localhost", "/api/status", http.StatusNotFound},
		{http.MethodGet, "localhost", path + "api/status?cluster=north", http.StatusNotFound},
		{http.MethodPost, "localhost", path + "api/status", http.StatusMethodNotAllowed},
		{http.MethodGet, "localhost", path + "api/history?request=invalid", http.StatusBadRequest},
		{http.MethodGet, "localhost", path + "api/history?request=" + url.QueryEscape(`{"to": "2001-01-01T00:00:00Z"}`), http.StatusBadRequest},
	} {
		request, response := httptest.NewRequest(test.method, test.path, nil), httptest.NewRecorder()
		request.Host = test.host
		handler.ServeHTTP(response, request)
		require.Equal(t, test.expected, response.Code, "%+v", test)
	}
}
