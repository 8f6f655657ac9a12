package ui

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"net/url"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/hint"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/volumes/anomaly"
)

const (
	queryTimeout       = 10 * time.Second
	maxClosedMoveCount = 50
	maxBarCount        = 240
)

// Cluster is the read-only part of client.Client that the page uses.
type Cluster interface {
	anomaly.Source
	GetStatus(context.Context, *varvev1.GetStatusRequest, ...grpc.CallOption) (*varvev1.ClusterStatus, error)
	ListAllVolumes(context.Context, *varvev1.ListVolumesRequest) ([]*varvev1.Volume, error)
	client.MoveLister
}

type queryFunc func(ctx context.Context, cluster Cluster, parameters url.Values) (any, error)

type queryServer struct{ clusters []Cluster }

// newHandler runs query on the cluster in the parameter "cluster", or on the first one.
func (s queryServer) newHandler(query queryFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		name := request.URL.Query().Get("cluster")
		index := slices.IndexFunc(s.clusters, func(cluster Cluster) bool { return name == "" || cluster.GetClusterName() == name })
		if index < 0 {
			writeResponse(w, "", nil, status.Errorf(codes.NotFound, "the configuration has no cluster %q", name))
			return
		}
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		timeout := time.AfterFunc(queryTimeout, cancel)
		defer timeout.Stop()
		result, err := query(ctx, monitoredCluster{s.clusters[index], timeout}, request.URL.Query())
		if err != nil && ctx.Err() != nil {
			err = status.Errorf(codes.DeadlineExceeded, "the cluster has not answered for %s: %s", queryTimeout, status.Convert(err).Message())
		}
		writeResponse(w, s.clusters[index].GetClusterName(), result, err)
	}
}

// monitoredCluster restarts the timeout of a query at each answer. A timeline takes several
// calls, and each takes seconds while the node of the volume's writer is unreachable.
type monitoredCluster struct {
	Cluster
	timeout *time.Timer
}

func (c monitoredCluster) GetHistory(ctx context.Context, request *varvev1.GetHistoryRequest, options ...grpc.CallOption) (*varvev1.History, error) {
	defer c.timeout.Reset(queryTimeout)
	return c.Cluster.GetHistory(ctx, request, options...)
}

// writeResponse writes result as JSON, or err as plain text.
func writeResponse(w http.ResponseWriter, clusterName string, result any, err error) {
	w.Header().Set("Varve-Query", "answered") // The page distinguishes this from the 404 of a later server on the same port.
	outcome := status.Convert(err)
	message := hint.AddCluster(outcome.Message(), clusterName)
	switch outcome.Code() {
	case codes.OK:
		w.Header().Set("Content-Type", "application/json")
		output := hint.Writer{Output: w, GetClusterName: func() string { return clusterName }}
		_ = json.NewEncoder(output).Encode(result) // A write error means that the browser has disconnected.
	case codes.InvalidArgument, codes.OutOfRange:
		http.Error(w, message, http.StatusBadRequest)
	case codes.NotFound:
		http.Error(w, message, http.StatusNotFound)
	default:
		http.Error(w, message, http.StatusBadGateway)
	}
}

// jsonMessage adapts an API message to encoding/json.
type jsonMessage struct{ proto.Message }

func (m jsonMessage) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(m.Message)
}

func (s queryServer) listClusters(context.Context, Cluster, url.Values) (any, error) {
	var names []string
	for _, cluster := range s.clusters {
		names = append(names, cluster.GetClusterName())
	}
	return names, nil
}

func getStatus(ctx context.Context, cluster Cluster, _ url.Values) (any, error) {
	clusterStatus, err := cluster.GetStatus(ctx, &varvev1.GetStatusRequest{})
	return jsonMessage{clusterStatus}, err
}

func listVolumes(ctx context.Context, cluster Cluster, parameters url.Values) (any, error) {
	volumes, err := cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{Selector: parameters.Get("selector")})
	return jsonMessage{&varvev1.ListVolumesResponse{Volumes: volumes}}, err
}

func listMoves(ctx context.Context, cluster Cluster, _ url.Values) (any, error) {
	moves, err := cluster.ListAllMoves(ctx, &varvev1.ListMovesRequest{IncludeClosed: true, MaxClosedCount: maxClosedMoveCount})
	return jsonMessage{&varvev1.MoveList{Moves: moves}}, err
}

// getHistory takes a GetHistoryRequest, as JSON, in the parameter "request", and selects its step.
// For a volume that has left the cluster, it returns that move.
func getHistory(ctx context.Context, cluster Cluster, parameters url.Values) (any, error) {
	request := &varvev1.GetHistoryRequest{}
	if err := protojson.Unmarshal([]byte(parameters.Get("request")), request); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "invalid parameter \"request\": %v", err)
	}
	// A request for a single bucket returns the retained part of the interval.
	request.Step = durationpb.New(math.MaxInt64)
	retained, err := cluster.GetHistory(ctx, request)
	if status.Code(err) == codes.NotFound {
		if move := client.FindDeparture(ctx, cluster, request.Name); move != nil {
			return map[string]jsonMessage{"departure": {move}}, nil
		}
	}
	if err != nil {
		return nil, err
	}
	request.To, request.Step = retained.To, durationpb.New(selectStep(retained.To.AsTime().Sub(retained.From.AsTime())))
	history, err := cluster.GetHistory(ctx, request)
	if err != nil {
		return nil, err
	}
	report, err := anomaly.AnalyzeVolume(ctx, cluster, request.Name)
	return struct {
		History jsonMessage `json:"history"`
		anomaly.Report
	}{jsonMessage{history}, report}, err
}

// selectStep returns a round bucket width that divides duration into at most maxBarCount buckets.
func selectStep(duration time.Duration) time.Duration {
	for _, unit := range []time.Duration{10 * time.Millisecond, time.Second, time.Minute} {
		for _, factor := range []int64{1, 2, 5, 10, 20, 30} {
			if step := time.Duration(factor) * unit; step*maxBarCount >= duration {
				return step
			}
		}
	}
	return (duration / maxBarCount).Truncate(time.Hour) + time.Hour
}
