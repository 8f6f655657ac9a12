package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	maxPendingConnections = 8192
	acceptRetryDelay      = 100 * time.Millisecond
)

// Mux serves several protocols on one port. It terminates mutual TLS and routes
// each connection by its server name, if the client's role may use that service.
type Mux struct {
	listener  net.Listener
	config    *tls.Config
	logger    *slog.Logger
	lifetime  context.Context
	cancel    context.CancelFunc
	services  sync.Map // From pki.Service to *serviceListener.
	accepted  sync.Map // From weak.Pointer[tls.Conn] to pki.Identity.
	isRevoked atomic.Pointer[func(pki.Identity) bool]
}

// NewMux starts accepting connections. Those for a service with no listener are closed.
func NewMux(listener net.Listener, config *tls.Config, logger *slog.Logger) *Mux {
	lifetime, cancel := context.WithCancel(context.Background())
	mux := &Mux{
		listener: listener,
		config:   configureServices(config),
		logger:   cmp.Or(logger, slog.New(slog.DiscardHandler)),
		lifetime: lifetime,
		cancel:   cancel,
	}
	go mux.acceptConnections()
	return mux
}

// configureServices offers HTTP/2 to the gRPC services, and limits the handshakes of the API before their key exchange.
func configureServices(base *tls.Config) *tls.Config {
	config, grpcConfig := base.Clone(), base.Clone()
	grpcConfig.NextProtos = []string{"h2"}
	apiHandshakes := newHandshakeLimiter()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		switch pki.Service(hello.ServerName) {
		case pki.ServiceAPI:
			return grpcConfig, apiHandshakes.waitForAdmission(hello.Context(), hello.Conn)
		case pki.ServiceCatalogClient:
			return grpcConfig, nil
		default:
			return config, nil
		}
	}
	return config
}

// Listen returns the listener of service, which yields *tls.Conn values whose
// handshake is complete. With no allowedRoles, every role of the cluster may connect.
// A service may listen again after closing its listener.
func (m *Mux) Listen(service pki.Service, allowedRoles ...pki.Role) net.Listener {
	lifetime, cancel := context.WithCancel(m.lifetime)
	listener := &serviceListener{
		address:      m.listener.Addr(),
		allowedRoles: allowedRoles,
		connections:  make(chan net.Conn),
		lifetime:     lifetime,
		cancel:       cancel,
	}
	m.services.Store(service, listener)
	return listener
}

// Close closes the port and all listeners. Accepted connections stay open.
func (m *Mux) Close() error {
	m.cancel()
	return m.listener.Close()
}

func (m *Mux) acceptConnections() {
	pending := make(chan struct{}, maxPendingConnections)
	for {
		conn, err := m.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			m.cancel()
			return
		}
		if err != nil {
			m.logger.Warn("accept failed", "error", err)
			if retry.Sleep(m.lifetime, acceptRetryDelay) != nil {
				return
			}
			continue
		}
		conn = wrapSocket(conn)
		pending <- struct{}{}
		go func() {
			defer func() { <-pending }()
			if err := m.routeConnection(tls.Server(conn, m.config)); err != nil {
				m.logger.Debug("connection refused", "address", conn.RemoteAddr(), "error", err)
				_ = conn.Close()
			}
		}()
	}
}

func (m *Mux) routeConnection(conn *tls.Conn) error {
	if err := completeHandshake(m.lifetime, conn); err != nil {
		return err
	}
	state := conn.ConnectionState()
	identity, err := pki.GetIdentity(state)
	if err != nil {
		return err
	}
	registered, ok := m.services.Load(pki.Service(state.ServerName))
	if !ok {
		return fmt.Errorf("service %q is not running", state.ServerName)
	}
	listener := registered.(*serviceListener)
	if len(listener.allowedRoles) > 0 && !slices.Contains(listener.allowedRoles, identity.Role) {
		return fmt.Errorf("role %q may not use service %q", identity.Role, state.ServerName)
	}
	if err := m.admitConnection(conn, identity, pki.Service(state.ServerName)); err != nil {
		return err
	}
	select {
	case listener.connections <- conn:
		return nil
	case <-listener.lifetime.Done():
		return net.ErrClosed
	case <-time.After(handshakeTimeout):
		return fmt.Errorf("service %q is not accepting connections", state.ServerName)
	}
}

type serviceListener struct {
	address      net.Addr
	allowedRoles []pki.Role
	connections  chan net.Conn
	lifetime     context.Context
	cancel       context.CancelFunc
}

func (l *serviceListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *serviceListener) Close() error {
	l.cancel()
	return nil
}

func (l *serviceListener) Addr() net.Addr { return l.address }
