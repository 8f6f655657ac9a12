package transport_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
)

func TestPaceRepliesSetsRateOfRequestSocket(t *testing.T) {
	const bytesPerSecond = 123_456_789
	port, accepted := transporttest.NewPort(t), make(chan net.Conn, 1)
	method := transport.Method{Code: 1, Lane: transport.LaneBulk}
	server := transport.NewEndpoint(transport.Config{Identify: func(conn net.Conn) id.Node {
		accepted <- conn
		return "client"
	}})
	defer server.Close()
	server.Handle(method, func(ctx context.Context, _ id.Node, _ []byte) ([]byte, error) {
		transport.PaceReplies(ctx, bytesPerSecond)
		return nil, nil
	})
	listener, config := port.Mux.Listen(pki.ServiceData, pki.RoleNode), port.NewClientConfig(t, pki.RoleNode, pki.ServiceData)
	go func() { _ = server.Serve(listener) }()
	client := transport.NewEndpoint(transport.Config{Dial: func(ctx context.Context, _ id.Node) (net.Conn, error) {
		return transport.DialTLS(ctx, port.Address, config)
	}})
	defer client.Close()
	_, err := client.Call(t.Context(), "server", method)
	require.NoError(t, err)

	socket := (<-accepted).(*tls.Conn).NetConn().(interface {
		UseDescriptor(func(int) (int, error)) (int, error)
	})
	actual, err := socket.UseDescriptor(func(descriptor int) (int, error) {
		return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE)
	})
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skipf("the kernel has no pacing: %v", err)
	}
	require.NoError(t, err)
	require.Equal(t, bytesPerSecond, actual)
}
