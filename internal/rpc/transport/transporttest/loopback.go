package transporttest

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// Port is a real transport.Mux on a loopback port, with an authority of its own.
type Port struct {
	Mux       *transport.Mux
	Address   string
	Authority pki.Authority
}

// NewPort opens a port that is closed when the test ends.
func NewPort(t testing.TB) *Port {
	authority, err := pki.NewAuthority("test")
	require.NoError(t, err)
	port := &Port{Authority: authority}
	config, err := port.issueCredential(t, pki.RoleNode).NewServerConfig()
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	port.Mux, port.Address = transport.NewMux(listener, config, nil), listener.Addr().String()
	t.Cleanup(func() { _ = port.Mux.Close() })
	return port
}

func (p *Port) issueCredential(t testing.TB, role pki.Role) pki.Credential {
	credential, err := p.Authority.Issue(role, "test", time.Hour)
	require.NoError(t, err)
	return credential
}

// NewClientConfig returns the TLS configuration of a new client with the given role.
func (p *Port) NewClientConfig(t testing.TB, role pki.Role, service pki.Service) *tls.Config {
	config, err := p.issueCredential(t, role).NewClientConfig(service)
	require.NoError(t, err)
	return config
}

// NewEndpointPair returns the endpoints "client" and "server", connected through the port.
func (p *Port) NewEndpointPair(t testing.TB) (client, server *transport.Endpoint) {
	config := p.NewClientConfig(t, pki.RoleNode, pki.ServiceData)
	client = transport.NewEndpoint(transport.Config{
		Self: "client",
		Dial: func(ctx context.Context, _ id.Node) (net.Conn, error) {
			return transport.DialTLS(ctx, p.Address, config)
		},
	})
	server = transport.NewEndpoint(transport.Config{Self: "server"})
	t.Cleanup(client.Close)
	t.Cleanup(server.Close)
	listener := p.Mux.Listen(pki.ServiceData, pki.RoleNode)
	go func() { _ = server.Serve(listener) }()
	return client, server
}
