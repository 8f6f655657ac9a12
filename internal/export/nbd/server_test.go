package nbd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd/nbdtest"
)

func TestRandomRequestsMatchModel(t *testing.T) {
	client := dialClient(t, startServer(t, nbdtest.NewMemory(testExportSize)))
	ctx := t.Context()
	rapid.Check(t, func(t *rapid.T) {
		model := make([]byte, testExportSize)
		require.NoError(t, client.Trim(ctx, 0, testExportSize))
		drawRange := func() (block.Offset, []byte) {
			offset := rapid.IntRange(0, testExportSize).Draw(t, "offset")
			return block.Offset(offset), model[offset:][:rapid.IntRange(0, testExportSize-offset).Draw(t, "length")]
		}
		results := make(chan error, rapid.IntRange(1, 16).Draw(t, "depth"))
		for range cap(results) {
			offset, expected := drawRange()
			if seed := rapid.Byte().Draw(t, "seed"); seed%3 == 0 {
				clear(expected)
				client.StartZero(offset, uint64(len(expected)), func(err error) { results <- err })
			} else {
				copy(expected, generateBytes(seed, len(expected)))
				client.StartWrite(offset, bytes.Clone(expected), func(err error) { results <- err })
			}
		}
		for range cap(results) {
			require.NoError(t, <-results)
		}
		require.NoError(t, client.Flush(ctx))
		offset, expected := drawRange()
		actual := make([]byte, len(expected))
		require.NoError(t, client.Read(ctx, offset, actual))
		require.True(t, bytes.Equal(expected, actual))
	})
}

func TestPayloadSizeLimit(t *testing.T) {
	const size = MaxPayloadSize + block.Size
	client := dialClient(t, startServer(t, nbdtest.NewMemory(size)))
	expected := bytes.Repeat(generateBytes(1, 1<<20+1), 32)[:MaxPayloadSize]
	require.NoError(t, client.Write(t.Context(), 1, expected))

	buffer := make([]byte, MaxPayloadSize+1)
	require.ErrorIs(t, client.Write(t.Context(), 0, buffer), ErrInvalid)
	require.ErrorContains(t, client.Read(t.Context(), 0, buffer), "exceeds the limit of 33554432 bytes")
	require.NoError(t, client.Read(t.Context(), 1, buffer[1:]))
	require.True(t, bytes.Equal(expected, buffer[1:]))

	require.NoError(t, client.Zero(t.Context(), 0, size), "the limit applies only to payloads")
	require.ErrorIs(t, client.Zero(t.Context(), 0, 1<<32), ErrInvalid)
}

func TestInvalidRequestChangesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		header   requestHeader
		readOnly bool
		expected ErrorCode
	}{
		"write past the end":   {requestHeader{command: commandWrite, offset: testExportSize - 1, length: 2}, false, ErrNoSpace},
		"zeroes past the end":  {requestHeader{command: commandWriteZeroes, length: testExportSize + 1}, false, ErrNoSpace},
		"trim past the end":    {requestHeader{command: commandTrim, offset: 1, length: testExportSize}, false, ErrInvalid},
		"read past the end":    {requestHeader{command: commandRead, offset: testExportSize, length: 1}, false, ErrInvalid},
		"offset overflow":      {requestHeader{command: commandWrite, offset: math.MaxUint64, length: 2}, false, ErrNoSpace},
		"unknown command":      {requestHeader{command: 99}, false, ErrInvalid},
		"unknown flag":         {requestHeader{command: commandWrite, flags: 1 << 15, length: 1}, false, ErrInvalid},
		"inapplicable flag":    {requestHeader{command: commandTrim, flags: flagNoHole, length: 1}, false, ErrInvalid},
		"DF not negotiated":    {requestHeader{command: commandRead, flags: flagDF, length: 1}, false, ErrInvalid},
		"flush with a length":  {requestHeader{command: commandFlush, length: 1}, false, ErrInvalid},
		"no metadata context":  {requestHeader{command: commandBlockStatus, length: 1}, false, ErrInvalid},
		"read-only and write":  {requestHeader{command: commandWrite, length: 1}, true, ErrPermission},
		"read-only and trim":   {requestHeader{command: commandTrim, length: 1}, true, ErrPermission},
		"read-only and zeroes": {requestHeader{command: commandWriteZeroes, length: 1}, true, ErrPermission},
	} {
		t.Run(name, func(t *testing.T) {
			memory, content := nbdtest.NewMemory(testExportSize), generateBytes(2, testExportSize)
			memory.StartWrite(nil, 0, content, func(error) {})
			client := dialSimpleClient(t, startServer(t, scriptedBackend{Memory: memory, readOnly: test.readOnly}))
			client.writeBytes(appendRequest(nil, test.header))
			client.requireSimpleReply(0, test.expected)

			client.writeBytes(appendRequest(nil, requestHeader{command: commandRead, flags: flagFUA, cookie: 1, length: testExportSize}))
			client.requireSimpleReply(1, 0)
			require.True(t, bytes.Equal(content, client.readBytes(testExportSize)))
		})
	}
}

