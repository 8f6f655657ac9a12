package catalog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/varve-storage/varve/internal/base/id"
)

// IdentityKey holds the catalog's ID. The first node that registers writes it.
const IdentityKey = "identity/catalog"

var errConnectionEnded = errors.New("the verified connection to the voter has ended")

// DialFunc opens an authenticated connection to the catalog service at address.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// voterConnection is a gRPC channel that never reconnects once its catalog ID has been
// verified, because another process may answer at the address by then.
type voterConnection struct {
	*grpc.ClientConn
	address string

	mutex                sync.Mutex
	dialCount            int
	isVerified, hasEnded bool
}

func newVoterConnection(dial DialFunc, address string) (connection *voterConnection, err error) {
	connection = &voterConnection{address: address}
	connection.ClientConn, err = grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			if err := connection.recordDial(); err != nil {
				return nil, err
			}
			return dial(ctx, address)
		}),
		grpc.WithTransportCredentials(insecure.NewCredentials()), // dial has completed the TLS handshake.
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.2, Jitter: 0.2, MaxDelay: time.Second},
			MinConnectTimeout: silenceTimeout,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: KeepaliveInterval, Timeout: silenceTimeout}),
		grpc.WithIdleTimeout(KeepaliveInterval),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)
	return connection, err
}

func (c *voterConnection) recordDial() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isVerified {
		c.hasEnded = true
		return errConnectionEnded
	}
	c.dialCount++
	return nil
}

func (c *voterConnection) isUsable() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.hasEnded
}

// verifyCatalog completes a linearizable read, and fails unless the voter's catalog
// is expectedID. An empty expectedID matches any.
func (c *voterConnection) verifyCatalog(ctx context.Context, expectedID id.Catalog) error {
	for isVerified := false; !isVerified; {
		c.mutex.Lock()
		dialCount := c.dialCount
		c.mutex.Unlock()
		actualID, err := c.readCatalogID(ctx)
		if err != nil {
			return err
		}
		if expectedID != "" && actualID != expectedID {
			return fmt.Errorf("the voter at %s serves catalog %q, expected %q", c.address, actualID, expectedID)
		}
		// After a dial during the read, the reply may have come from the previous connection.
		c.mutex.Lock()
		c.isVerified = c.isVerified || c.dialCount == dialCount
		isVerified = c.isVerified
		c.mutex.Unlock()
	}
	return nil
}

func (c *voterConnection) readCatalogID(ctx context.Context) (id.Catalog, error) {
	response, err := etcdserverpb.NewKVClient(c).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(IdentityKey)})
	if err != nil {
		return "", err
	}
	return DecodeCatalogID(response.Kvs...)
}

// DecodeCatalogID decodes the result of a read of IdentityKey. Without pairs, the ID is empty.
func DecodeCatalogID(pairs ...*mvccpb.KeyValue) (catalogID id.Catalog, err error) {
	if len(pairs) > 0 {
		err = decodeValue(Entry{Key: IdentityKey, Value: pairs[0].Value}, &catalogID)
	}
	return catalogID, err
}
