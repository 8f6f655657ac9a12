package client

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/retry"
)

const (
	// hedgeDelay is how long a ping is unanswered before the next endpoint is tried too.
	hedgeDelay = 25 * time.Millisecond
	// pingInterval is how long a ping vouches for its endpoint.
	pingInterval = 250 * time.Millisecond
	// maxPingInterval is the time between the pings of a long call.
	maxPingInterval = 2 * time.Second
	// failoverTimeout is how long a ping is unanswered before a call in progress may move.
	failoverTimeout = 2 * time.Second
	// maxUnreadyTimeout bounds how long a slow call stays on a node that is silent or not ready.
	maxUnreadyTimeout = 10 * time.Second
	// readyTimeout is how long a search for a ready node goes on once any node has answered.
	readyTimeout = 500 * time.Millisecond
	// searchTimeout bounds one search through all endpoints.
	searchTimeout = 10 * time.Second
)

type pingResult struct {
	endpoint   *grpc.ClientConn
	response   *varvev1.PingResponse
	err        error
	receivedAt time.Time
}

func pingEndpoint(ctx context.Context, endpoint *grpc.ClientConn) *pingResult {
	response, err := varvev1.NewClusterServiceClient(endpoint).Ping(ctx, &varvev1.PingRequest{})
	return &pingResult{endpoint: endpoint, response: response, err: err, receivedAt: time.Now()}
}

// selectEndpoint returns a ready node or, failing that, any node that answers.
func (c *Client) selectEndpoint(ctx context.Context) (*pingResult, error) {
	var preferred *grpc.ClientConn
	if last := c.lastReady.Load(); last != nil {
		if time.Since(last.receivedAt) < pingInterval {
			return last, nil
		}
		preferred = last.endpoint
	}
	return c.searchEndpoints(ctx, preferred)
}

// searchEndpoints pings preferred (which may be nil) and then the other
// endpoints in random order, without waiting for those that are slow.
func (c *Client) searchEndpoints(ctx context.Context, preferred *grpc.ClientConn) (*pingResult, error) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()

	queue := c.orderEndpoints(preferred)
	results := make(chan *pingResult, len(queue))
	var unready *pingResult
	var hedge, deadline <-chan time.Time
	failure := "no endpoint answered"
	for pendingCount := len(queue); pendingCount > 0; {
		if len(queue) > 0 {
			go func(endpoint *grpc.ClientConn) { results <- pingEndpoint(ctx, endpoint) }(queue[0])
			queue, hedge = queue[1:], time.After(hedgeDelay)
		}
		select {
		case <-hedge:
		case <-deadline:
			return unready, nil
		case result := <-results:
			pendingCount--
			switch code := status.Code(result.err); {
			case result.response.GetReady():
				c.lastReady.Store(result)
				return result, nil
			case code == codes.Unauthenticated || code == codes.PermissionDenied:
				return nil, result.err
			case code == codes.Unavailable:
				failure = status.Convert(result.err).Message()
			case code == codes.OK && unready == nil:
				unready, deadline = result, time.After(readyTimeout)
			}
		}
	}
	if unready == nil {
		return nil, status.Error(codes.Unavailable, failure)
	}
	return unready, nil
}

func (c *Client) orderEndpoints(preferred *grpc.ClientConn) []*grpc.ClientConn {
	ordered := make([]*grpc.ClientConn, 0, len(c.endpoints))
	if preferred != nil {
		ordered = append(ordered, preferred)
	}
	for _, index := range rand.Perm(len(c.endpoints)) {
		if c.endpoints[index] != preferred {
			ordered = append(ordered, c.endpoints[index])
		}
	}
	return ordered
}

// waitForFailover returns an Unavailable error once the selected node is not
// ready and another node is a better choice. It returns nil when ctx ends.
//
// Overload and slow catalog disks make all nodes late or unready intermittently. Each failover
// discards the call's progress and each ping adds load, so the timeouts and the ping interval
// grow with the time since state.requestStart.
func (c *Client) waitForFailover(ctx context.Context, selected *pingResult, state *attemptState) error {
	var lastReadyAt time.Time
	if selected.response.GetReady() {
		lastReadyAt = selected.receivedAt
	}
	for retry.Sleep(ctx, min(pingInterval+time.Since(state.requestStart)/8, maxPingInterval)) == nil {
		unreadyTimeout := min(lastReadyAt.Sub(state.requestStart), maxUnreadyTimeout)
		pingCtx, cancel := context.WithTimeout(ctx, max(failoverTimeout, unreadyTimeout))
		current := pingEndpoint(pingCtx, selected.endpoint)
		cancel()
		if ctx.Err() != nil {
			return nil
		}
		if state.lastPing.Store(current); current.response.GetReady() {
			lastReadyAt = current.receivedAt
			continue
		}
		if current.err == nil && time.Since(lastReadyAt) < unreadyTimeout {
			continue
		}
		other, err := c.searchEndpoints(ctx, nil)
		if err == nil && other.endpoint != selected.endpoint && (other.response.GetReady() || current.err != nil) {
			return status.Errorf(codes.Unavailable, "node %s stopped serving requests", selected.response.GetNode())
		}
	}
	return nil
}