func TestMalformedStreamClosesConnectionAndChangesNothing(t *testing.T) {
	memory := nbdtest.NewMemory(testExportSize)
	socketPath := startServer(t, memory)
	smallWrite := appendRequest(nil, requestHeader{command: commandWrite, length: block.Size})
	largeWrite := appendRequest(nil, requestHeader{command: commandWrite, length: testExportSize})
	for _, stream := range [][]byte{smallWrite[1:], smallWrite[:len(smallWrite)-1], largeWrite[:len(largeWrite)-1]} {
		client := dialSimpleClient(t, socketPath)
		client.writeBytes(stream)
		require.NoError(t, client.socket.(*net.UnixConn).CloseWrite())
		client.requireClosed()
	}
	require.True(t, bytes.Equal(make([]byte, testExportSize), memory.CopyContent()))
}

func TestBackendErrorReachesClient(t *testing.T) {
	for failure, expected := range map[error]ErrorCode{
		errors.New("writer is fenced"):                     ErrIO,
		fmt.Errorf("pool is full: %w", syscall.ENOSPC):     ErrNoSpace,
		fmt.Errorf("peer socket error: %w", syscall.EPERM): ErrIO,
	} {
		client := dialClient(t, startScriptedServer(t, scriptedBackend{
			onWrite: func(_ block.Offset, done func(error)) { done(failure) },
			onRead:  func(context.Context) error { return failure },
		}))
		for _, err := range []error{client.Write(t.Context(), 0, []byte{1}), client.Read(t.Context(), 0, []byte{0})} {
			require.ErrorIs(t, err, expected)
			require.ErrorContains(t, err, failure.Error())
		}
	}
}

func TestStoppedBackendClosesTheConnectionWithoutAnErrorReply(t *testing.T) {
	failure := fmt.Errorf("detached: %w", syscall.ESHUTDOWN)
	server := startScriptedServer(t, scriptedBackend{
		onWrite: func(_ block.Offset, done func(error)) { done(failure) },
		onRead:  func(context.Context) error { return failure },
	})
	for _, err := range []error{dialClient(t, server).Write(t.Context(), 0, []byte{1}), dialClient(t, server).Read(t.Context(), 0, []byte{0})} {
		require.Error(t, err)
		require.NotErrorAs(t, err, new(ErrorCode))
	}
}

func TestOpenConnectionAcceptsGrownSize(t *testing.T) {
	var size atomic.Uint64
	size.Store(block.Size)
	client := dialClient(t, startScriptedServer(t, scriptedBackend{getSize: size.Load}))
	require.EqualValues(t, block.Size, client.GetSize())
	require.ErrorIs(t, client.Write(t.Context(), block.Size, []byte{1}), ErrNoSpace)
	size.Store(2 * block.Size)
	require.NoError(t, client.Write(t.Context(), block.Size, []byte{1}))
}

