// Package nbdtest provides an in-memory export for tests of NBD servers and clients.
package nbdtest

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// Memory is a blockio.Backend. Like a volume, it completes writes only after Dispatch.
type Memory struct {
	mutex     sync.RWMutex
	content   []byte
	callbacks []func(error)
}

// NewMemory returns a backend of size zero bytes. size must be a multiple of block.Size.
func NewMemory(size int) *Memory { return &Memory{content: make([]byte, size)} }

// CopyContent returns a copy of all bytes.
func (m *Memory) CopyContent() []byte {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return bytes.Clone(m.content)
}

// GetSize implements blockio.Backend.
func (m *Memory) GetSize() uint64 { return uint64(len(m.content)) }

// IsReadOnly implements blockio.Backend.
func (m *Memory) IsReadOnly() bool { return false }

// ReserveWrite implements blockio.Backend.
func (m *Memory) ReserveWrite(*scheduling.Client, int) (release func(), err error) {
	return func() {}, nil
}

// StartWrite implements blockio.Backend.
func (m *Memory) StartWrite(_ *scheduling.Client, offset block.Offset, data []byte, done func(error)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copy(m.content[offset:][:len(data)], data)
	m.callbacks = append(m.callbacks, done)
}

// StartZero implements blockio.Backend.
func (m *Memory) StartZero(_ *scheduling.Client, offset block.Offset, length uint64, done func(error)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clear(m.content[offset:][:length])
	m.callbacks = append(m.callbacks, done)
}

// Dispatch implements blockio.Backend. It holds the lock, so a callback that blocks stops all I/O.
func (m *Memory) Dispatch() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, done := range m.callbacks {
		done(nil)
	}
	m.callbacks = m.callbacks[:0]
}

// StartRead implements blockio.Backend.
func (m *Memory) StartRead(_ context.Context, offset block.Offset, buffer []byte, done func(error)) {
	m.mutex.RLock()
	copy(buffer, m.content[offset:][:len(buffer)])
	m.mutex.RUnlock()
	done(nil)
}

// ListExtents implements blockio.Backend with one extent per block.
func (m *Memory) ListExtents(_ context.Context, offset block.Offset, length uint64, visit func(uint64, bool) bool) error {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for end := offset + block.Offset(length); offset < end; {
		start := offset.Index().Offset()
		next := min(start+block.Size, end)
		if !visit(uint64(next-offset), !block.IsZeroContent(m.content[start:][:block.Size])) {
			break
		}
		offset = next
	}
	return nil
}

// Server is the part of nbd.Server that StartServer uses.
type Server interface {
	Serve(net.Listener) error
	Close() error
}

// StartServer runs server until the test ends, and returns the path of its Unix socket.
func StartServer(t testing.TB, server Server) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "nbd") // t.TempDir can exceed the length limit of a socket path.
	require.NoError(t, err)
	socketPath := filepath.Join(directory, "socket")
	listener, err := net.Listen("unix", socketPath)
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		require.NoError(t, <-result)
		require.NoError(t, os.RemoveAll(directory))
	})
	return socketPath
}
