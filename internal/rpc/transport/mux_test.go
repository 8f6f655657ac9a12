package transport_test

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
)

func serveGreeting(listener net.Listener, greeting string) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		_, _ = io.WriteString(conn, greeting)
		_ = conn.Close()
	}
}

func TestMuxRoutesByServiceAndRole(t *testing.T) {
	port := transporttest.NewPort(t)
	go serveGreeting(port.Mux.Listen(pki.ServiceData, pki.RoleNode), "data")
	go serveGreeting(port.Mux.Listen(pki.ServiceAPI), "api")
	anonymous := port.NewClientConfig(t, pki.RoleNode, pki.ServiceAPI)
	anonymous.Certificates = nil
	foreign := transporttest.NewPort(t).NewClientConfig(t, pki.RoleNode, pki.ServiceData)
	foreign.RootCAs = anonymous.RootCAs

	for name, test := range map[string]struct {
		config   *tls.Config
		expected string
	}{
		"node reaches data":        {port.NewClientConfig(t, pki.RoleNode, pki.ServiceData), "data"},
		"operator reaches API":     {port.NewClientConfig(t, pki.RoleOperator, pki.ServiceAPI), "api"},
		"operator is refused data": {port.NewClientConfig(t, pki.RoleOperator, pki.ServiceData), ""},
		"service is not running":   {port.NewClientConfig(t, pki.RoleNode, pki.ServiceCatalogPeer), ""},
		"no certificate":           {anonymous, ""},
		"another cluster":          {foreign, ""},
	} {
		t.Run(name, func(t *testing.T) {
			// In TLS 1.3 the client's handshake ends before the server checks its certificate.
			conn, err := transport.DialTLS(t.Context(), port.Address, test.config)
			require.NoError(t, err)
			greeting, _ := io.ReadAll(conn)
			_ = conn.Close()
			require.Equal(t, test.expected, string(greeting))
		})
	}
}
