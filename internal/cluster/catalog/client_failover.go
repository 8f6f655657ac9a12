package catalog

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// probeRetryDelay separates the probes of a voter that fails at once.
	probeRetryDelay = 100 * time.Millisecond
	// probeRoundTimeout, plus the hedge delays, bounds the use of one copy of the voter list.
	probeRoundTimeout = 2 * time.Second
	// idleProbeInterval bounds how long watches stay on a silent voter when no call is made.
	idleProbeInterval = time.Second
)

// KeepaliveInterval is the silence after which either side of a catalog connection pings.
const KeepaliveInterval = 10 * time.Second

func (c *Client) monitorVoters(ctx context.Context) {
	defer c.closeConnectionsExcept(nil)
	ticker := time.NewTicker(idleProbeInterval)
	defer ticker.Stop()
	c.requestProbe()
	for ctx.Err() == nil {
		select {
		case <-c.probeRequests:
			c.selectVoter(ctx)
		case <-ticker.C:
			if !c.hasRecentReply.Swap(false) || c.recentLatency.needsSample() {
				c.selectVoter(ctx)
			}
		case <-ctx.Done():
		}
	}
}

// selectVoter moves the session to the first voter that completes a linearizable read.
func (c *Client) selectVoter(ctx context.Context) {
	previous := c.session.Load()
	addresses := c.listProbeOrder(previous)
	c.closeConnectionsExcept(addresses)
	connection := c.findResponsiveVoter(ctx, addresses)
	if connection == nil {
		c.config.OnUnreachable()
		c.requestProbe()
		return
	}
	if previous != nil && previous.connection == connection.ClientConn && previous.ctx.Err() == nil {
		return
	}
	next := &session{address: connection.address, connection: connection.ClientConn}
	next.ctx, next.cancel = context.WithCancel(ctx)
	c.session.Store(next)
	if previous != nil {
		previous.cancel()
		c.failoverCount.Inc()
		c.config.Logger.Debug("catalog client failed over", "from", previous.address, "to", next.address)
	}
}

// listProbeOrder shuffles the voters to spread the nodes over them. The current voter
// is first, or last if it has returned corrupt data.
func (c *Client) listProbeOrder(current *session) []string {
	addresses := slices.Clone(c.config.ListVoters())
	swap := func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] }
	rand.Shuffle(len(addresses), swap)
	if current == nil {
		return addresses
	}
	if index := slices.Index(addresses, current.address); index >= 0 && current.ctx.Err() == nil {
		swap(index, 0)
	} else if index >= 0 {
		swap(index, len(addresses)-1)
	}
	return addresses
}

// findResponsiveVoter returns nil if no voter of the expected catalog answers in time.
func (c *Client) findResponsiveVoter(ctx context.Context, addresses []string) *voterConnection {
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), probeRoundTimeout+time.Duration(len(addresses))*c.recentLatency.getHedgeDelay())
	defer cancel()
	responsive := make(chan *voterConnection, len(addresses))
	for _, address := range addresses {
		hedgeTimer, hedgeNow := context.WithTimeout(ctx, c.recentLatency.getHedgeDelay())
		go c.probeUntilResponsive(ctx, address, responsive, hedgeNow)
		select {
		case connection := <-responsive:
			return connection
		case <-hedgeTimer.Done():
		}
	}
	select {
	case connection := <-responsive:
		return connection
	case <-ctx.Done():
		return nil
	}
}

func (c *Client) probeUntilResponsive(ctx context.Context, address string, responsive chan<- *voterConnection, onFailure func()) {
	for ctx.Err() == nil {
		start := time.Now()
		connection, err := c.getConnection(ctx, address)
		if err == nil {
			err = connection.verifyCatalog(ctx, c.config.GetCatalogID())
		}
		if err == nil {
			c.recentLatency.recordLatency(time.Since(start))
			responsive <- connection
			return
		}
		onFailure()
		time.Sleep(probeRetryDelay)
	}
}

func (c *Client) getConnection(ctx context.Context, address string) (*voterConnection, error) {
	c.connectionsMutex.Lock()
	defer c.connectionsMutex.Unlock()
	if err := ctx.Err(); err != nil { // Nothing would close a connection that is created after Close.
		return nil, err
	}
	previous, exists := c.connections[address]
	if exists && previous.isUsable() {
		return previous, nil
	}
	connection, err := newVoterConnection(c.config.Dial, address)
	if err != nil {
		return nil, err
	}
	if exists {
		_ = previous.Close()
	}
	c.connections[address] = connection
	return connection, nil
}

func (c *Client) closeConnectionsExcept(addresses []string) {
	c.connectionsMutex.Lock()
	defer c.connectionsMutex.Unlock()
	for address, connection := range c.connections {
		if !slices.Contains(addresses, address) {
			_ = connection.Close() // Close fails only when it is called twice.
			delete(c.connections, address)
		}
	}
}
