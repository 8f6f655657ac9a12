package poller

import (
	"io"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// measureEcho times round trips of 4 KiB from a blocking client to an echo server that serve runs.
func measureEcho(b *testing.B, serve func(descriptor int, socket *os.File, echo func(io.Reader))) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	require.NoError(b, err)
	require.NoError(b, unix.SetNonblock(descriptors[1], true))
	client, server := os.NewFile(uintptr(descriptors[0]), "client"), os.NewFile(uintptr(descriptors[1]), "server")
	var serving sync.WaitGroup
	serving.Go(func() {
		serve(descriptors[1], server, func(source io.Reader) { _, _ = io.Copy(struct{ io.Writer }{server}, source) })
	})
	message := make([]byte, 4096)
	for b.Loop() {
		_, err := client.Write(message)
		require.NoError(b, err)
		_, err = io.ReadFull(client, message)
		require.NoError(b, err)
	}
	require.NoError(b, client.Close())
	serving.Wait()
	require.NoError(b, server.Close())
}

func BenchmarkRuntimePoller(b *testing.B) {
	measureEcho(b, func(_ int, socket *os.File, echo func(io.Reader)) { echo(socket) })
}

func BenchmarkThreadPoller(b *testing.B) {
	p, err := New()
	require.NoError(b, err)
	measureEcho(b, func(descriptor int, _ *os.File, echo func(io.Reader)) { err = p.Serve(descriptor, echo) })
	require.NoError(b, err)
}
