package holder

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/retry"
)

// connectTimeout is how long a holder may take to listen before it is started again.
const connectTimeout = 10 * time.Second

// Config configures a Store.
type Config struct {
	SocketPath string
	// StartHolder starts a process that calls Run. It is nil if a service manager does that.
	StartHolder func() error
	Logger      *slog.Logger
}

// Store owns named descriptors and keeps copies of them in the holder. It is safe for concurrent use.
type Store struct {
	config   Config
	ctx      context.Context
	cancel   context.CancelFunc
	watchers sync.WaitGroup

	mutex       sync.Mutex
	descriptors table
	socket      *net.UnixConn // nil while no holder is connected
}

// Open returns a Store with the descriptors of the running holder, if there is one. The Store ends with ctx.
func Open(ctx context.Context, config Config) (*Store, error) {
	s := &Store{config: config, descriptors: table{}}
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	socket, err := dialHolder(config.SocketPath)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.ECONNREFUSED) {
		return s, nil
	}
	if err == nil {
		s.descriptors, err = s.adoptSocket(socket)
	}
	if err != nil {
		s.cancel()
		return nil, fmt.Errorf("device holder at %s: %w", config.SocketPath, err)
	}
	return s, nil
}

// ListNames returns the names of all descriptors.
func (s *Store) ListNames() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.descriptors))
}

// Get returns a descriptor, which is valid until Remove or Close.
func (s *Store) Get(name string) (descriptor int, exists bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	descriptor, exists = s.descriptors[name]
	return descriptor, exists
}

// Add takes ownership of descriptor, also if it fails because no holder can be reached.
func (s *Store) Add(name string, descriptor int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyMessage(message{kind: kindAdd, name: name, descriptor: descriptor})
	return s.ensureConnected()
}

// Remove closes both copies of a descriptor, if it exists.
func (s *Store) Remove(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyMessage(message{kind: kindRemove, name: name})
}

// Close closes this process's copies.
func (s *Store) Close() {
	s.cancel()
	s.mutex.Lock()
	s.descriptors.closeAll()
	s.mutex.Unlock()
	s.watchers.Wait()
}

func (s *Store) applyMessage(m message) {
	s.descriptors.applyMessage(m)
	if s.socket != nil && sendMessage(s.socket, m) != nil {
		_ = s.socket.Close() // replaceHolder then connects again and sends the whole table.
	}
}

// ensureConnected makes the holder's table equal to this one. It requires s.mutex.
func (s *Store) ensureConnected() error {
	if s.socket != nil || len(s.descriptors) == 0 {
		return nil
	}
	socket, err := s.dialOrStartHolder()
	if err != nil {
		return fmt.Errorf("no device holder listens at %s: %w", s.config.SocketPath, err)
	}
	held, err := s.adoptSocket(socket)
	if err != nil {
		return err
	}
	defer held.closeAll()
	for name := range held {
		if _, exists := s.descriptors[name]; !exists {
			s.applyMessage(message{kind: kindRemove, name: name})
		}
	}
	if err := s.descriptors.sendAll(socket); err != nil {
		return errors.Join(err, socket.Close())
	}
	return nil
}

func (s *Store) dialOrStartHolder() (socket *net.UnixConn, err error) {
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	dial := func() (err error) {
		socket, err = dialHolder(s.config.SocketPath)
		return err
	}
	if dial() == nil {
		return socket, nil
	}
	if s.config.StartHolder != nil {
		if err := s.config.StartHolder(); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(s.ctx, connectTimeout)
	defer cancel()
	err = retry.UntilSuccess(ctx, dial)
	return socket, err
}

// adoptSocket returns the holder's table, and starts to watch socket. It requires s.mutex.
func (s *Store) adoptSocket(socket *net.UnixConn) (table, error) {
	ctx, closeSocket := context.WithCancel(s.ctx)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	held := table{}
	for {
		m, err := receiveMessage(socket)
		if err != nil {
			closeSocket()
			held.closeAll()
			return nil, err
		}
		if m.kind == kindEndOfList {
			break
		}
		held.applyMessage(m)
	}
	s.socket = socket
	if s.config.StartHolder != nil {
		s.watchers.Go(func() { s.watchSocketPath(ctx, socket) })
	}
	s.watchers.Go(func() {
		_, _ = receiveMessage(socket) // The holder sends nothing more, so this waits for the end of the connection.
		closeSocket()
		s.replaceHolder()
	})
	return held, nil
}

// watchSocketPath ends the holder on socket if its path stays deleted, which makes this Store start another.
// A holder of an earlier release does not listen again, so the next Store could not reach it.
func (s *Store) watchSocketPath(ctx context.Context, socket *net.UnixConn) {
	for missCount := 0; missCount < 2; {
		if retry.Sleep(ctx, 2*pathCheckInterval) != nil {
			return
		}
		if missCount++; !IsSocketMissing(s.config.SocketPath) {
			missCount = 0
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Close empties the table, and the holder must then keep its copies. A failed call means that the connection has ended.
	if ctx.Err() == nil {
		s.config.Logger.Warn("replacing the device holder, because its socket was deleted", "path", s.config.SocketPath)
		for name := range s.descriptors {
			_ = sendMessage(socket, message{kind: kindRemove, name: name})
		}
		_ = socket.CloseWrite()
	}
}

func (s *Store) replaceHolder() {
	s.mutex.Lock()
	s.socket = nil
	s.mutex.Unlock()
	// The loop fails only after Close.
	_ = retry.UntilSuccess(s.ctx, func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		err := s.ensureConnected()
		if err != nil && s.ctx.Err() == nil {
			s.config.Logger.Error("block devices would not survive a restart of this process", "error", err)
		}
		return err
	})
}
