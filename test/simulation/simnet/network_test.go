package simnet

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func connectStacks(t *testing.T, from, to *Stack, address string) (client, server net.Conn) {
	listener, err := to.Listen("server:1#data")
	require.NoError(t, err)
	client, err = from.Dial(t.Context(), address)
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	return client, server
}

func TestCutDelaysTheBytesOfAClosedSenderInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := New(1)
		sender := network.NewStack("client")
		client, server := connectStacks(t, sender, network.NewStack("server"), "server:1#data")
		network.DelayPackets("client", time.Second)
		heal := network.CutLink("client", "server")
		for _, part := range []string{"a", "b", "c", "d"} {
			_, err := io.WriteString(client, part)
			require.NoError(t, err)
		}
		sender.Close(0)
		require.NoError(t, server.SetDeadline(time.Now().Add(time.Minute)))
		_, err := server.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		require.NoError(t, server.SetDeadline(time.Time{}))
		time.AfterFunc(time.Minute, heal)
		received, err := io.ReadAll(server)
		require.NoError(t, err)
		require.Equal(t, "abcd", string(received))
	})
}

func TestResetOfARedirectedConnectionLosesItsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := New(1)
		network.RedirectAddress("other:1", "server:1")
		sender := network.NewStack("client")
		client, server := connectStacks(t, sender, network.NewStack("server"), "other:1#data")
		_, err := io.WriteString(client, "a")
		require.NoError(t, err)
		sender.ResetConnections()
		_, err = server.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
	})
}
