package transport_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// throttledConn receives 10 KiB a second, and nothing while isPaused.
type throttledConn struct {
	net.Conn
	isPaused *atomic.Bool
}

func (c throttledConn) Read(buffer []byte) (int, error) {
	for time.Sleep(100 * time.Millisecond); c.isPaused.Load(); {
		time.Sleep(100 * time.Millisecond)
	}
	return c.Conn.Read(buffer[:min(len(buffer), 1<<10)])
}

func TestExtendedProbeWaitsBehindRepliesButNotThroughSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 2 * time.Second
		method := transport.Method{Code: 0x7001, Lane: transport.LaneRead, Name: "test.fetch"}
		server := transport.NewEndpoint(transport.Config{Self: "server"})
		defer server.Close()
		transport.HandleTyped(server, method, func(_ context.Context, _ id.Node, size int) ([]byte, error) { return make([]byte, size), nil })
		var isPaused atomic.Bool
		client := transport.NewEndpoint(transport.Config{Self: "client", ExtendsProbes: true, Dial: func(context.Context, id.Node) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			server.ServeConn(serverEnd)
			return throttledConn{clientEnd, &isPaused}, nil
		}})
		defer client.Close()

		reply, err := transport.CallMonitored[[]byte](t.Context(), client, "server", timeout, method, 200<<10)
		require.NoError(t, err)
		require.Len(t, reply, 200<<10)

		isPaused.Store(true)
		defer isPaused.Store(false)
		start := time.Now()
		_, err = transport.CallMonitored[[]byte](t.Context(), client, "server", timeout, method, 200<<10)
		require.ErrorIs(t, err, transport.ErrUnreachable)
		require.Less(t, time.Since(start), 2*timeout)
	})
}
