package simulation

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/test/simulation/simnet"
)

const (
	maxCatalogLatency = time.Millisecond
	// maxSlowCatalogLatency applies to some messages during a slowdown.
	maxSlowCatalogLatency = 1500 * time.Millisecond
	// unavailableDelay is how long a call takes to fail.
	unavailableDelay = 200 * time.Millisecond
)

// catalogClient is the node.CatalogClient of one process. Requests and replies take time and are lost with the network.
type catalogClient struct {
	group *catalogGroup
	stack *simnet.Stack
}

func (g *catalogGroup) newClient(stack *simnet.Stack) *catalogClient {
	return &catalogClient{group: g, stack: stack}
}

// drawDisturbance selects the messages that a slowdown affects.
func (c *catalogClient) drawDisturbance() bool {
	return c.group.slowdownCount.Load() > 0 && rand.N(4) == 0
}

func (c *catalogClient) drawLatency() time.Duration {
	if c.drawDisturbance() {
		return rand.N(maxSlowCatalogLatency)
	}
	return rand.N(maxCatalogLatency)
}

// transferMessage returns catalog.ErrUnavailable if a message to or from the leader is lost.
func (c *catalogClient) transferMessage(ctx context.Context) error {
	if retry.Sleep(ctx, c.drawLatency()) == nil && c.group.findLeader(c.stack) != nil {
		return nil
	}
	_ = retry.Sleep(ctx, unavailableDelay)
	return catalog.ErrUnavailable
}

func callCatalog[Result any](ctx context.Context, c *catalogClient, operation func() (Result, error)) (empty Result, _ error) {
	if err := c.transferMessage(ctx); err != nil {
		return empty, err
	}
	result, err := operation()
	if err := c.transferMessage(ctx); err != nil {
		return empty, err
	}
	return result, err
}

func (c *catalogClient) Get(ctx context.Context, key string) (catalog.Entry, error) {
	return callCatalog(ctx, c, func() (catalog.Entry, error) { return c.group.store.Get(ctx, key) })
}

func (c *catalogClient) List(ctx context.Context, request catalog.ListRequest) (catalog.Page, error) {
	return callCatalog(ctx, c, func() (catalog.Page, error) { return c.group.store.List(ctx, request) })
}

// Commit uses, during a slowdown, the freedom of catalog.Store to evaluate a call after it has failed.
func (c *catalogClient) Commit(ctx context.Context, conditions []catalog.Condition, writes []catalog.Write) (catalog.Outcome, error) {
	return callCatalog(ctx, c, func() (catalog.Outcome, error) {
		if c.drawDisturbance() {
			time.AfterFunc(c.drawLatency(), func() { _, _ = c.group.commitWrites(context.Background(), conditions, writes) })
			return catalog.Outcome{}, catalog.ErrUnavailable
		}
		return c.group.commitWrites(ctx, conditions, writes)
	})
}

func (c *catalogClient) Watch(ctx context.Context, prefix string, after id.Revision, deliver func([]catalog.Entry) error) error {
	return c.group.store.Watch(ctx, prefix, after, func(changes []catalog.Entry) error {
		if err := c.transferMessage(ctx); err != nil {
			return err
		}
		return deliver(changes)
	})
}

func (c *catalogClient) SendHeartbeat(_ context.Context, boot id.Boot) error {
	leader := c.group.findLeader(c.stack)
	if leader == nil {
		return catalog.ErrUnavailable
	}
	leader.monitor.RecordHeartbeat(boot)
	return nil
}

func (*catalogClient) ExtendTimeout(timeout time.Duration) time.Duration { return timeout }
func (*catalogClient) Close()                                            {}
