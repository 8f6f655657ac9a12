package transport

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/poller"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// Lane selects one of the connections to a peer, so that large transfers do not
// delay small ones.
type Lane uint8

// The lanes.
const (
	LaneLog     Lane = iota // Small log appends.
	LaneRead                // Other small, urgent requests.
	LaneBulk                // Background transfers.
	LaneLogBulk             // Large log appends.
)

// hasBulkRequests reports whether the server reads the connection of l outside the event loop.
func (l Lane) hasBulkRequests() bool { return l == LaneBulk || l == LaneLogBulk }

// hasBulkReplies is hasBulkRequests for the caller.
func (l Lane) hasBulkReplies() bool { return l == LaneBulk }

// Method describes one kind of request.
type Method struct {
	Code uint16
	Lane Lane
	Name string
	// Class is the priority that the handler gets from GetClass.
	Class scheduling.Class
	// Match is the least that both ends must match their records. Otherwise the result is ErrUnreachable.
	Match Match
	// ReservesMemory makes a request wait for the pool of SetMemoryPool. To exclude a deadlock between
	// nodes, its handler must not wait for any request on the same Lane, or for a handler that does.
	ReservesMemory bool
	// HasImmutableParts means that the parts of a request never change, so that Send need not copy large ones.
	HasImmutableParts bool
}

// Handler serves a request on its own goroutine. ctx ends when the caller cancels
// or disconnects. body is valid until the handler returns; the reply may alias it.
type Handler func(ctx context.Context, from id.Node, body []byte) ([]byte, error)

// InlineHandler serves a request on the connection's reader goroutine. It may submit disk I/O, which
// makes a node with a stalled disk look paused, and must not block otherwise. body is valid only during the call.
type InlineHandler func(from id.Node, body []byte, responder Responder)

// Config configures an Endpoint.
type Config struct {
	Self id.Node
	// Dial connects to a peer. Connections from DialTLS have the lowest latency.
	Dial func(ctx context.Context, peer id.Node) (net.Conn, error)
	// Identify, if set, names the sender of an accepted connection. Otherwise the sender names itself.
	Identify func(net.Conn) id.Node
	// VerifyServer, if set, checks each dialed connection before its first request. SetMembers replaces it.
	VerifyServer func(ctx context.Context, peer id.Node, call CallFunc) error
	// WaitUntilReady, if set, delays the answers to the probes of CallMonitored.
	WaitUntilReady func(context.Context) error
	// ExtendsProbes makes a probe wait while its connection receives bytes. On a saturated link, its answer is behind other replies.
	ExtendsProbes bool
	Logger        *slog.Logger
}

type registeredHandler struct {
	method  Method
	handler any // A Handler or an InlineHandler.
}

type route struct {
	peer id.Node
	lane Lane
}

// Endpoint sends and serves the requests of one node. It connects on first use.
type Endpoint struct {
	config          Config
	lifetime        context.Context
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup
	handlers        sync.Map // From method code to *registeredHandler.
	connectionCount atomic.Int64
	memoryPool      atomic.Pointer[scheduling.MemoryPool]
	members         atomic.Pointer[Members] // Nil if connections are not checked.
	// usesPoller is false on a simulated network, whose endpoints must not run on the poller's threads.
	usesPoller atomic.Bool

	mutex         sync.RWMutex // Also orders the start of goroutines before Close.
	routes        map[route]*outbound
	connectErrors map[route]error // Of the last attempt under the current record.
}

// NewEndpoint returns an endpoint with no handlers.
func NewEndpoint(config Config) *Endpoint {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	lifetime, cancel := context.WithCancel(context.Background())
	e := &Endpoint{config: config, lifetime: lifetime, cancel: cancel, routes: map[route]*outbound{}, connectErrors: map[route]error{}}
	if config.WaitUntilReady == nil {
		e.HandleInline(probeMethod, func(_ id.Node, _ []byte, responder Responder) { responder.Reply() })
	} else {
		e.Handle(probeMethod, func(ctx context.Context, _ id.Node, _ []byte) ([]byte, error) { return nil, config.WaitUntilReady(ctx) })
	}
	return e
}

// GetSelf returns the name of the endpoint's node.
func (e *Endpoint) GetSelf() id.Node { return e.config.Self }

// CountConnections returns the number of open connections in both directions.
func (e *Endpoint) CountConnections() int { return int(e.connectionCount.Load()) }

