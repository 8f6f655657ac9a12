package poller

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// createSocketPair returns a socket with a small send buffer, and its peer.
func createSocketPair(t *testing.T) (*Socket, *net.UnixConn) {
	_, err := getPoller()
	require.NoError(t, err)
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	var conns [2]*net.UnixConn
	for index, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "socket")
		conn, err := net.FileConn(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		conns[index] = conn.(*net.UnixConn)
	}
	require.NoError(t, conns[0].SetWriteBuffer(8<<10))
	require.NoError(t, conns[1].SetDeadline(time.Now().Add(testTimeout)))
	socket := WrapConn(conns[0]).(*Socket)
	t.Cleanup(func() { _, _ = socket.Close(), conns[1].Close() })
	return socket, conns[1]
}

// startServing returns once receive has started.
func startServing(t *testing.T, socket *Socket, receive func() error) <-chan error {
	started := make(chan struct{})
	result := startTask(func() error {
		return Serve(socket, func() error {
			close(started)
			return receive()
		})
	})
	receiveValue(t, started)
	return result
}

func readByte(reader io.Reader) error {
	_, err := reader.Read(make([]byte, 1))
	return err
}

func writeBytes(writer io.Writer, data []byte) error {
	_, err := writer.Write(data)
	return err
}

func generateContent() []byte {
	content := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

// requireTransfer writes more bytes than the send buffer holds, in more than maxVectorCount parts.
func requireTransfer(t *testing.T, socket *Socket, peer net.Conn) {
	expected := generateContent()
	parts := slices.Concat([][]byte{nil}, slices.Collect(slices.Chunk(expected, 701)), [][]byte{{}})
	actual := make([]byte, len(expected))
	received := startTask(func() error {
		_, err := io.ReadFull(peer, actual)
		return err
	})
	require.NoError(t, receiveValue(t, startTask(func() error { return socket.WriteParts(parts) })))
	require.NoError(t, receiveValue(t, received))
	require.True(t, bytes.Equal(expected, actual))
}

// exhaustDescriptors makes the creation of a descriptor fail with EMFILE until the test ends.
func exhaustDescriptors(t *testing.T) {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 1, Max: limit.Max}))
	t.Cleanup(func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) })
}

func TestEchoEndsAfterHalfClose(t *testing.T) {
	runInEachMode(t, func(t *testing.T) {
		socket, peer := createSocketPair(t)
		expected := generateContent()
		sent := startTask(func() error {
			defer func() { _ = peer.CloseWrite() }()
			return writeBytes(peer, expected)
		})
		served := startServing(t, socket, func() error {
			defer func() { _ = socket.Close() }()
			_, err := io.Copy(socket, socket)
			return err
		})
		actual, err := io.ReadAll(peer)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
		require.NoError(t, receiveValue(t, sent))
		require.NoError(t, receiveValue(t, served))
	})
}

func TestTryWriteReturnsTheUnwrittenBytes(t *testing.T) {
	socket, peer := createSocketPair(t)
	content := generateContent()
	remainder, err := socket.TryWrite([][]byte{content[:10], content[10:]})
	require.NoError(t, err)
	require.Len(t, remainder, 1)
	require.NoError(t, socket.Close())
	written, err := io.ReadAll(peer)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, append(written, remainder[0]...)))
}

func TestBlockedWriteNeedsNeitherTheReaderNorADescriptor(t *testing.T) {
	runInEachMode(t, func(t *testing.T) {
		socket, peer := createSocketPair(t)
		startServing(t, socket, func() error {
			<-t.Context().Done()
			return nil
		})
		exhaustDescriptors(t)
		requireTransfer(t, socket, peer)
	})
}

func TestServeWorksWithoutAFreeDescriptor(t *testing.T) {
	socket, peer := createSocketPair(t)
	exhaustDescriptors(t)
	detached := make(chan struct{})
	served := startServing(t, socket, func() error {
		StartTask(func() { close(detached) })
		return readByte(socket)
	})
	require.Nil(t, socket.source)
	receiveValue(t, detached)
	requireTransfer(t, socket, peer)
	require.NoError(t, socket.Close())
	require.ErrorIs(t, receiveValue(t, served), net.ErrClosed)
}

func TestCloseOfEitherEndStopsReaderAndWriter(t *testing.T) {
	runInEachMode(t, func(t *testing.T) {
		for index := range 40 {
			socket, peer := createSocketPair(t)
			served := startServing(t, socket, func() error { return readByte(socket) })
			written := startTask(func() error { return writeBytes(socket, make([]byte, 128<<10)) })
			require.NoError(t, readByte(peer))
			require.NoError(t, []net.Conn{socket, peer}[index%2].Close())
			require.Error(t, receiveValue(t, served))
			require.Error(t, receiveValue(t, written))
		}
	})
}

func TestClosedSocketNeitherKeepsNorUsesADescriptor(t *testing.T) {
	countDescriptors := func() int {
		entries, err := os.ReadDir("/proc/self/fd")
		require.NoError(t, err)
		return len(entries)
	}
	socket, peer := createSocketPair(t)
	initialCount := countDescriptors()
	startServing(t, socket, func() error { return readByte(socket) })
	requireTransfer(t, socket, peer)
	require.NoError(t, socket.Close())
	require.Equal(t, initialCount-1, countDescriptors())
	for range 4 {
		createSocketPair(t) // One of them reuses the number.
	}
	require.ErrorIs(t, writeBytes(socket, []byte{1}), net.ErrClosed)
	require.ErrorIs(t, socket.Close(), net.ErrClosed)
	require.Equal(t, initialCount+7, countDescriptors())
}

// The socket is readable before Serve, so its first event races with the move of its descriptor.
func TestBlockedDetachedTasksDelayNeitherReadsNorServe(t *testing.T) {
	runInEachMode(t, func(t *testing.T) {
		for index := range 100 {
			socket, peer := createSocketPair(t)
			require.NoError(t, writeBytes(peer, make([]byte, index%3)))
			var tasks sync.WaitGroup
			tasks.Add(index%3 + 1)
			served := startServing(t, socket, func() (err error) {
				for err == nil {
					StartTask(func() {
						tasks.Done()
						<-t.Context().Done()
					})
					err = readByte(socket)
				}
				return err
			})
			tasks.Wait()
			require.NoError(t, peer.Close())
			require.ErrorIs(t, receiveValue(t, served), io.EOF)
			require.NoError(t, socket.Close())
		}
	})
}

func TestEndOfInputIsReadAfterAShortReadOfTheSameEvent(t *testing.T) {
	runInEachMode(t, func(t *testing.T) {
		for range 100 {
			socket, peer := createSocketPair(t)
			var content []byte
			served := startServing(t, socket, func() (err error) {
				content, err = io.ReadAll(socket)
				return err
			})
			require.NoError(t, writeBytes(peer, []byte("end")))
			require.NoError(t, peer.CloseWrite())
			require.NoError(t, receiveValue(t, served))
			require.Equal(t, "end", string(content))
		}
	})
}
