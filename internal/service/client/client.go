// Package client is the Go client of the public API.
//
// Invariants:
//   - A request goes only to a node that has recently answered a ping, and it
//     moves to another node when that one stops answering.
//   - A request that fences a writer carries a precondition, and every request its
//     attempt number, so a copy that a paused node executes later undoes nothing.
//   - A client follows the cluster's membership, and skips the nodes of another catalog than
//     the first that it reached. CacheOptions.ShowsForeignStatus is the only exception.
package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/hint"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/service/config"
)

const (
	// A request is repeated after retryDelay plus 1/retryAgeDivisor of its age, up to maxRetryDelay. During an outage the requests
	// of all machines ping the same few nodes, among them the voters that must end it.
	retryDelay, maxRetryDelay = 100 * time.Millisecond, time.Second
	retryAgeDivisor           = 16
	maxResponseSize           = 64 << 20
)

var connectParameters = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: time.Second},
	MinConnectTimeout: 10 * time.Second,
}

// Client calls one cluster. It is safe for concurrent use. Calls are repeated
// until their context ends while no node is available; errors are gRPC statuses.
//
// Client implements grpc.ClientConnInterface, so any generated client works on it.
type Client struct {
	varvev1.VolumeServiceClient
	varvev1.RestorePlanServiceClient
	varvev1.SnapshotServiceClient
	varvev1.BlockServiceClient
	varvev1.ClusterServiceClient
	varvev1.SecurityServiceClient
	varvev1.MoveServiceClient
	varvev1.StandbyServiceClient

	// OnRetry, if set before the first call, receives the cause each time a call is repeated.
	OnRetry func(cause error)
	// OnChange, if set before the first call, precedes each call that may change the cluster.
	OnChange func()

	cluster     string
	connections connectionSet
	members     memberTracker
	credential  atomic.Pointer[pki.Credential]
	// lastReady is the most recent ping that found a ready node.
	lastReady atomic.Pointer[pingResult]
}

// New returns a client of cluster. It connects on first use.
func New(cluster config.Cluster) (*Client, error) { return NewWithDialer(cluster, nil) }

// NewWithDialer is New on another network. A nil dial selects TCP.
func NewWithDialer(cluster config.Cluster, dial transport.Dialer) (*Client, error) {
	if dial == nil {
		dial = transport.DialTCP
	}
	tlsConfig, err := cluster.Credential.NewClientConfig(pki.ServiceAPI)
	if err != nil {
		return nil, err
	}
	if err := cluster.Credential.CheckExpiry(); err != nil {
		return nil, err
	}
	if len(cluster.Endpoints) == 0 {
		return nil, fmt.Errorf("cluster %q has no endpoints", cluster.Name)
	}
	c := &Client{cluster: cluster.Name, connections: connectionSet{dial: dial, tlsConfig: tlsConfig, byAddress: map[string]*connection{}}}
	c.members.configured = cluster.Endpoints
	c.credential.Store(&cluster.Credential)
	c.VolumeServiceClient = varvev1.NewVolumeServiceClient(c)
	c.RestorePlanServiceClient = varvev1.NewRestorePlanServiceClient(c)
	c.SnapshotServiceClient = varvev1.NewSnapshotServiceClient(c)
	c.BlockServiceClient = varvev1.NewBlockServiceClient(c)
	c.ClusterServiceClient = varvev1.NewClusterServiceClient(c)
	c.SecurityServiceClient = varvev1.NewSecurityServiceClient(c)
	c.MoveServiceClient = varvev1.NewMoveServiceClient(c)
	c.StandbyServiceClient = varvev1.NewStandbyServiceClient(c)
	return c, nil
}

// Close closes all connections.
func (c *Client) Close() error { return c.connections.closeAll() }

// attemptState is shared by one attempt of a request and the pings that accompany it.
type attemptState struct {
	requestStart time.Time
	// lastPing is nil until the attempt has selected its node.
	lastPing atomic.Pointer[pingResult]
}

// requestIdentity numbers the attempts of one request.
type requestIdentity struct {
	id           string
	attemptCount int
}

type requestIdentityKey struct{}

// WithRequestID makes all calls under the returned context attempts of one request. They must be equal and sequential.
func WithRequestID(ctx context.Context) context.Context {
	return context.WithValue(ctx, requestIdentityKey{}, &requestIdentity{id: varvev1.NewRequestID()})
}

// Invoke implements grpc.ClientConnInterface. The commands in its errors name the cluster.
func (c *Client) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if c.OnChange != nil && !varvev1.IsReadOnlyMethod(method) {
		c.OnChange()
	}
	return AddClusterToStatus(c.invokeUntilAnswered(ctx, method, request, response, options), c.cluster)
}