func TestBlockStatusMergesAndPaginatesExtents(t *testing.T) {
	const pairCount = maxExtentsPerReply/2 + 1
	const size = pairCount * 3 * block.Size
	memory := nbdtest.NewMemory(size)
	var expected []Extent
	for pair := range block.Index(pairCount) {
		memory.StartWrite(nil, (3 * pair).Offset(), []byte{1}, func(error) {})
		expected = append(expected, Extent{block.Size, true}, Extent{2 * block.Size, false})
	}
	client := dialClient(t, startServer(t, memory))
	extents, err := client.ListExtents(t.Context(), 0, size)
	require.NoError(t, err)
	require.Equal(t, expected, extents)

	extents, err = client.ListExtents(t.Context(), block.Size-1, 3)
	require.NoError(t, err)
	require.Equal(t, []Extent{{1, true}, {2, false}}, extents)
}

func TestBlockStatusReturnsOneExtentOnRequest(t *testing.T) {
	memory := nbdtest.NewMemory(testExportSize)
	memory.StartWrite(nil, 2*block.Size, []byte{1}, func(error) {})
	client := dialRawClient(t, startServer(t, memory), handshakeFixedNewstyle)
	client.exchangeOption(optionStructuredReply, nil)
	client.exchangeOption(optionSetMetaContext, encodeQueries("", allocationContext))
	client.exchangeOption(optionGo, encodeInfoOption(""))
	client.writeBytes(appendRequest(nil, requestHeader{command: commandBlockStatus, flags: flagRequestOne, length: testExportSize}))
	require.Equal(t, appendFinalChunkHeader(nil, 0, chunkBlockStatus, 12), client.readBytes(chunkHeaderSize))
	require.Equal(t, []byte{0, 0, 0, 1, 0, 0, 0x20, 0, 0, 0, 0, 3}, client.readBytes(12))
}

func TestWritesKeepOrderAndShareDispatch(t *testing.T) {
	const writeCount = 100
	var dispatchCount atomic.Int32
	offsets, callbacks := make(chan block.Offset, writeCount), make(chan func(error), writeCount)
	client := dialSimpleClient(t, startScriptedServer(t, scriptedBackend{
		onWrite:    func(offset block.Offset, done func(error)) { offsets <- offset; callbacks <- done },
		onDispatch: func() { dispatchCount.Add(1) },
	}))
	var stream []byte
	for index := range uint64(writeCount) {
		stream = appendRequest(stream, requestHeader{command: commandWrite, cookie: index, offset: index, length: 1})
	}
	stream = appendRequest(stream, requestHeader{command: commandFlush, cookie: writeCount})
	client.writeBytes(appendRequest(stream, requestHeader{command: commandDisconnect}))

	// No write is acknowledged before it completes, and the disconnect waits for all of them.
	client.requireSimpleReply(writeCount, 0)
	for index := range uint64(writeCount) {
		require.EqualValues(t, index, receiveValue(t, offsets))
		receiveValue(t, callbacks)(nil)
		client.requireSimpleReply(index, 0)
	}
	client.requireClosed()
	require.EqualValues(t, 1, dispatchCount.Load())
}

func TestBlockedReadsDoNotDelayWrites(t *testing.T) {
	const readCount = maxRequestsInFlight / 2
	started, canceled := make(chan struct{}, readCount), make(chan struct{}, readCount)
	server := NewServer(scriptedBackend{Memory: nbdtest.NewMemory(testExportSize), onRead: func(ctx context.Context) error {
		started <- struct{}{}
		canceled <- <-ctx.Done()
		return ctx.Err()
	}}, Options{ExportName: testExportName})
	client := dialClient(t, nbdtest.StartServer(t, server))
	results := make(chan error, readCount)
	for range readCount {
		client.StartRead(0, make([]byte, block.Size), func(err error) { results <- err })
	}
	for range readCount {
		receiveValue(t, started)
	}
	require.NoError(t, client.Write(t.Context(), 0, []byte{1}))

	require.NoError(t, server.Close())
	for range readCount {
		require.ErrorIs(t, receiveValue(t, results), ErrDisconnected)
	}
	for range readCount {
		receiveValue(t, canceled)
	}
}