// Handle registers the handler of method.
func (e *Endpoint) Handle(method Method, handler Handler) { e.registerHandler(method, handler) }

// HandleInline registers the non-blocking handler of method.
func (e *Endpoint) HandleInline(method Method, handler InlineHandler) {
	e.registerHandler(method, handler)
}

func (e *Endpoint) registerHandler(method Method, handler any) {
	if _, exists := e.handlers.LoadOrStore(method.Code, &registeredHandler{method: method, handler: handler}); exists {
		panic(fmt.Sprintf("code %#04x of method %s is registered twice", method.Code, method.Name))
	}
}

// findHandler returns a nil handler for an unknown code.
func (e *Endpoint) findHandler(code uint16) registeredHandler {
	if registered, exists := e.handlers.Load(code); exists {
		return *registered.(*registeredHandler)
	}
	return registeredHandler{method: Method{Code: code}}
}

// Serve accepts connections until the listener fails. After Close it closes the
// listener and returns nil.
func (e *Endpoint) Serve(listener net.Listener) error {
	defer context.AfterFunc(e.lifetime, func() { _ = listener.Close() })()
	for {
		conn, err := listener.Accept()
		if err == nil {
			e.ServeConn(conn)
			continue
		}
		if e.lifetime.Err() != nil {
			return nil
		}
		return fmt.Errorf("accept connection: %w", err)
	}
}

// ServeConn serves the requests of one accepted connection in the background.
func (e *Endpoint) ServeConn(conn net.Conn) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if e.lifetime.Err() != nil {
		_ = conn.Close()
		return
	}
	e.goroutines.Go(func() {
		ctx, cancel := context.WithCancel(context.WithValue(e.lifetime, connectionKey{}, conn))
		defer cancel()
		stream := newStream()
		server := newInbound(e, stream)
		server.attachMemoryPool(ctx, &stream.reader)
		defer server.memory.releaseFrame()
		server.check = &inboundCheck{}
		if e.config.Identify != nil {
			server.peer = e.config.Identify(conn)
		}
		lane, err := stream.readLane(ctx, conn)
		if err == nil {
			stream.yieldsCore = lane == LaneBulk
			err = e.receiveFrames(ctx, stream, conn, lane.hasBulkRequests(), func(header frameHeader, body *bufferpool.Buffer) { server.handleFrame(ctx, header, body) })
		}
		e.config.Logger.Debug("inbound connection ended", "peer", server.peer, "error", err)
	})
}

// receiveFrames connects stream, and passes its frames to handle until conn fails or ctx ends.
// With isBulk, the calling goroutine reads them, so that they delay no handler of the event loop.
func (e *Endpoint) receiveFrames(ctx context.Context, stream *stream, conn net.Conn, isBulk bool, handle func(frameHeader, *bufferpool.Buffer)) error {
	receive := func() error {
		stream.connect(conn)
		e.connectionCount.Add(1)
		defer e.connectionCount.Add(-1)
		defer stream.close()
		defer context.AfterFunc(ctx, stream.close)()
		for {
			header, body, err := stream.reader.readFrame()
			if err != nil {
				return err
			}
			handle(header, body)
		}
	}
	if underlying, ok := getUnderlyingConn(conn).(*socket); ok {
		e.usesPoller.Store(true)
		extendKeepAlive(underlying.Conn)
		if !isBulk {
			return poller.Serve(underlying.Socket, receive)
		}
	}
	return receive()
}

// Close fails all outstanding calls, and waits for all handlers and callbacks.
func (e *Endpoint) Close() {
	e.mutex.Lock()
	e.cancel()
	e.mutex.Unlock()
	e.goroutines.Wait()
}

func (e *Endpoint) getOutbound(key route) (*outbound, error) {
	e.mutex.RLock()
	known := e.routes[key]
	e.mutex.RUnlock()
	if known != nil && !known.needsRedial() {
		return known, nil
	}
	return e.replaceOutbound(key, known)
}

// replaceOutbound connects again, unless another caller has replaced previous. SetMembers may have deleted it.
func (e *Endpoint) replaceOutbound(key route, previous *outbound) (*outbound, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch current := e.routes[key]; {
	case e.lifetime.Err() != nil:
		return nil, newUnreachableError(key.peer, errEndpointClosed)
	case current != nil && current != previous:
	case key.peer == e.config.Self:
		e.routes[key] = e.connectLoopback(key.lane)
	default:
		e.routes[key] = e.connectPeer(key)
	}
	return e.routes[key], nil
}