// AddClusterToStatus applies hint.AddCluster to the message of err, if that is a gRPC status.
func AddClusterToStatus(err error, clusterName string) error {
	if failure, isStatus := status.FromError(err); err != nil && isStatus {
		rewritten := failure.Proto()
		rewritten.Message = hint.AddCluster(rewritten.Message, clusterName)
		return status.ErrorProto(rewritten)
	}
	return err
}

func (c *Client) invokeUntilAnswered(ctx context.Context, method string, request, response any, options []grpc.CallOption) error {
	var lastFailure error
	start := time.Now()
	identity, isShared := ctx.Value(requestIdentityKey{}).(*requestIdentity)
	if !isShared {
		identity = &requestIdentity{id: varvev1.NewRequestID()}
	}
	for {
		attemptCtx := metadata.AppendToOutgoingContext(ctx, varvev1.AttemptKey, fmt.Sprintf("%s/%d", identity.id, identity.attemptCount))
		identity.attemptCount++
		state := &attemptState{requestStart: start}
		err := c.invokeOnce(attemptCtx, state, method, request, response, options)
		switch status.Code(err) {
		case codes.Unavailable:
			if err := c.credential.Load().CheckExpiry(); err != nil {
				return status.Error(codes.Unauthenticated, err.Error())
			}
			if lastFailure == nil || !hasEnded(ctx) { // An interrupted attempt has heard only some endpoints.
				lastFailure = err
			}
			if hasUnknownOutcome, isTracked := ctx.Value(unknownOutcomeKey{}).(*bool); isTracked && state.lastPing.Load() != nil {
				*hasUnknownOutcome = true
			}
			c.lastReady.Store(nil)
			if c.OnRetry != nil && ctx.Err() == nil {
				c.OnRetry(err)
			}
			if retry.Sleep(ctx, min(retryDelay+time.Since(start)/retryAgeDivisor, maxRetryDelay)) != nil {
				return c.newInterruptionError(status.FromContextError(ctx.Err()).Code(), lastFailure)
			}
		case codes.DeadlineExceeded, codes.Canceled:
			if ping := state.lastPing.Load(); ping != nil && ping.response.GetReady() {
				lastFailure = nil
			}
			return c.newInterruptionError(status.Code(err), lastFailure)
		default:
			return err
		}
	}
}

// hasEnded also compares the deadline with the clock, as gRPC does before the timer of ctx fires.
func hasEnded(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return ctx.Err() != nil || hasDeadline && time.Until(deadline) <= 0
}

// NewStream implements grpc.ClientConnInterface. A stream stays on the node where it started.
func (c *Client) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	selected, err := c.selectEndpoint(ctx)
	if err != nil {
		return nil, err
	}
	return selected.endpoint.NewStream(c.members.addCatalogID(ctx), description, method, options...)
}

func (c *Client) invokeOnce(ctx context.Context, state *attemptState, method string, request, response any, options []grpc.CallOption) error {
	selected, err := c.selectEndpoint(ctx)
	foreign, isForeign := errors.AsType[foreignCatalogError](err)
	if clusterStatus, isStatus := response.(*varvev1.ClusterStatus); isForeign && isStatus && c.members.options.ShowsForeignStatus {
		return fetchForeignStatus(ctx, foreign.ping, request, clusterStatus, options)
	}
	if err != nil {
		return err
	}
	callCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	state.lastPing.Store(selected)
	go func() { cancel(c.waitForFailover(callCtx, selected, state)) }()

	err = selected.endpoint.Invoke(c.members.addCatalogID(callCtx), method, request, response, options...)
	if cause := context.Cause(callCtx); err != nil && status.Code(cause) == codes.Unavailable {
		return cause
	}
	switch ping := state.lastPing.Load(); {
	case status.Code(err) == codes.Canceled && ctx.Err() == nil && selected.endpoint.GetState() == connectivity.Shutdown:
		return status.Errorf(codes.Unavailable, "the connection to node %s was closed", selected.response.GetNode())
	case status.Code(err) != codes.DeadlineExceeded || ping.response.GetReady():
		return err
	case ping.err != nil:
		return status.Errorf(codes.Unavailable, "node %s stopped answering", selected.response.GetNode())
	default:
		return status.Errorf(codes.Unavailable, "node %s reached no catalog quorum (see `varve cluster status`)", selected.response.GetNode())
	}
}

func (c *Client) newInterruptionError(code codes.Code, lastFailure error) error {
	if lastFailure != nil {
		return status.Errorf(code, "cluster %q is unavailable: %s; check that its nodes run and are reachable",
			c.cluster, status.Convert(lastFailure).Message())
	}
	if code == codes.Canceled {
		return status.Error(code, "the request was interrupted and may have taken effect; it is safe to repeat")
	}
	return status.Errorf(code, "cluster %q did not finish the request before the timeout; "+
		"check `varve cluster status`, then repeat the request with a longer timeout", c.cluster)
}

// GetClusterName returns the name of the cluster in the client configuration.
func (c *Client) GetClusterName() string { return c.cluster }