func TestClientThatStopsReadingBlocksNoCallback(t *testing.T) {
	const readCount, writeCount = 100, 2 * maxRequestsInFlight
	const expectedReads = 24 << 20 / testExportSize // The limit of one export in the default budget.
	var startedReads atomic.Int32
	callbacks := make(chan func(error), writeCount)
	client := dialSimpleClient(t, startScriptedServer(t, scriptedBackend{
		onRead:  func(context.Context) error { startedReads.Add(1); return nil },
		onWrite: func(_ block.Offset, done func(error)) { callbacks <- done },
	}))
	read := appendRequest(nil, requestHeader{command: commandRead, cookie: 1, length: testExportSize})
	client.writeBytes(bytes.Repeat(read, readCount))
	require.Eventually(t, func() bool { return startedReads.Load() >= expectedReads }, testTimeout, time.Millisecond)
	client.writeBytes(bytes.Repeat(appendRequest(nil, requestHeader{command: commandWrite, length: 1}), writeCount))

	const completedWrites = maxRequestsInFlight - readCount
	for range completedWrites {
		receiveValue(t, callbacks)(nil)
	}
	const readsInSocket = 2 * socketBufferSize / testExportSize // The kernel doubles SO_SNDBUF.
	require.LessOrEqual(t, int(startedReads.Load()), expectedReads+readsInSocket)
	require.LessOrEqual(t, len(callbacks), readsInSocket)

	go func() {
		for range writeCount - completedWrites {
			(<-callbacks)(nil)
		}
	}()
	for range readCount + writeCount {
		reply := client.readBytes(simpleReplySize)
		require.Equal(t, magicSimpleReply, wire.Uint32(reply))
		if wire.Uint64(reply[8:]) == 1 {
			client.readBytes(testExportSize)
		}
	}
}

func TestConnectionLimit(t *testing.T) {
	socketPath := startServer(t, nbdtest.NewMemory(testExportSize))
	for range maxConnections {
		dialRawClient(t, socketPath, handshakeFixedNewstyle)
	}
	_, err := Dial(t.Context(), FormatURI(socketPath, ""))
	require.ErrorIs(t, err, io.EOF)
}

func TestWritePathDoesNotAllocate(t *testing.T) {
	for _, depth := range []int{1, 32} {
		client := dialSimpleClient(t, startServer(t, nbdtest.NewMemory(testExportSize)))
		requests := bytes.Repeat(appendRequest(nil, requestHeader{command: commandWrite, length: block.Size}), depth)
		replies := make([]byte, depth*simpleReplySize)
		var err error
		allocations := testing.AllocsPerRun(1000, func() {
			if _, err = client.socket.Write(requests); err == nil {
				_, err = io.ReadFull(client.socket, replies)
			}
		})
		require.NoError(t, err)
		require.Zero(t, allocations, "depth %d", depth)
	}
}

func TestCanceledCallClosesClient(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	client := dialClient(t, startScriptedServer(t, scriptedBackend{onWrite: func(block.Offset, func(error)) { cancel() }}))
	require.ErrorIs(t, client.Write(ctx, 0, []byte{1}), context.Canceled)
	require.ErrorIs(t, client.Flush(t.Context()), ErrDisconnected)
}

func BenchmarkRequests(b *testing.B) {
	client := dialClient(b, startServer(b, nbdtest.NewMemory(testExportSize)))
	for name, start := range map[string]func(block.Offset, []byte, func(error)){"write": client.StartWrite, "read": client.StartRead} {
		for _, depth := range []int{1, 128} {
			b.Run(fmt.Sprintf("%s/depth=%d", name, depth), func(b *testing.B) {
				buffers := make(chan []byte, depth)
				for range depth {
					buffers <- make([]byte, block.Size)
				}
				for b.Loop() {
					buffer := <-buffers
					start(0, buffer, func(err error) {
						if err != nil {
							b.Error(err)
						}
						buffers <- buffer
					})
				}
				for range depth {
					<-buffers
				}
			})
		}
	}
}
