package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/sys/poller"
)

const (
	connectTimeout   = 2500 * time.Millisecond
	handshakeTimeout = 15 * time.Second
)

// socket lies below TLS. A tls.Conn cannot resume a partial write, so a socket
// can capture the ciphertext instead and write it afterwards: without blocking,
// and with one system call for many TLS records.
type socket struct {
	*poller.Socket

	mutex    sync.Mutex
	captured *bufferpool.Buffer // Non-nil from startCapture until all of it is written.
}

// wrapSocket returns conn itself if it has no file descriptor.
func wrapSocket(conn net.Conn) net.Conn {
	if polled, ok := poller.WrapConn(conn).(*poller.Socket); ok {
		return &socket{Socket: polled}
	}
	return conn
}

// Dialer opens a byte stream to a host and port. ctx limits only the connection setup.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

// DialTCP is the Dialer of the operating system.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// DialTLS is Dialer.DialTLS over TCP.
func DialTLS(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	return Dialer(DialTCP).DialTLS(ctx, address, config)
}

// DialTLS connects to address and completes the TLS handshake.
func (dial Dialer) DialTLS(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	connectContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := dial(connectContext, address)
	if err != nil {
		return nil, err
	}
	secured := tls.Client(wrapSocket(conn), config)
	if err := completeHandshake(ctx, secured); err != nil {
		return nil, err
	}
	return secured, nil
}

// completeHandshake closes conn if the handshake fails.
func completeHandshake(ctx context.Context, conn *tls.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	err := conn.HandshakeContext(ctx)
	if err != nil {
		_ = conn.Close()
	}
	return err
}

func (s *socket) startCapture(expectedLength int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.captured = bufferpool.Get(expectedLength)
	s.captured.Bytes = s.captured.Bytes[:0]
}

func (s *socket) Write(ciphertext []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.captured == nil {
		return s.Socket.Write(ciphertext)
	}
	s.captured.Append(ciphertext)
	return len(ciphertext), nil
}

// tryFlush writes what the kernel accepts at once, and reports whether that was
// everything. After false, flush writes the remainder or reports the error.
func (s *socket) tryFlush() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	parts := [][]byte{s.captured.Bytes}
	if remainder, err := s.TryWrite(parts); err != nil || len(remainder) > 0 {
		s.captured.Bytes = s.captured.Bytes[:copy(s.captured.Bytes, parts[0])]
		return false
	}
	s.endCapture()
	return true
}

// flush blocks until the captured ciphertext, if there is any, is written.
func (s *socket) flush() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.captured == nil {
		return nil
	}
	defer s.endCapture()
	_, err := s.Socket.Write(s.captured.Bytes)
	return err
}

func (s *socket) endCapture() {
	s.captured.Release()
	s.captured = nil
}
