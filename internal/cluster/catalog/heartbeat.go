package catalog

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/varve-storage/varve/internal/base/id"
)

const (
	// LivenessKeyPrefix starts the keys of the records that exist only while their process sends heartbeats.
	LivenessKeyPrefix = "member/live/"

	heartbeatOperation = "heartbeat"
	heartbeatService   = "varve.catalog.v1.Liveness"
	heartbeatMethod    = "SendHeartbeat"
	// heartbeatTimeout is short because a voter keeps waiting for a paused former leader.
	heartbeatTimeout = time.Second
)

// SendHeartbeat tells the catalog's leader that a process is alive.
func (c *Catalog) SendHeartbeat(ctx context.Context, boot id.Boot) error {
	return runUntilAvailable(ctx, func() error { return c.store.SendHeartbeat(ctx, boot) })
}

// SendHeartbeat implements Store.
func (c *Client) SendHeartbeat(ctx context.Context, boot id.Boot) error {
	ctx, cancel := context.WithTimeout(ctx, c.recentLatency.extendTimeout(heartbeatTimeout))
	defer cancel()
	return c.callVoter(ctx, heartbeatOperation, func(ctx context.Context, connection *grpc.ClientConn) error {
		return connection.Invoke(ctx, "/"+heartbeatService+"/"+heartbeatMethod, wrapperspb.UInt64(uint64(boot)), &emptypb.Empty{})
	})
}

// RegisterHeartbeatHandler serves Client.SendHeartbeat on a voter's server. It bypasses the server's interceptors.
func RegisterHeartbeatHandler(server *grpc.Server, handle func(context.Context, id.Boot) error) {
	handler := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var boot wrapperspb.UInt64Value
		if err := decode(&boot); err != nil {
			return nil, err
		}
		return &emptypb.Empty{}, handle(ctx, id.Boot(boot.Value))
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: heartbeatService, Methods: []grpc.MethodDesc{{MethodName: heartbeatMethod, Handler: handler}}}, nil)
}
