package ui

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/anomaly/anomalytest"
)

const markup = `<b id="markup">&amp;</b>`

// fakeCluster has 12,000 volumes, each with a daily load cycle and one encryption.
type fakeCluster struct {
	anomalytest.Source
	isUnreachable atomic.Bool
}

func newFakeCluster() *fakeCluster {
	c := &fakeCluster{}
	for offset := time.Duration(0); offset < anomalytest.Retention; offset += time.Hour {
		phase := math.Sin(offset.Hours() * math.Pi / 12)
		c.Loads = append(c.Loads, anomalytest.Load{Offset: offset, Duration: time.Hour, BytesPerSecond: 5e6 + 3e6*phase, OverwrittenShare: 0.4 - 0.1*phase})
	}
	c.Loads = append(c.Loads, anomalytest.Load{
		Offset: 137*time.Hour + 754500*time.Millisecond, Duration: 160 * time.Minute, BytesPerSecond: 14e6, IncompressibleShare: 1, OverwrittenShare: 1,
	})
	c.Events = []*varvev1.HistoryEvent{
		{Time: anomalytest.NewTimestamp(46 * time.Hour), Kind: "attach", Detail: "node east-2"},
		{Time: anomalytest.NewTimestamp(94 * time.Hour), Kind: "snapshot", Detail: markup},
	}
	return c
}

func (c *fakeCluster) GetStatus(context.Context, *varvev1.GetStatusRequest, ...grpc.CallOption) (*varvev1.ClusterStatus, error) {
	if c.isUnreachable.Load() {
		return nil, status.Error(codes.Unavailable, markup)
	}
	result := &varvev1.ClusterStatus{
		Cluster: c.GetClusterName(), Healthy: true, CatalogAvailable: true,
		VolumeCount: 12_000, LogicalBytes: 12_000 * 200 << 30, UniqueBytes: 9 << 40, PhysicalBytes: 10 << 40,
	}
	for index := range 5 {
		result.Nodes = append(result.Nodes, &varvev1.NodeStatus{
			Name: fmt.Sprint("east-", index), Zone: fmt.Sprint("rack-", index), State: "up",
			AttachedVolumeCount: 2400, PhysicalBytes: 2 << 40, CapacityBytes: 8 << 40,
		})
	}
	return result, nil
}

func (*fakeCluster) ListAllVolumes(context.Context, *varvev1.ListVolumesRequest) (volumes []*varvev1.Volume, _ error) {
	for index := range 12_000 {
		volumes = append(volumes, &varvev1.Volume{
			Name: fmt.Sprintf("orders-%05d", index), SizeBytes: 200 << 30, Retention: durationpb.New(anomalytest.Retention),
			AttachedNode: fmt.Sprint("east-", index%5), Labels: map[string]string{"team": "shop"},
		})
	}
	volumes[len(volumes)-1].Labels["note"] = markup
	return volumes, nil
}

func (*fakeCluster) ListAllMoves(context.Context, *varvev1.ListMovesRequest) ([]*varvev1.Move, error) {
	return []*varvev1.Move{{
		Volume: "search", Direction: "outgoing", Peer: "west", State: "hydrating",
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
