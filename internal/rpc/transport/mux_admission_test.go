package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/pki"
)

func TestSimultaneousAPIHandshakesAreSpreadAndDelayNoOtherService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount = 300
		authority, err := pki.NewAuthority("test")
		require.NoError(t, err)
		credential, err := authority.Issue(pki.RoleNode, "test", time.Hour)
		require.NoError(t, err)
		serverConfig, err := credential.NewServerConfig()
		require.NoError(t, err)
		port := &serviceListener{connections: make(chan net.Conn)}
		port.lifetime, port.cancel = context.WithCancel(t.Context())
		mux := NewMux(port, serverConfig, nil)
		defer func() { require.NoError(t, mux.Close()) }()
		var clients sync.WaitGroup
		startHandshakes := func(service pki.Service, count int) (completedCount *atomic.Int64) {
			config, err := credential.NewClientConfig(service)
			require.NoError(t, err)
			listener, completedCount := mux.Listen(service), new(atomic.Int64)
			for range count {
				client, server := net.Pipe()
				port.connections <- server
				clients.Go(func() {
					if assert.NoError(t, tls.Client(client, config).Handshake()) {
						_, err := listener.Accept()
						assert.NoError(t, err)
						completedCount.Add(1)
					}
				})
			}
			synctest.Wait()
			return completedCount
		}

		apiCount := startHandshakes(pki.ServiceAPI, clientCount)
		assert.EqualValues(t, apiHandshakeBurst, apiCount.Load())
		for _, service := range []pki.Service{pki.ServiceData, pki.ServiceCatalogPeer, pki.ServiceCatalogClient} {
			assert.EqualValues(t, 1, startHandshakes(service, 1).Load(), service)
		}
		time.Sleep(100 * apiHandshakeInterval)
		assert.LessOrEqual(t, apiCount.Load(), int64(apiHandshakeBurst+100))
		clients.Wait()
		assert.EqualValues(t, clientCount, apiCount.Load())
	})
}

func TestWaitingHandshakesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newHandshakeLimiter()
		ctx, cancel := context.WithCancel(t.Context())
		for range apiHandshakeBurst + maxWaitingHandshakes {
			go func() { _ = limiter.waitForAdmission(ctx, nil) }()
			synctest.Wait()
		}
		require.ErrorIs(t, limiter.waitForAdmission(ctx, nil), errTooManyHandshakes)
		cancel()
		synctest.Wait()
		require.NoError(t, limiter.waitForAdmission(t.Context(), nil))
	})
}

func TestHandshakeOfAClosedConnectionIsNotAdmitted(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	client, err := DialTCP(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	server := wrapSocket(accepted)
	defer func() { require.NoError(t, server.Close()) }()
	limiter := &handshakeLimiter{tokens: rate.NewLimiter(rate.Inf, 0)}
	require.NoError(t, limiter.waitForAdmission(t.Context(), server))

	require.NoError(t, client.Close())
	_, err = io.ReadAll(server)
	require.NoError(t, err)
	require.ErrorIs(t, limiter.waitForAdmission(t.Context(), server), errClientClosed)
}
