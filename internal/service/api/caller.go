package api

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/varve-storage/varve/internal/base/pki"
)

// caller is the sender of a request. Without a verified certificate, it has no role.
type caller struct {
	pki.Identity
	address string
}

func getCaller(ctx context.Context) caller {
	remote, ok := peer.FromContext(ctx)
	if !ok {
		return caller{}
	}
	result := caller{address: remote.Addr.String()}
	if tlsInfo, ok := remote.AuthInfo.(credentials.TLSInfo); ok {
		if identity, err := pki.GetIdentity(tlsInfo.State); err == nil {
			result.Identity = identity
		}
	}
	return result
}

func isAdministrator(ctx context.Context) bool { return getCaller(ctx).Role == pki.RoleAdministrator }

// completedHandshake passes the result of the port's TLS handshake on to gRPC.
type completedHandshake struct {
	credentials.TransportCredentials
}

func newCompletedHandshake() completedHandshake { return completedHandshake{credentials.NewTLS(nil)} }

func (h completedHandshake) Clone() credentials.TransportCredentials { return h }

func (completedHandshake) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	tlsConn, ok := conn.(*tls.Conn)
	if !ok {
		return nil, nil, fmt.Errorf("connection from %s does not use TLS", conn.RemoteAddr())
	}
	return conn, credentials.TLSInfo{
		State:          tlsConn.ConnectionState(),
		CommonAuthInfo: credentials.CommonAuthInfo{SecurityLevel: credentials.PrivacyAndIntegrity},
	}, nil
}
