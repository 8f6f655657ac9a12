package api

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership/membershiptest"
	"github.com/varve-storage/varve/internal/cluster/revocation"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/audit"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

type startedNode struct {
	varvev1.UnimplementedClusterServiceServer
}

func (startedNode) IsStarted() bool { return true }

func (startedNode) ListCredentialHolders(context.Context, string) []id.Node { return nil }

// newServerAndCaller returns a server without services behind it, and the context of an administrator's request.
func newServerAndCaller(t *testing.T) (*Server, context.Context) {
	logger := slog.New(slog.DiscardHandler)
	revocations, err := revocation.Open(nil, catalog.CacheFile{FS: vfs.NewMem(), Path: "revocations"}, logger)
	require.NoError(t, err)
	endpoint := transport.NewEndpoint(transport.Config{Self: "a-0"})
	t.Cleanup(endpoint.Close)
	server := NewServer(Config{
		Node: startedNode{}, Members: membershiptest.NewView(), Endpoint: endpoint, Clock: clocktest.Virtual{},
		Revocations: revocations, Audit: audit.NewLog("", logger),
	})
	t.Cleanup(server.Stop)
	authority, err := pki.NewAuthority("test")
	require.NoError(t, err)
	credential, err := authority.Issue(pki.RoleAdministrator, "test", time.Hour)
	require.NoError(t, err)
	config, err := credential.NewClientConfig(pki.ServiceAPI)
	require.NoError(t, err)
	state := tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{config.Certificates[0].Leaf}}}
	return server, peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{}, AuthInfo: credentials.TLSInfo{State: state}})
}

func TestSimultaneousRequestsWaitForAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 4000
		server, ctx := newServerAndCaller(t)
		finish := make(chan struct{})
		startRequests := func(method string, count int) (startedCount *atomic.Int64) {
			startedCount = new(atomic.Int64)
			for range count {
				go func() {
					assert.NoError(t, server.serveRequest(ctx, method, nil, func() error {
						startedCount.Add(1)
						<-finish
						return nil
					}))
				}()
			}
			synctest.Wait()
			return startedCount
		}

		changeCount := startRequests(varvev1.VolumeService_AttachVolume_FullMethodName, requestCount)
		readCount := startRequests(varvev1.ClusterService_GetStatus_FullMethodName, requestCount)
		assert.EqualValues(t, maxRunningRequests, changeCount.Load())
		assert.EqualValues(t, maxRunningRequests, readCount.Load())
		for _, method := range []string{
			varvev1.ClusterService_Ping_FullMethodName, varvev1.ClusterService_RemoveNode_FullMethodName, varvev1.ClusterService_CreateCatalog_FullMethodName,
		} {
			assert.EqualValues(t, 1, startRequests(method, 1).Load(), method)
		}

		shortCtx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		err := server.serveRequest(shortCtx, varvev1.VolumeService_DetachVolume_FullMethodName, nil, func() error { return nil })
		assert.Equal(t, codes.DeadlineExceeded, status.Code(err))

		time.Sleep(scheduling.BlockedOperationTimeout)
		assert.EqualValues(t, 2*maxRunningRequests, changeCount.Load(), "blocked requests must stop counting")

		close(finish)
		synctest.Wait()
		assert.EqualValues(t, requestCount, changeCount.Load())
		assert.EqualValues(t, requestCount, readCount.Load())
	})
}
