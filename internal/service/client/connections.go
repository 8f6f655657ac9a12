package client

import (
	"crypto/tls"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/internal/rpc/transport"
)

// maxConnectionCount bounds the connections that accumulate while nodes are replaced.
const maxConnectionCount = 1024

type connection struct {
	*grpc.ClientConn
	address     string
	credentials *endpointCredentials
	lastUsedAt  time.Time
}

// connectionSet holds one connection per address. It is safe for concurrent use.
type connectionSet struct {
	dial transport.Dialer

	mutex     sync.Mutex
	tlsConfig *tls.Config
	// byAddress is nil after closeAll.
	byAddress map[string]*connection
}

// openConnection returns the connection to address, which it creates on first use.
func (s *connectionSet) openConnection(address string) (*grpc.ClientConn, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byAddress == nil {
		return nil, status.Error(codes.Canceled, "the client is closed")
	}
	if existing, exists := s.byAddress[address]; exists {
		existing.lastUsedAt = time.Now()
		return existing.ClientConn, nil
	}
	if len(s.byAddress) == maxConnectionCount {
		oldest := slices.MinFunc(slices.Collect(maps.Values(s.byAddress)), func(a, b *connection) int { return a.lastUsedAt.Compare(b.lastUsedAt) })
		delete(s.byAddress, oldest.address)
		_ = oldest.Close() // It fails only if it is closed already.
	}
	secured := &endpointCredentials{TransportCredentials: credentials.NewTLS(s.tlsConfig), config: s.tlsConfig}
	created, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(secured),
		grpc.WithAuthority(s.tlsConfig.ServerName),
		grpc.WithContextDialer(s.dial),
		grpc.WithConnectParams(connectParameters),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseSize)))
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "endpoint %s: %v", address, err)
	}
	s.byAddress[address] = &connection{ClientConn: created, address: address, credentials: secured, lastUsedAt: time.Now()}
	return created, nil
}

func (s *connectionSet) replaceConfig(config *tls.Config) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tlsConfig = config
	for _, existing := range s.byAddress {
		existing.credentials.replaceConfig(config)
	}
}

func (s *connectionSet) closeAll() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, existing := range s.byAddress {
		err = errors.Join(err, existing.Close())
	}
	s.byAddress = nil
	return err
}
