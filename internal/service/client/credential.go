package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"

	"github.com/varve-storage/varve/internal/base/pki"
)

// endpointCredentials are the TLS credentials of one endpoint, which has one connection at a time.
type endpointCredentials struct {
	credentials.TransportCredentials

	mutex      sync.Mutex
	config     *tls.Config
	connection net.Conn
}

func (e *endpointCredentials) Clone() credentials.TransportCredentials { return e }

func (e *endpointCredentials) ClientHandshake(ctx context.Context, authority string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	e.mutex.Lock()
	config := e.config
	e.connection = connection
	e.mutex.Unlock()
	return credentials.NewTLS(config).ClientHandshake(ctx, authority, connection)
}

func (e *endpointCredentials) replaceConfig(config *tls.Config) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.config = config
	if e.connection != nil {
		_ = e.connection.Close() // It may have failed already.
	}
}

// SetCredential reconnects with another credential. The calls in progress are repeated.
func (c *Client) SetCredential(credential pki.Credential) error {
	config, err := credential.NewClientConfig(pki.ServiceAPI)
	if err != nil {
		return err
	}
	c.credential.Store(&credential)
	c.connections.replaceConfig(config)
	return nil
}
