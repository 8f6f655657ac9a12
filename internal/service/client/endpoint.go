package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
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
	address    string
	endpoint   *grpc.ClientConn
	response   *varvev1.PingResponse
	err        error
	receivedAt time.Time
	// isForeign means that err describes a node of another catalog.
	isForeign bool
}

func (c *Client) pingEndpoint(ctx context.Context, address string) *pingResult {
	result := &pingResult{address: address}
	if result.endpoint, result.err = c.connections.openConnection(address); result.err != nil {
		return result
	}
	result.response, result.err = varvev1.NewClusterServiceClient(result.endpoint).Ping(ctx, &varvev1.PingRequest{ConfiguredEndpoints: c.members.configured})
	result.receivedAt = time.Now()
	catalogErr := c.members.recordPing(result)
	if catalogErr != nil {
		result.response, result.isForeign, result.err = nil, true, catalogErr
	}
	return result
}

// selectEndpoint returns a ready node or, failing that, any node that answers.
func (c *Client) selectEndpoint(ctx context.Context) (*pingResult, error) {
	var preferred string
	if last := c.lastReady.Load(); last != nil {
		if time.Since(last.receivedAt) < pingInterval {
			return last, nil
		}
		preferred = last.address
	}
	return c.searchEndpoints(ctx, preferred)
}

// searchEndpoints pings preferred (which may be empty) and then the other
// endpoints, without waiting for those that are slow.
func (c *Client) searchEndpoints(ctx context.Context, preferred string) (*pingResult, error) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()

	queue := c.members.orderAddresses(preferred)
	results := make(chan *pingResult, len(queue))
	var unready *pingResult
	var foreign []*pingResult
	var hedge, deadline <-chan time.Time
	failure := "no endpoint answered"
	for pendingCount := len(queue); pendingCount > 0; {
		if len(queue) > 0 {
			go func(address string) { results <- c.pingEndpoint(ctx, address) }(queue[0])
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
			case code == codes.Unauthenticated || code == codes.PermissionDenied || code == codes.Canceled && result.endpoint == nil:
				return nil, result.err
			case result.isForeign:
				foreign = append(foreign, result)
			case code == codes.Unavailable:
				failure = status.Convert(result.err).Message()
			case code == codes.OK && unready == nil:
				unready, deadline = result, time.After(readyTimeout)
			case result.response.GetCatalogId() != "" && unready.response.GetCatalogId() == "":
				unready = result // A node on an empty disk does not know which nodes are missing.
			}
		}
	}
	switch {
	case unready != nil:
		return unready, nil
	case len(foreign) == cap(results):
		return nil, foreignCatalogError{foreign[0]}
	case len(foreign) > 0:
		return nil, foreign[0].err
	default:
		return nil, status.Error(codes.Unavailable, failure)
	}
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
		current := c.pingEndpoint(pingCtx, selected.address)
		cancel()
		if hasEnded(ctx) {
			<-ctx.Done() // An earlier return would cancel the call, which must report its deadline.
			return nil
		}
		if state.lastPing.Store(current); current.response.GetReady() {
			lastReadyAt = current.receivedAt
			continue
		}
		if current.err == nil && time.Since(lastReadyAt) < unreadyTimeout {
			continue
		}
		other, err := c.searchEndpoints(ctx, "")
		if err == nil && other.endpoint != selected.endpoint && (other.response.GetReady() || current.err != nil) {
			return status.Errorf(codes.Unavailable, "node %s stopped serving requests", selected.response.GetNode())
		}
	}
	return nil
}
