package api

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const broadcastConcurrency = 256

// CallNodes sends request to all nodes and returns the responses of those that answer within timeout.
func CallNodes[Request, Response any](ctx context.Context, endpoint *transport.Endpoint, nodes []membership.Node,
	method transport.Method, request Request, timeout time.Duration,
) map[id.Node]Response {
	responses := map[id.Node]Response{}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(broadcastConcurrency)
	for _, node := range nodes {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if response, err := transport.CallTyped[Request, Response](ctx, endpoint, node.Name, method, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[node.Name] = response
			}
			return nil
		})
	}
	_ = calls.Wait() // A failed call is an absent response.
	return responses
}
