package nbd

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/nbd/nbdtest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	testTimeout    = time.Minute
	testExportName = "volume"
	testExportSize = 1 << 20
)

func startServer(t testing.TB, backend blockio.Backend) (socketPath string) {
	return nbdtest.StartServer(t, NewServer(backend, Options{ExportName: testExportName}))
}

func dialClient(t testing.TB, socketPath string) *Client {
	client, err := Dial(t.Context(), FormatURI(socketPath, testExportName))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

func generateBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func receiveValue[T any](t *testing.T, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		require.FailNow(t, "timeout while receiving from a channel")
		return *new(T)
	}
}

// rawClient sends arbitrary bytes, including those that Client never produces.
type rawClient struct {
	t      *testing.T
	socket net.Conn
}

func dialRawClient(t *testing.T, socketPath string, clientFlags uint32) rawClient {
	socket, err := net.Dial("unix", socketPath)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	client := rawClient{t, socket}
	require.Equal(t, "NBDMAGICIHAVEOPT\x00\x03", string(client.readBytes(18)))
	require.NoError(t, binary.Write(socket, wire, clientFlags))
	return client
}

// dialSimpleClient enters the transmission phase without structured replies, as the kernel does.
func dialSimpleClient(t *testing.T, socketPath string) rawClient {
	client := dialRawClient(t, socketPath, handshakeFixedNewstyle|handshakeNoZeroes)
	client.writeBytes(appendOption(nil, optionExportName, nil))
	client.readBytes(10)
	return client
}

func (c rawClient) writeBytes(data []byte) {
	_, err := c.socket.Write(data)
	require.NoError(c.t, err)
}

func (c rawClient) readBytes(length int) []byte {
	data := make([]byte, length)
	_, err := io.ReadFull(c.socket, data)
	require.NoError(c.t, err)
	return data
}

func (c rawClient) exchangeOption(code option, data []byte) (replies []optionReply) {
	c.writeBytes(appendOption(nil, code, data))
	for {
		reply, _, err := readOptionReply(c.socket, code)
		require.NoError(c.t, err)
		if replies = append(replies, reply); reply == replyAck || reply&replyErrorBit != 0 {
			return replies
		}
	}
}

func (c rawClient) requireSimpleReply(cookie uint64, code ErrorCode) {
	require.Equal(c.t, appendSimpleReply(nil, cookie, code), c.readBytes(simpleReplySize))
}

func (c rawClient) requireClosed() {
	data, err := io.ReadAll(c.socket)
	require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded)
	require.Empty(c.t, data)
}

// appendRequest appends a request; a write gets a non-zero payload.
func appendRequest(buffer []byte, header requestHeader) []byte {
	buffer = appendRequestHeader(buffer, header)
	if header.command == commandWrite {
		buffer = append(buffer, generateBytes(1, int(header.length))...)
	}
	return buffer
}

// scriptedBackend replaces the methods of a Memory for which a field is set.
type scriptedBackend struct {
	*nbdtest.Memory
	readOnly   bool
	getSize    func() uint64
	onWrite    func(offset block.Offset, done func(error))
	onRead     func(ctx context.Context) error
	onDispatch func()
}

func (b scriptedBackend) IsReadOnly() bool { return b.readOnly }

func (b scriptedBackend) GetSize() uint64 {
	if b.getSize != nil {
		return b.getSize()
	}
	return testExportSize
}

func (b scriptedBackend) StartWrite(client *scheduling.Client, offset block.Offset, data []byte, done func(error)) {
	if b.onWrite != nil {
		b.onWrite(offset, done)
		return
	}
	b.Memory.StartWrite(client, offset, data, done)
}

func (b scriptedBackend) Dispatch() {
	if b.onDispatch != nil {
		b.onDispatch()
	}
	b.Memory.Dispatch()
}

func (b scriptedBackend) StartRead(ctx context.Context, offset block.Offset, buffer []byte, done func(error)) {
	if b.onRead != nil {
		go func() { done(b.onRead(ctx)) }()
		return
	}
	b.Memory.StartRead(ctx, offset, buffer, done)
}

func startScriptedServer(t testing.TB, backend scriptedBackend) (socketPath string) {
	backend.Memory = nbdtest.NewMemory(testExportSize)
	return startServer(t, backend)
}
