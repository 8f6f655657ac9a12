package ui

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"net/url"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/anomaly"
)

const (
	queryTimeout = 15 * time.Second
	maxBarCount  = 240
)

// Cluster is the read-only part of client.Client that the page uses.
type Cluster interface {
	anomaly.Source
	GetStatus(context.Context, *varvev1.GetStatusRequest, ...grpc.CallOption) (*varvev1.ClusterStatus, error)
	ListAllVolumes(context.Context, *varvev1.ListVolumesRequest) ([]*varvev1.Volume, error)
	ListAllMoves(context.Context, *varvev1.ListMovesRequest) ([]*varvev1.Move, error)
}

// queryFunc is a handler that responds with its result as JSON, or with its error as plain text.
type queryFunc func(ctx context.Context, parameters url.Values) (any, error)

func (query queryFunc) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), queryTimeout)
	defer cancel()
	result, err := query(ctx, request.URL.Query())
	switch outcome := status.Convert(err); outcome.Code() {
	case codes.OK:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(result) // A write error means that the browser has disconnected.
	case codes.InvalidArgument, codes.OutOfRange:
		http.Error(w, outcome.Message(), http.StatusBadRequest)
	case codes.NotFound:
		http.Error(w, outcome.Message(), http.StatusNotFound)
	default:
		http.Error(w, outcome.Message(), http.StatusBadGateway)
	}
}

// jsonMessage adapts an API message to encoding/json.
type jsonMessage struct{ proto.Message }

func (m jsonMessage) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(m.Message)
}

type queryServer struct{ cluster Cluster }

func (s queryServer) getStatus(ctx context.Context, _ url.Values) (any, error) {
	clusterStatus, err := s.cluster.GetStatus(ctx, &varvev1.GetStatusRequest{})
	return jsonMessage{clusterStatus}, err
}

func (s queryServer) listVolumes(ctx context.Context, _ url.Values) (any, error) {
	volumes, err := s.cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{})
	return jsonMessage{&varvev1.ListVolumesResponse{Volumes: volumes}}, err
}

func (s queryServer) listMoves(ctx context.Context, _ url.Values) (any, error) {
	moves, err := s.cluster.ListAllMoves(ctx, &varvev1.ListMovesRequest{})
	return jsonMessage{&varvev1.MoveList{Moves: moves}}, err
}

// getHistory takes a GetHistoryRequest, as JSON, in the parameter "request", and selects its step.
func (s queryServer) getHistory(ctx context.Context, parameters url.Values) (any, error) {
	request := &varvev1.GetHistoryRequest{}
	if err := protojson.Unmarshal([]byte(parameters.Get("request")), request); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "invalid parameter \"request\": %v", err)
	}
	// A request for a single bucket returns the retained part of the interval.
	request.Step = durationpb.New(math.MaxInt64)
	retained, err := s.cluster.GetHistory(ctx, request)
	if err != nil {
		return nil, err
	}
	request.To, request.Step = retained.To, durationpb.New(selectStep(retained.To.AsTime().Sub(retained.From.AsTime())))
	history, err := s.cluster.GetHistory(ctx, request)
	if err != nil {
		return nil, err
	}
	report, err := anomaly.AnalyzeVolume(ctx, s.cluster, request.Name)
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
