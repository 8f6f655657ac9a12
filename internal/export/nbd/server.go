// Package nbd implements a server and a client of the Network Block Device protocol.
//
// Invariants of the server:
//   - The writes, trims and write-zeroes of a connection reach the Backend in the order sent,
//     each as one call, and only after the whole request was received and validated.
//   - A write is acknowledged only after the Backend reported it durable, so flush and FUA need no work.
//   - A Backend's completion callback never blocks, whatever the client does.
//   - Memory is reserved from the node's budget before it is allocated. A stalled client
//     keeps none that another request waits for.
package nbd

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	maxConnections   = 256
	handshakeTimeout = time.Minute
	acceptRetryDelay = 100 * time.Millisecond
)

// Options configures a Server. The zero value is valid.
type Options struct {
	// ExportName is the name that the server lists. The empty name always selects the export too.
	ExportName string
	Logger     *slog.Logger
	// Metrics is shared by all servers of a process.
	Metrics *blockio.Metrics
	// Memory is shared by all servers of a node.
	Memory *scheduling.MemoryBudget
	// SkipHandshake starts connections in the transmission phase with simple replies, as the Linux driver expects.
	SkipHandshake bool
}

// Server serves one export.
type Server struct {
	backend blockio.Backend
	options Options
	memory  *exportMemory

	mutex           sync.Mutex
	closed          bool
	closers         map[io.Closer]struct{} // listeners and connections
	connectionSlots chan struct{}
	// unsettled includes all connections that can still change the export.
	unsettled []*connection
}

// NewServer returns a server that exports backend.
func NewServer(backend blockio.Backend, options Options) *Server {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.Metrics == nil {
		options.Metrics = blockio.NewMetrics(nil)
	}
	if options.Memory == nil {
		options.Memory = scheduling.NewMemoryBudget(scheduling.DefaultMemoryBytes, nil)
	}
	return &Server{
		memory:          newExportMemory(options.Memory),
		backend:         backend,
		options:         options,
		closers:         make(map[io.Closer]struct{}),
		connectionSlots: make(chan struct{}, maxConnections),
	}
}

// Serve accepts connections and closes listener when it returns. After Close it returns nil.
func (s *Server) Serve(listener net.Listener) error {
	defer s.closeAndUnregister(listener)
	if !s.registerCloser(listener) {
		return nil
	}
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(socket)
		case s.isClosed():
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // For example EMFILE, which must not end the export.
			s.options.Logger.Warn("NBD accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// Close closes the listeners and connections and cancels reads. It does not wait for Backend
// calls in progress, because a write under backpressure returns only when the Backend ends it.
func (s *Server) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closed = true
	var failures []error
	for closer := range s.closers {
		if err := closer.Close(); !errors.Is(err, net.ErrClosed) {
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

func (s *Server) startConnection(socket net.Conn) {
	isReserved := s.memory.connections.TryReserve(connectionBytes)
	if !isReserved {
		s.options.Logger.Warn("NBD connection refused at the node's memory limit; raise --memory-limit")
		_ = socket.Close()
		return
	}
	select {
	case s.connectionSlots <- struct{}{}:
		go func() {
			defer s.memory.connections.Release(connectionBytes)
			defer func() { <-s.connectionSlots }()
			s.ServeConnection(socket)
		}()
	default:
		s.memory.connections.Release(connectionBytes)
		s.options.Logger.Warn("NBD connection refused at the connection limit", "limit", maxConnections)
		_ = socket.Close()
	}
}

// ServeConnection serves and closes socket. After it returns, no request of socket reaches the Backend's write methods.
func (s *Server) ServeConnection(socket net.Conn) {
	c := newConnection(socket, s)
	defer s.closeAndUnregister(c)
	defer c.queue.Close()
	if !s.registerCloser(c) {
		return
	}
	s.logConnectionError(c.serve(s.options, func() { s.settlePredecessors(c) }))
}

func (s *Server) logConnectionError(err error) {
	if errors.Is(err, ErrProtocol) || errors.Is(err, errStalled) {
		s.options.Logger.Warn("NBD connection closed", "error", err)
	} else if err != nil {
		s.options.Logger.Debug("NBD connection closed", "error", err)
	}
}

func (s *Server) isClosed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.closed
}

// registerCloser makes Close close closer. It returns false if the server is already closed.
func (s *Server) registerCloser(closer io.Closer) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closers[closer] = struct{}{}
	return !s.closed
}

func (s *Server) closeAndUnregister(closer io.Closer) {
	_ = closer.Close() // Close may have closed it already.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.closers, closer)
}
