// Package link carries requests between paired clusters.
//
// Invariants:
//   - A cluster accepts only certificates of its own authority. A peer's authority is
//     trusted for nothing but the servers that this cluster dials.
//   - The sender of a request is the name in its certificate, never one that it states.
//   - A peer reaches only the methods that are registered here, and only while it is paired.
//   - A node of another catalog than the one that the peer first showed is unreachable, and cannot call.
package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/hint"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// peerTimeout is how long a peer's node may be silent before requests go to another one.
const peerTimeout = 2 * time.Second

// readinessLifetime limits the catalog reads that probes cause.
const readinessLifetime = 250 * time.Millisecond

// Route selects a peer and one set of connections to it. Different channels prefer different addresses.
type Route struct {
	Peer    string
	Channel int
}

// Link is one node's side of the links to all peers.
type Link struct {
	// ClusterName, if set before Serve, is added to the commands in the errors that peers receive.
	ClusterName string

	registry      *registry.Registry
	dialer        transport.Dialer
	endpoint      *transport.Endpoint
	failover      Failover[string]
	relays        relays
	logger        *slog.Logger
	failureLog    rate.Sometimes
	isReady       func() bool
	lastReadyTime atomic.Pointer[time.Time]
	catalogID     atomic.Pointer[id.Catalog]
	// callerCatalogs maps each result of identifyPeer to the id.Catalog that its credential has shown.
	callerCatalogs sync.Map
}

// New returns a Link that connects on first use. isReady reports whether this node reaches its own cluster.
func New(peers *registry.Registry, dialer transport.Dialer, isReady func() bool, logger *slog.Logger) *Link {
	l := &Link{registry: peers, dialer: dialer, isReady: isReady, logger: cmp.Or(logger, slog.Default()), failureLog: rate.Sometimes{Interval: time.Minute}}
	l.endpoint = transport.NewEndpoint(transport.Config{
		Dial: l.dialPeer, VerifyServer: l.verifyPeer, Identify: identifyPeer, WaitUntilReady: l.waitUntilReady, ExtendsProbes: true, Logger: logger,
	})
	transport.HandleTyped(l.endpoint, identifyMethod, l.handleIdentify)
	return l
}

// waitUntilReady makes a node that is cut off from its own cluster look silent, so that peers move their waiting calls to another.
func (l *Link) waitUntilReady(ctx context.Context) error {
	if last := l.lastReadyTime.Load(); last != nil && time.Since(*last) < readinessLifetime {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return retry.UntilSuccess(ctx, func() error {
		if !l.isReady() {
			return errors.New("node has no catalog quorum")
		}
		l.lastReadyTime.Store(new(time.Now()))
		return nil
	})
}

// Serve serves a listener of *tls.Conn values with pki.RolePeer until ctx ends, and then closes the link.
func (l *Link) Serve(ctx context.Context, listener net.Listener) error {
	defer l.endpoint.Close()
	defer context.AfterFunc(ctx, l.endpoint.Close)()
	_, _ = l.getCatalogID(ctx) // A connection repeats a failed read.
	if err := l.endpoint.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// identifyPeer returns "PEER SERIAL", because clusters of one name have different credentials.
func identifyPeer(conn net.Conn) id.Node {
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		if identity, err := pki.GetIdentity(secured.ConnectionState()); err == nil && identity.Role == pki.RolePeer {
			return id.Node(identity.Name + " " + identity.Serial)
		}
	}
	return ""
}

// dialPeer connects to a target of the form "PEER ADDRESS CHANNEL IDENTITY". The last field ends
// the use of a connection when the peer's credential or catalog changes.
func (l *Link) dialPeer(ctx context.Context, target id.Node) (net.Conn, error) {
	fields := strings.Fields(string(target))
	peer, err := l.registry.GetPeer(ctx, fields[0])
	if err != nil {
		return nil, err
	}
	config, err := peer.Credential.NewClientConfig(pki.ServiceMove)
	if err != nil {
		return nil, err
	}
	return l.dialer.DialTLS(ctx, fields[1], config)
}

// Call makes one attempt. After transport.ErrUnreachable, later ones use another address or, if only other nodes reach the peer, a relay.
func Call[Response, Request any](ctx context.Context, l *Link, route Route, method transport.Method, request Request) (response Response, err error) {
	if relay := l.getRelay(route); relay != "" {
		response, err = callThroughRelay[Response](ctx, l, relay, route, method, request)
	} else {
		response, err = callDirectly[Response](ctx, l, route, method, request)
	}
	if errors.Is(err, transport.ErrUnreachable) {
		l.startRelaySearch(route)
	}
	return response, err
}

// formatTarget returns the argument of dialPeer.
func formatTarget(peer registry.Peer, address string, channel int) id.Node {
	return id.Node(fmt.Sprintf("%s %s %d %x", peer.Name, address, channel, xxhash.Sum64String(peer.Credential.Certificate)^xxhash.Sum64String(string(peer.Catalog))))
}

func callDirectly[Response, Request any](ctx context.Context, l *Link, route Route, method transport.Method, request Request) (response Response, err error) {
	peer, err := l.registry.GetPeer(ctx, route.Peer)
	if err != nil {
		return response, err
	}
	count := len(peer.Addresses)
	address := l.failover.SelectCandidate(count, func(rank int) string { return peer.Addresses[(route.Channel+rank)%count] })
	response, err = transport.CallMonitored[Response](ctx, l.endpoint, formatTarget(peer, address, route.Channel), peerTimeout, method, request)
	if errors.Is(err, transport.ErrUnreachable) {
		l.failover.RecordFailure(address)
		l.failureLog.Do(func() { l.logger.Warn("a node of a peer cluster does not answer", "peer", peer.Name, "error", err) })
	}
	return response, err
}

// Handle registers the handler of a method that is called with Call.
func Handle[Request, Response any](l *Link, method transport.Method, handler func(ctx context.Context, peer string, request Request) (Response, error)) {
	transport.HandleTyped(l.endpoint, method, func(ctx context.Context, from id.Node, request Request) (response Response, err error) {
		defer func() { err = hint.AddClusterToError(err, l.ClusterName) }()
		if err := l.checkCaller(ctx, from); err != nil {
			return response, err
		}
		return handler(ctx, getPeerName(from), request)
	})
}
