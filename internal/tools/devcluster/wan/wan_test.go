package wan

import (
	"crypto/rand"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The times are lower bounds, which a slow machine cannot violate.
func TestConnectionsShareRateAndDelay(t *testing.T) {
	const connectionCount, length = 4, 256 << 10
	server, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	link := &Link{Shape: Shape{BitsPerSecond: 8 * 4 * connectionCount * length, RoundTrip: 50 * time.Millisecond}}
	go func() {
		assert.NoError(t, link.Serve(t.Context(), []Forwarding{{Listener: listener, Target: server.Addr().String(), TargetSide: 1}}))
	}()

	start := time.Now()
	var clients sync.WaitGroup
	for range connectionCount {
		go func() {
			if conn, err := server.Accept(); err == nil {
				_, _ = io.Copy(conn, conn)
			}
		}()
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		sent, received := make([]byte, length), make([]byte, length)
		_, _ = rand.Read(sent)
		go func() { _, _ = conn.Write(sent) }()
		clients.Go(func() {
			_, err := io.ReadFull(conn, received)
			assert.NoError(t, err)
			assert.Equal(t, sent, received)
			assert.NoError(t, conn.Close())
		})
	}
	clients.Wait()
	require.GreaterOrEqual(t, time.Since(start), time.Second/4+2*link.Shape.RoundTrip)
	require.EqualValues(t, connectionCount*length, link.CountBytes(0))
	require.EqualValues(t, connectionCount*length, link.CountBytes(1))
}
