package holder

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func createSocketPath(t testing.TB) string {
	directory, err := os.MkdirTemp("/tmp", "holder") // t.TempDir can exceed the length limit of a socket path.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return filepath.Join(directory, "socket")
}

func TestDescriptorSurvivesAlternatingRestartsUntilRemove(t *testing.T) {
	var holders sync.WaitGroup
	stopFunctions := make(chan context.CancelFunc, 1)
	config := Config{SocketPath: createSocketPath(t), Logger: slog.New(slog.DiscardHandler)}
	config.StartHolder = func() error {
		holders.Wait()
		ctx, stop := context.WithCancel(t.Context())
		holders.Go(func() { assert.NoError(t, Run(ctx, config.SocketPath, true)) })
		stopFunctions <- stop
		return nil
	}
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_NONBLOCK|unix.O_CLOEXEC))
	reader := os.NewFile(uintptr(pipe[0]), "pipe")
	require.NoError(t, reader.SetDeadline(time.Now().Add(time.Minute)))

	store, err := Open(t.Context(), config)
	require.NoError(t, err)
	require.Empty(t, stopFunctions, "an empty store needs no holder")
	require.NoError(t, store.Add("pipe", pipe[1]))
	stopHolder := <-stopFunctions
	for _, letter := range []byte("abc") {
		stopHolder()
		stopHolder = <-stopFunctions
		require.Equal(t, []string{"pipe"}, store.ListNames()) // This also waits until the new holder has its copy.
		store.Close()
		store, err = Open(t.Context(), config)
		require.NoError(t, err)
		descriptor, exists := store.Get("pipe")
		require.True(t, exists)
		_, err = unix.Write(descriptor, []byte{letter})
		require.NoError(t, err)
	}
	store.Remove("pipe")
	content, err := io.ReadAll(reader) // It returns only when all copies are closed.
	require.NoError(t, err)
	require.Equal(t, "abc", string(content))
	store.Close()
	holders.Wait()
	require.NoFileExists(t, config.SocketPath)
}

func TestRunReplacesOnlyStaleSocket(t *testing.T) {
	path := createSocketPath(t)
	listener, err := listenPrivately(path)
	require.NoError(t, err)
	require.ErrorContains(t, Run(t.Context(), path, true), "in use")
	listener.SetUnlinkOnClose(false)
	require.NoError(t, listener.Close())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, Run(ctx, path, true))

	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.ErrorContains(t, Run(ctx, path, true), "in use")
	require.FileExists(t, path)
}

func FuzzReceiveMessage(f *testing.F) {
	for _, seed := range []string{"\x01", "\x01\x01name", "\x01\x02name", "\x02\x03"} {
		f.Add([]byte(seed))
	}
	path := createSocketPath(f)
	listener, err := net.ListenUnix(network, &net.UnixAddr{Name: path})
	require.NoError(f, err)
	sender, err := dialHolder(path)
	require.NoError(f, err)
	receiver, err := listener.AcceptUnix()
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, packet []byte) {
		if len(packet) == 0 || len(packet) > maxMessageSize {
			t.Skip()
		}
		_, err := sender.Write(packet)
		require.NoError(t, err)
		m, err := receiveMessage(receiver)
		if err == nil {
			require.Equal(t, packet, append([]byte{protocolVersion, byte(m.kind)}, m.name...))
			require.NotEqual(t, kindAdd, m.kind, "the packet had no descriptor")
		}
	})
}

// A holder of this release serves the nodes of later ones.
func TestPacketFormatIsUnchangedAndUnknownVersionIsRefused(t *testing.T) {
	address := &net.UnixAddr{Net: network, Name: createSocketPath(t)}
	listener, err := net.ListenUnix(network, address)
	require.NoError(t, err)
	sender, err := net.DialUnix(network, nil, address)
	require.NoError(t, err)
	receiver, err := listener.AcceptUnix()
	require.NoError(t, err)
	defer func() { require.NoError(t, errors.Join(listener.Close(), sender.Close(), receiver.Close())) }()
	parsePacket := func(packet string) (message, error) {
		_, err := sender.Write([]byte(packet))
		require.NoError(t, err)
		return receiveMessage(receiver)
	}

	for packet, kind := range map[string]messageKind{"\x01\x02loop1000": kindRemove, "\x01\x03": kindEndOfList} {
		received, err := parsePacket(packet)
		require.NoError(t, err)
		require.Equal(t, message{kind: kind, name: packet[2:], descriptor: noDescriptor}, received)
	}
	_, err = parsePacket("\x02\x03")
	require.ErrorContains(t, err, "version 1")
}

func TestStoreReplacesHolderThatDoesNotListenAgain(t *testing.T) {
	var holders sync.WaitGroup
	defer holders.Wait()
	config := Config{SocketPath: createSocketPath(t), Logger: slog.New(slog.DiscardHandler)}
	ctx, stopHolders := context.WithCancel(t.Context())
	defer stopHolders()
	started := make(chan struct{})
	config.StartHolder = func() error {
		holders.Go(func() { assert.NoError(t, Run(ctx, config.SocketPath, true)) })
		close(started)
		return nil
	}
	// This is the holder of an earlier release.
	listener, err := listenPrivately(config.SocketPath)
	require.NoError(t, err)
	holders.Go(func() {
		socket, err := listener.AcceptUnix()
		if assert.NoError(t, err) {
			descriptors := table{}
			serveStore(ctx, socket, descriptors)
			assert.Empty(t, descriptors)
			assert.NoError(t, errors.Join(listener.Close(), socket.Close()))
		}
	})
	store, err := Open(ctx, config)
	require.NoError(t, err)
	descriptor, err := unix.Open(os.DevNull, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	require.NoError(t, store.Add("file", descriptor))
	require.NoError(t, os.Remove(config.SocketPath))
	select {
	case <-started:
	case <-time.After(time.Minute):
		require.Fail(t, "no holder was started")
	}
	store.ListNames() // This waits until the new holder has its copy.
	store.Close()
	store, err = Open(ctx, config)
	require.NoError(t, err)
	defer store.Close()
	require.Equal(t, []string{"file"}, store.ListNames())
}
