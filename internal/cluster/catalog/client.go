package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
)

const (
	// slowCallThreshold is the latency after which a call makes the client probe its voter.
	slowCallThreshold = 150 * time.Millisecond
	// callTimeout bounds one attempt. It is long, because a large reply to a starved node would otherwise be
	// requested again without end. Probes detect a silent voter, and etcd ends a dropped proposal after 6 s.
	callTimeout = time.Minute
	// silenceTimeout bounds a connection attempt, a keepalive ping, and any timeout that follows the latency.
	silenceTimeout = 5 * time.Second
)

// ClientConfig configures Connect.
type ClientConfig struct {
	// ListVoters returns the newest known voter addresses. It must not block.
	ListVoters func() []string
	// GetCatalogID returns the catalog that a voter must serve, or the empty ID to accept any.
	// It must not block, and may be nil.
	GetCatalogID func() id.Catalog
	// OnUnreachable is called whenever no listed voter has answered. It must not block, and may be nil.
	OnUnreachable func()
	Dial          DialFunc
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Client is a Store on the voters' etcd members. All calls and watches use one voter.
// A slow or failed call starts a probe, and if another voter answers that first, the
// client fails over. Only probes are hedged, so a slow catalog gets no duplicate writes.
// No call uses a connection before a probe has verified the catalog ID on it.
type Client struct {
	config        ClientConfig
	stop          context.CancelFunc
	monitor       sync.WaitGroup
	session       atomic.Pointer[session]
	probeRequests chan struct{}
	// hasRecentReply suppresses the next periodic probe.
	hasRecentReply atomic.Bool
	recentLatency  latencyTracker
	reads          readQueue

	connectionsMutex sync.Mutex
	connections      map[string]*voterConnection

	callSeconds   *prometheus.HistogramVec
	failoverCount prometheus.Counter
}

// session is the use of one voter. Its context ends at failover.
type session struct {
	address    string
	connection *grpc.ClientConn
	ctx        context.Context
	cancel     context.CancelFunc
}

// Connect returns a client at once and selects a voter in the background.
func Connect(config ClientConfig) *Client {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.GetCatalogID == nil {
		config.GetCatalogID = func() id.Catalog { return "" }
	}
	if config.OnUnreachable == nil {
		config.OnUnreachable = func() {}
	}
	ctx, stop := context.WithCancel(context.Background())
	metrics := promauto.With(config.Registerer)
	c := &Client{
		config:        config,
		stop:          stop,
		probeRequests: make(chan struct{}, 1),
		connections:   map[string]*voterConnection{},
		callSeconds: metrics.NewHistogramVec(prometheus.HistogramOpts{
			Name: "varve_catalog_call_seconds", Help: "Latency of successful catalog calls.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 4, 8),
		}, []string{"operation"}),
		failoverCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "varve_catalog_failovers_total", Help: "Changes of the voter that this node uses.",
		}),
	}
	c.monitor.Go(func() { c.monitorVoters(ctx) })
	return c
}

// Close cancels all calls and closes the connections.
func (c *Client) Close() {
	c.stop()
	c.monitor.Wait()
}

// ExtendTimeout returns timeout, or up to 5 s if recent calls have been slow.
func (c *Client) ExtendTimeout(timeout time.Duration) time.Duration {
	return c.recentLatency.extendTimeout(timeout)
}

func (c *Client) requestProbe() { notify.Send(c.probeRequests) }

// callVoter runs one request, and requests probes while it is slow.
func (c *Client) callVoter(ctx context.Context, operation string, call func(context.Context, *grpc.ClientConn) error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	probeInterval := c.recentLatency.extendTimeout(slowCallThreshold)
	defer time.AfterFunc(probeInterval, func() {
		for ctx.Err() == nil {
			c.requestProbe()
			time.Sleep(probeInterval)
		}
	}).Stop()
	start := time.Now()
	err := c.useSession(ctx, func(ctx context.Context, connection *grpc.ClientConn) error {
		return convertError(call(ctx, connection))
	})
	if err == nil {
		c.hasRecentReply.Store(true)
		if operation != heartbeatOperation { // It is fast even when the disks are slow.
			c.recentLatency.recordLatency(time.Since(start))
		}
		c.callSeconds.WithLabelValues(operation).Observe(time.Since(start).Seconds())
	}
	return err
}

// useSession runs call on the current voter, with a context that ends at failover.
func (c *Client) useSession(ctx context.Context, call func(context.Context, *grpc.ClientConn) error) error {
	current := c.session.Load()
	if current == nil {
		return fmt.Errorf("%w: no voter has answered yet", ErrUnavailable)
	}
	callContext, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	err := call(callContext, current.connection)
	if errors.Is(err, ErrCorrupt) {
		c.config.Logger.Error("voter returned corrupt data; restart it to replace its replica", "voter", current.address, "error", err)
		current.cancel()
	}
	if errors.Is(err, ErrUnavailable) && ctx.Err() == nil {
		c.requestProbe()
	}
	return err
}

func convertError(err error) error {
	switch etcdErr := rpctypes.Error(err); {
	case err == nil:
		return nil
	case errors.Is(etcdErr, rpctypes.ErrCompacted):
		return ErrCompacted
	case status.Code(err) == codes.InvalidArgument,
		status.Code(err) == codes.ResourceExhausted && !errors.Is(etcdErr, rpctypes.ErrTooManyRequests):
		return fmt.Errorf("catalog refused the request: %w", etcdErr)
	case errors.Is(err, ErrCorrupt):
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	default:
		return fmt.Errorf("%w: %s", ErrUnavailable, status.Convert(err).Message())
	}
}
