package catalog

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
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
	address, isFound := c.findResponsiveVoter(ctx, addresses)
	if !isFound {
		c.requestProbe()
		return
	}
	if previous != nil && previous.connection == c.connections[address] && previous.ctx.Err() == nil {
		return
	}
	next := &session{address: address, connection: c.connections[address]}
	next.ctx, next.cancel = context.WithCancel(ctx)
	c.session.Store(next)
	if previous != nil {
		previous.cancel()
		c.failoverCount.Inc()
		c.config.Logger.Debug("catalog client failed over", "from", previous.address, "to", address)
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

func (c *Client) findResponsiveVoter(ctx context.Context, addresses []string) (address string, isFound bool) {
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), probeRoundTimeout+time.Duration(len(addresses))*c.recentLatency.getHedgeDelay())
	defer cancel()
	responsive := make(chan string, len(addresses))
	for _, address := range addresses {
		connection, err := c.getConnection(address)
		if err != nil {
			c.config.Logger.Error("invalid voter address", "address", address, "error", err)
			continue
		}
		hedgeTimer, hedgeNow := context.WithTimeout(ctx, c.recentLatency.getHedgeDelay())
		go func() {
			if c.probeUntilResponsive(ctx, connection, hedgeNow) {
				responsive <- address
			}
		}()
		select {
		case address := <-responsive:
			return address, true
		case <-hedgeTimer.Done():
		}
	}
	select {
	case address := <-responsive:
		return address, true
	case <-ctx.Done():
		return "", false
	}
}

func (c *Client) probeUntilResponsive(ctx context.Context, connection *grpc.ClientConn, onFailure func()) bool {
	for ctx.Err() == nil {
		start := time.Now()
		if _, err := etcdserverpb.NewKVClient(connection).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("probe")}); err == nil {
			c.recentLatency.recordLatency(time.Since(start))
			return true
		}
		onFailure()
		time.Sleep(probeRetryDelay)
	}
	return false
}

func (c *Client) getConnection(address string) (*grpc.ClientConn, error) {
	if connection, exists := c.connections[address]; exists {
		return connection, nil
	}
	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(c.config.Dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()), // Dial has completed the TLS handshake.
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.2, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: silenceTimeout,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: KeepaliveInterval, Timeout: silenceTimeout}),
		grpc.WithIdleTimeout(KeepaliveInterval),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)
	if err == nil {
		c.connections[address] = connection
	}
	return connection, err
}

func (c *Client) closeConnectionsExcept(addresses []string) {
	for address, connection := range c.connections {
		if !slices.Contains(addresses, address) {
			_ = connection.Close() // Close fails only when it is called twice.
			delete(c.connections, address)
		}
	}
}
