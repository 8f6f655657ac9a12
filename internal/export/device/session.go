package device

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/device/fusefile"
	"github.com/varve-storage/varve/internal/export/device/holder"
	"github.com/varve-storage/varve/internal/export/device/kernel"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// resizeExitTimeout is how long a canceled resize may take before it counts as waiting for the requests in flight.
const resizeExitTimeout = 2 * time.Second

// session serves one device from one backend. It wraps the backend, so that it can close
// its server before the error of a stopped backend reaches the kernel.
type session struct {
	blockio.Backend
	config  Config
	metrics *blockio.Metrics
	device  kernel.Device
	logger  *slog.Logger
	ctx     context.Context // canceled by stop
	cancel  context.CancelFunc

	// resizeMutex is held for writing during the resize of an unpartitioned NBD device. It precedes mutex.
	resizeMutex  sync.RWMutex
	deferredStop sync.Once
	// setupMutex limits the reconnections to one child process that may wait for the requests in flight.
	setupMutex sync.Mutex
	// isDisconnected means that another process has removed the NBD device.
	isDisconnected atomic.Bool

	mutex  sync.Mutex
	server io.Closer
}

func (s *Set) newSession(device kernel.Device, backend blockio.Backend, metrics *blockio.Metrics) *session {
	ctx, cancel := context.WithCancel(s.ctx)
	return &session{
		Backend: backend, config: s.config, metrics: metrics, device: device, logger: s.config.Logger.With("device", device.GetPath()), ctx: ctx, cancel: cancel,
	}
}

// stop leaves the requests in flight unanswered, unless the resize of an unpartitioned NBD device waits for them. The kernel
// accepts no new socket until they end, so the server then stays open, and they receive the results of the present backend.
func (s *session) stop() {
	s.cancel()
	closeServer := func() {
		defer s.resizeMutex.RUnlock()
		s.replaceServer(nil)
	}
	if s.resizeMutex.TryRLock() {
		closeServer()
		return
	}
	s.deferredStop.Do(func() {
		closed := make(chan struct{})
		go func() {
			defer close(closed)
			s.resizeMutex.RLock()
			closeServer()
		}()
		select {
		case <-closed:
		case <-time.After(resizeExitTimeout):
			s.logger.Error("backend stopped during a resize of the block device; its requests in flight fail")
		}
	})
}

func (s *session) resizeDevice() error {
	sizeBytes := s.GetSize()
	if s.device.HasSize(sizeBytes) {
		return nil
	}
	if !s.device.CanResizeBlockReconnect() {
		return s.device.Resize(s.ctx, sizeBytes)
	}
	if err := s.device.DrainRequests(s.ctx); err != nil {
		return err
	}
	s.resizeMutex.Lock()
	err := s.device.Resize(s.ctx, sizeBytes)
	s.resizeMutex.Unlock()
	if err != nil {
		return err
	}
	return s.device.RestoreResendInterval(s.ctx)
}

// replaceServer closes the present server, and also next if the session has stopped.
func (s *session) replaceServer(next io.Closer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A server's descriptor is released whatever Close returns.
	if s.server != nil {
		_ = s.server.Close()
	}
	if s.server = next; next != nil && s.ctx.Err() != nil {
		_ = next.Close()
	}
}

func (s *session) checkResult(err error) error {
	if err != nil && s.config.IsBackendStopped(err) {
		s.stop()
		return errors.New(err.Error()) // ESHUTDOWN would close a connection that stop has kept open.
	}
	return err
}

// ReserveWrite implements blockio.Backend.
func (s *session) ReserveWrite(client *scheduling.Client, length int) (release func(), err error) {
	release, err = s.Backend.ReserveWrite(client, length)
	return release, s.checkResult(err)
}

// StartWrite implements blockio.Backend.
func (s *session) StartWrite(client *scheduling.Client, offset block.Offset, data []byte, done func(error)) {
	s.Backend.StartWrite(client, offset, data, func(err error) { done(s.checkResult(err)) })
}

// StartZero implements blockio.Backend.
func (s *session) StartZero(client *scheduling.Client, offset block.Offset, length uint64, done func(error)) {
	s.Backend.StartZero(client, offset, length, func(err error) { done(s.checkResult(err)) })
}

