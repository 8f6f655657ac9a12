package voter

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// peerSilenceTimeout ends a peer connection that makes no progress.
	peerSilenceTimeout = 5 * time.Second
	// retransmissionTimeout ends a peer connection whose sent data stays unacknowledged.
	retransmissionTimeout = 2 * electionTimeout
)

// serveListeners accepts connections for the life of the Service, and passes them to the
// member that is running at the time.
func (s *Service) serveListeners() (stop func()) {
	peerServer := &http.Server{
		Handler:           s.newPeerHandler(),
		ReadHeaderTimeout: peerSilenceTimeout,
		ErrorLog:          slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, conn)
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateNew {
				limitRetransmission(conn)
			}
		},
	}
	var group sync.WaitGroup
	group.Go(func() { _ = peerServer.Serve(s.config.PeerListener) }) // Serve fails only when its listener is closed.
	group.Go(s.acceptClients)
	return func() {
		_ = peerServer.Close()
		_ = s.config.ClientListener.Close()
		group.Wait()
	}
}

// limitRetransmission makes a Raft stream fail during a partition. It would otherwise
// stay silent after the partition for up to TCP's longest backoff, two minutes.
// The option only shortens recovery, so a failure to set it is ignored.
func limitRetransmission(conn net.Conn) {
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		conn = secured.NetConn()
	}
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(retransmissionTimeout.Milliseconds()))
		})
	}
}

func (s *Service) acceptClients() {
	for {
		conn, err := s.config.ClientListener.Accept()
		if err != nil {
			return
		}
		if running := s.running.Load(); running == nil || !running.clients.deliverConnection(conn) {
			_ = conn.Close()
		}
	}
}

// handoffListener is a net.Listener for connections that another listener accepted.
type handoffListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newHandoffListener(address net.Addr) *handoffListener {
	return &handoffListener{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *handoffListener) deliverConnection(conn net.Conn) (isAccepted bool) {
	select {
	case l.connections <- conn:
		return true
	case <-l.closed:
		return false
	}
}

func (l *handoffListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *handoffListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *handoffListener) Addr() net.Addr { return l.address }
