package pooltest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// NewBenchmarkOptions returns options for nodes that use TLS on loopback sockets.
// Each run of a node starts with an empty temporary directory.
func NewBenchmarkOptions(b *testing.B) ClusterOptions {
	authority, err := pki.NewAuthority("benchmark")
	require.NoError(b, err)
	credential, err := authority.Issue(pki.RoleNode, "node", time.Hour)
	require.NoError(b, err)
	serverConfig, err := credential.NewServerConfig()
	require.NoError(b, err)
	clientConfig, err := credential.NewClientConfig(pki.ServiceData)
	require.NoError(b, err)

	var addresses sync.Map
	dial := func(ctx context.Context, peer id.Node) (net.Conn, error) {
		address, exists := addresses.Load(peer)
		if !exists {
			return nil, fmt.Errorf("node %s has no address", peer)
		}
		return transport.DialTLS(ctx, address.(string), clientConfig)
	}
	directory := b.TempDir()
	return ClusterOptions{
		PartitionCount: 256,
		NewEndpoint: func(name id.Node) *transport.Endpoint {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(b, err)
			mux := transport.NewMux(listener, serverConfig, slog.New(slog.DiscardHandler))
			b.Cleanup(func() { _ = mux.Close() })
			endpoint := transport.NewEndpoint(transport.Config{Self: name, Dial: dial})
			connections := mux.Listen(pki.ServiceData, pki.RoleNode)
			go func() { _ = endpoint.Serve(connections) }()
			addresses.Store(name, listener.Addr().String())
			return endpoint
		},
		ConfigureStore: func(_ id.Node, config *blockstore.Config) {
			config.FS, config.PackBytes = vfs.Default, 0
			config.Directories = []string{filepath.Join(directory, id.NewRandom[id.Boot]().String())}
		},
	}
}