// StartRead implements blockio.Backend.
func (s *session) StartRead(ctx context.Context, offset block.Offset, buffer []byte, done func(error)) {
	s.Backend.StartRead(ctx, offset, buffer, func(err error) {
		if ctx.Err() == nil { // Otherwise the connection has ended, which says nothing about the backend.
			err = s.checkResult(err)
		}
		done(err)
	})
}

func (s *session) createLoopDevice(connections *holder.Store) (err error) {
	connection, root, err := fusefile.Mount()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, root.Close()) }()
	if err := connections.Add(s.device.GetName(), connection); err != nil {
		return err
	}
	if err := s.startFUSEServer(connection); err != nil {
		return err
	}
	return s.createKernelDevice(s.ctx, root)
}

func (s *session) createKernelDevice(ctx context.Context, source *os.File) error {
	return s.device.Create(ctx, source, s.GetSize(), s.IsReadOnly())
}

func (s *session) startFUSEServer(connection int) error {
	server, err := fusefile.NewServer(connection, fusefile.Config{Backend: s, Memory: s.config.Memory, Metrics: s.metrics, Logger: s.logger})
	if err != nil {
		return err
	}
	s.replaceServer(server)
	go server.Serve()
	return nil
}

func (s *session) createNBDDevice() error { return s.connectNBDDevice(s.createKernelDevice) }

// reconnectNBDDevice returns once the kernel was offered a socket, the device is gone, or the session has stopped.
func (s *session) reconnectNBDDevice() {
	_ = retry.UntilSuccess(s.ctx, func() error {
		if s.ctx.Err() != nil || !s.device.Exists() {
			return nil
		}
		err := s.connectNBDDevice(s.device.Reconnect)
		if err == nil {
			s.completeSetup()
		} else if s.ctx.Err() == nil {
			if isDisconnected, _ := s.device.IsDisconnected(s.ctx); isDisconnected { // The next attempt repeats a failed query.
				s.logger.Error("block device has failed, because another process has disconnected it")
				s.isDisconnected.Store(true)
				return nil
			}
			s.logger.Warn("cannot reconnect the block device; retrying", "error", err)
		}
		return err
	})
}

// completeSetup may wait for the requests in flight. If the kernel has ignored the socket, connectNBDDevice offers another meanwhile.
func (s *session) completeSetup() {
	s.setupMutex.Lock()
	defer s.setupMutex.Unlock()
	if err := s.device.CompleteSetup(s.ctx); err != nil && s.ctx.Err() == nil {
		s.logger.Warn("cannot complete the queue settings of the block device", "error", err)
	}
}

// connectNBDDevice serves one end of a socket pair, and gives the other to passSocket. The next
// connection starts only after this one has ended, so no stale write can overtake a resent one.
func (s *session) connectNBDDevice(passSocket func(context.Context, *os.File) error) error {
	serverSocket, kernelSocket, err := createSocketPair()
	if err != nil {
		return err
	}
	var backend blockio.Backend = s
	if s.device.IsPartitioned {
		backend = &partitionedDisk{Backend: s, device: s.device}
	}
	server := nbd.NewServer(backend, nbd.Options{Logger: s.logger, Metrics: s.metrics, Memory: s.config.Memory, SkipHandshake: true})
	s.replaceServer(server)
	var serving sync.WaitGroup
	serving.Go(func() { server.ServeConnection(serverSocket) })
	if err := errors.Join(passSocket(s.ctx, kernelSocket), kernelSocket.Close()); err != nil {
		s.replaceServer(nil)
		if s.ctx.Err() == nil {
			serving.Wait()
		}
		return err
	}
	go func() {
		serving.Wait()
		s.reconnectNBDDevice()
	}()
	return nil
}

func createSocketPair() (net.Conn, *os.File, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	first, second := os.NewFile(uintptr(pair[0]), "NBD server socket"), os.NewFile(uintptr(pair[1]), "NBD kernel socket")
	defer func() { _ = first.Close() }() // FileConn duplicates it.
	connection, err := net.FileConn(first)
	if err != nil {
		return nil, nil, errors.Join(err, second.Close())
	}
	return connection, second, nil
}
