package simnet

import (
	"cmp"
	"context"
	"net"
	"strings"
	"syscall"
	"time"
)

const (
	// ServiceSeparator may follow an address, with a name, to select one of several listeners there.
	ServiceSeparator = "#"
	listenBacklog    = 1024
)

// Stack holds the sockets of one process.
type Stack struct {
	network     *Network
	host        Host
	pauseCount  int
	isClosed    bool
	connections map[*connection]struct{}
}

// NewStack returns the stack of a new process on host.
func (n *Network) NewStack(host Host) *Stack {
	return &Stack{network: n, host: host, connections: map[*connection]struct{}{}}
}

// Pause stops all traffic of the process, also within its host, until resume or Close.
func (s *Stack) Pause() (resume func()) {
	return s.network.injectFault(func(sign int) { s.pauseCount += sign })
}

// isPaused requires the network's mutex.
func (s *Stack) isPaused() bool { return s.pauseCount > 0 && !s.isClosed }

// CanReach reports whether both processes run and packets pass between them in both directions.
func (s *Stack) CanReach(other *Stack) bool {
	n := s.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return !s.isClosed && !other.isClosed && s.pauseCount+other.pauseCount == 0 &&
		!n.isCut(link{s.host, other.host}) && !n.isCut(link{other.host, s.host})
}

// Listen opens address. One that starts with a slash is a Unix socket, whose clients count as being on the same host.
func (s *Stack) Listen(address string) (net.Listener, error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	if s.isClosed || s.network.listeners[address] != nil {
		return nil, newError("listen", address, syscall.EADDRINUSE)
	}
	opened := &listener{stack: s, address: address, backlog: make(chan *connection, listenBacklog)}
	s.network.listeners[address] = opened
	return opened, nil
}

// Dial is a transport.Dialer.
func (s *Stack) Dial(ctx context.Context, address string) (net.Conn, error) {
	n := s.network
	n.mutex.Lock()
	base, _, _ := strings.Cut(address, ServiceSeparator)
	target := n.listeners[cmp.Or(n.redirects[base], base)+address[len(base):]]
	n.mutex.Unlock()
	if target == nil {
		return nil, newError("dial", address, syscall.ECONNREFUSED)
	}
	clientHost := s.host
	if strings.HasPrefix(address, "/") {
		clientHost = target.stack.host
	}
	if err := n.waitUntilConnected(ctx, clientHost, target.stack.host); err != nil {
		return nil, newError("dial", address, err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if s.isClosed || target.isClosed || len(target.backlog) == listenBacklog {
		return nil, newError("dial", address, syscall.ECONNREFUSED)
	}
	client, server := s.addConnection(clientHost, string(clientHost)+":0"), target.stack.addConnection(target.stack.host, address)
	client.peer, server.peer = server, client
	target.backlog <- server
	return client, nil
}

// ResetConnections aborts the connections to other hosts. The packets in flight are lost.
func (s *Stack) ResetConnections() {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for c := range s.connections {
		if c.host != c.peer.host {
			c.abort()
			c.peer.abort()
		}
	}
}

// Close closes all sockets for good. Other hosts notice that only after silence, as after a power loss.
func (s *Stack) Close(silence time.Duration) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	s.isClosed = true
	s.network.signalHealed()
	for c := range s.connections {
		c.closeLocked(silence)
	}
	for _, opened := range s.network.listeners {
		if opened.stack == s {
			opened.closeLocked()
		}
	}
}

type listener struct {
	stack    *Stack
	address  string
	backlog  chan *connection
	isClosed bool
}

func (l *listener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.backlog; isOpen {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.stack.network.mutex.Lock()
	defer l.stack.network.mutex.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.isClosed {
		return
	}
	l.isClosed = true
	delete(l.stack.network.listeners, l.address)
	close(l.backlog)
	for pending := range l.backlog {
		pending.closeLocked(0)
	}
}

func (l *listener) Addr() net.Addr { return socketAddress(l.address) }

type socketAddress string

func (socketAddress) Network() string  { return "tcp" }
func (a socketAddress) String() string { return string(a) }

func newError(operation, address string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Addr: socketAddress(address), Err: err}
}
