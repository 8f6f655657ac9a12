package grpcdatapath

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/interop/grpc_testing"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
)

// sendFunc starts one request, whose outcome arrives on the channel given to its connect function.
type sendFunc func(payload []byte) error

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureFanOut(b *testing.B, connect func(results chan<- error) sendFunc) {
	results, payload := make(chan error, 3), make([]byte, 4096)
	peers := []sendFunc{connect(results), connect(results), connect(results)}
	var latencies []time.Duration
	initialCPUTime := readCPUTime(b)
	for b.Loop() {
		start := time.Now()
		for _, send := range peers {
			require.NoError(b, send(payload))
		}
		for range peers {
			require.NoError(b, <-results)
		}
		latencies = append(latencies, time.Since(start))
	}
	b.ReportMetric(float64((readCPUTime(b)-initialCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
}

func BenchmarkTransport(b *testing.B) {
	method := transport.Method{Code: 1, Lane: transport.LaneLog, Name: "append"}
	measureFanOut(b, func(results chan<- error) sendFunc {
		client, server := transporttest.NewPort(b).NewEndpointPair(b)
		server.HandleInline(method, func(_ id.Node, _ []byte, responder transport.Responder) { responder.Reply() })
		return func(payload []byte) error {
			return client.Send("server", method, func(_ []byte, err error) { results <- err }, payload)
		}
	})
}

type grpcServer struct {
	grpc_testing.UnimplementedBenchmarkServiceServer
}

func (grpcServer) UnaryCall(context.Context, *grpc_testing.SimpleRequest) (*grpc_testing.SimpleResponse, error) {
	return &grpc_testing.SimpleResponse{}, nil
}

func (grpcServer) StreamingCall(stream grpc_testing.BenchmarkService_StreamingCallServer) error {
	for {
		if _, err := stream.Recv(); err != nil {
			return err
		}
		if err := stream.Send(&grpc_testing.SimpleResponse{}); err != nil {
			return err
		}
	}
}

func connectGRPC(b *testing.B) grpc_testing.BenchmarkServiceClient {
	port, server := transporttest.NewPort(b), grpc.NewServer()
	grpc_testing.RegisterBenchmarkServiceServer(server, grpcServer{})
	listener := port.Mux.Listen(pki.ServiceAPI)
	go func() { _ = server.Serve(listener) }()
	b.Cleanup(server.Stop)
	config := port.NewClientConfig(b, pki.RoleNode, pki.ServiceAPI)
	conn, err := grpc.NewClient(port.Address, grpc.WithTransportCredentials(credentials.NewTLS(config)))
	require.NoError(b, err)
	b.Cleanup(func() { _ = conn.Close() })
	return grpc_testing.NewBenchmarkServiceClient(conn)
}

func newRequest(payload []byte) *grpc_testing.SimpleRequest {
	return &grpc_testing.SimpleRequest{Payload: &grpc_testing.Payload{Body: payload}}
}

func BenchmarkGRPCUnary(b *testing.B) {
	measureFanOut(b, func(results chan<- error) sendFunc {
		client := connectGRPC(b)
		return func(payload []byte) error {
			go func() {
				_, err := client.UnaryCall(b.Context(), newRequest(payload))
				results <- err
			}()
			return nil
		}
	})
}

func BenchmarkGRPCStream(b *testing.B) {
	measureFanOut(b, func(results chan<- error) sendFunc {
		stream, err := connectGRPC(b).StreamingCall(b.Context())
		require.NoError(b, err)
		go func() {
			for err := error(nil); err == nil; results <- err {
				_, err = stream.Recv()
			}
		}()
		return func(payload []byte) error { return stream.Send(newRequest(payload)) }
	})
}
