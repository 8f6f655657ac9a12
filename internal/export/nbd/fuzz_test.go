package nbd

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/nbd/nbdtest"
)

// replaySocket reads from input and discards what is written.
type replaySocket struct {
	net.Conn
	input io.Reader
}

func (s replaySocket) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }
func (replaySocket) Write(data []byte) (int, error)    { return len(data), nil }
func (replaySocket) SetDeadline(time.Time) error       { return nil }
func (replaySocket) SetReadDeadline(time.Time) error   { return nil }
func (replaySocket) SetWriteDeadline(time.Time) error  { return nil }
func (replaySocket) Close() error                      { return nil }

func encodeClientHandshake() []byte {
	stream := wire.AppendUint32(nil, handshakeFixedNewstyle)
	stream = appendOption(stream, optionStructuredReply, nil)
	stream = appendOption(stream, optionSetMetaContext, encodeQueries("", allocationContext))
	return appendOption(stream, optionGo, encodeInfoOption(""))
}

// FuzzServer checks that any input ends without a panic, which the backend raises for a range
// outside the export, and that no input changes a read-only export.
func FuzzServer(f *testing.F) {
	for code := range commandBlockStatus + 2 {
		request := appendRequest(nil, requestHeader{command: code, offset: 4090, length: 10})
		f.Add(slices.Concat(encodeClientHandshake(), request, request), false)
		f.Add(slices.Concat([]byte{0, 0, 0, 3}, appendOption(nil, optionExportName, nil), request), true)
	}
	metrics := blockio.NewMetrics(nil)
	disconnect := appendRequest(nil, requestHeader{command: commandDisconnect})
	f.Fuzz(func(t *testing.T, input []byte, readOnly bool) {
		memory, content := nbdtest.NewMemory(4*block.Size), bytes.Repeat([]byte{0xa5}, 4*block.Size)
		memory.StartWrite(nil, 0, content, func(error) {})
		backend := scriptedBackend{Memory: memory, getSize: memory.GetSize, readOnly: readOnly}
		NewServer(backend, Options{Metrics: metrics}).ServeConnection(replaySocket{input: bytes.NewReader(slices.Concat(input, disconnect))})
		if readOnly {
			require.Equal(t, content, memory.CopyContent())
		}
	})
}

// FuzzClientReplies checks that each call completes exactly once, whatever the server sends.
func FuzzClientReplies(f *testing.F) {
	f.Add(append(appendSimpleReply(nil, 1, 0), make([]byte, 8)...))
	f.Add(append(appendFinalChunkHeader(nil, 1, chunkOffsetData, 16), make([]byte, 16)...))
	for _, kind := range []chunkType{chunkOffsetHole, chunkBlockStatus, chunkError} {
		for _, cookie := range []uint64{1, 2} {
			f.Add(append(appendFinalChunkHeader(nil, cookie, kind, 12), 0, 0, 0, 0, 0, 0, 0, 4, 0, 0, 0, 4))
		}
	}
	var serverHandshake bytes.Buffer
	negotiation := handshake{backend: nbdtest.NewMemory(block.Size)}
	_, err := negotiation.negotiate(bytes.NewReader(encodeClientHandshake()), &serverHandshake)
	require.NoError(f, err)

	f.Fuzz(func(t *testing.T, replies []byte) {
		reader, writer := io.Pipe()
		client, err := NewClient(t.Context(), replaySocket{input: io.MultiReader(bytes.NewReader(serverHandshake.Bytes()), reader)}, "")
		require.NoError(t, err)
		var completions atomic.Int32
		completed := make(chan struct{}, 4)
		done := func(error) { completions.Add(1); completed <- struct{}{} }
		client.StartRead(0, make([]byte, 8), done)
		client.startCall(commandBlockStatus, 0, 8, &call{extents: new([]Extent), done: done})
		go func() {
			_, err := writer.Write(replies)
			writer.CloseWithError(err)
		}()
		receiveValue(t, client.receiveDone)
		require.NoError(t, errors.Join(reader.Close(), client.Close()))
		receiveValue(t, completed)
		receiveValue(t, completed)
		require.EqualValues(t, 2, completions.Load())
	})
}

func FuzzURI(f *testing.F) {
	f.Add("/run/varve/a b+c&d=%;#?.sock", "na/me ?")
	f.Add("nbd://localhost/export", "")
	f.Fuzz(func(t *testing.T, socketPath, exportName string) {
		if parsedPath, _, err := ParseURI(socketPath); err == nil {
			require.NotEmpty(t, parsedPath)
		}
		parsedPath, parsedName, err := ParseURI(FormatURI(socketPath, exportName))
		if socketPath == "" {
			require.Error(t, err)
			return
		}
		require.NoError(t, err)
		require.Equal(t, []string{socketPath, exportName}, []string{parsedPath, parsedName})
	})
}
