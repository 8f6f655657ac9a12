package fusefile

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/sys/poller"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// maxUndispatchedBytes lets the log store the first writes of a burst while the later ones are read. See journal/database-latency.md.
const maxUndispatchedBytes = 96 << 10

// Config configures a Server.
type Config struct {
	Backend blockio.Backend
	Memory  *scheduling.MemoryBudget
	Metrics *blockio.Metrics
	Logger  *slog.Logger
}

// Server answers the requests of one connection. At most one Server may be open per connection.
type Server struct {
	config     Config
	connection *poller.Socket
	ctx        context.Context // canceled by Close
	cancel     context.CancelFunc
	memory     *blockio.Memory
	queue      *blockio.Queue // set by Serve

	confirmations confirmationQueue
	refusals      refusalFence
}

// deviceConnection is /dev/fuse as a net.Conn.
type deviceConnection struct{ *os.File }

func (deviceConnection) LocalAddr() net.Addr  { return nil }
func (deviceConnection) RemoteAddr() net.Addr { return nil }

// NewServer duplicates connection, and makes the kernel queue again every request that an
// earlier server received and did not answer.
func NewServer(connection int, config Config) (*Server, error) {
	if err := writeMessage(connection, 0, notifyResend, nil); err != nil {
		return nil, fmt.Errorf("send FUSE_NOTIFY_RESEND: %w", err)
	}
	duplicate, err := unix.FcntlInt(uintptr(connection), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("duplicate the FUSE descriptor: %w", err)
	}
	wrapped := poller.WrapConn(deviceConnection{os.NewFile(uintptr(duplicate), "/dev/fuse")})
	s := &Server{config: config, connection: wrapped.(*poller.Socket), memory: blockio.NewMemory(config.Memory)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

// Serve answers requests until Close, or until the file system ends.
func (s *Server) Serve() {
	s.queue = blockio.NewQueue(s.ctx, blockio.Config{
		Backend: s.config.Backend, Client: scheduling.NewClient(s.ctx, nil), Memory: s.memory, Metrics: s.config.Metrics,
	})
	defer s.queue.Close()
	err := poller.Serve(s.connection, s.receiveRequests)
	s.queue.Dispatch()
	s.config.Logger.Debug("FUSE server stopped", "cause", err)
}

// Close leaves the requests in flight to the next Server. No reply is sent after it returns.
func (s *Server) Close() error {
	defer s.cancel() // After the connection, so that a canceled read is not answered.
	return s.connection.Close()
}

// receiveRequests dispatches the started writes before it waits, so that writes which arrive together are sent together.
func (s *Server) receiveRequests() error {
	var message requestBuffer
	read := func(descriptor int) (_ int, err error) {
		state := s.refusals.getState()
		message, err = readMessage(descriptor)
		s.refusals.noteRead(state, message.bytes != nil)
		if errors.Is(err, unix.EAGAIN) && s.queue.NeedsDispatch() {
			return 0, nil // Dispatch must run outside this function, because a completion may call Close, which waits for it.
		}
		return 0, err
	}
	for undispatchedBytes := 0; ; {
		if _, err := s.connection.ReadWith(read); err != nil {
			return err
		}
		if message.bytes != nil {
			undispatchedBytes += len(message.bytes)
			s.consumeMessage(message)
		}
		if message.bytes == nil || undispatchedBytes >= maxUndispatchedBytes {
			undispatchedBytes = 0
			s.queue.Dispatch()
		}
	}
}

func (s *Server) consumeMessage(message requestBuffer) {
	// A device has one request buffer, and the Backend a copy of a write that waits. To wait for
	// that memory would let the devices whose writes are delayed stop the reads of all others.
	usedBytes := int64(cap(message.bytes) + len(message.bytes))
	s.memory.Buffers.AddUsage(usedBytes)
	s.handleMessage(message.bytes)
	message.release()
	s.memory.Buffers.Release(usedBytes)
}

// readMessage takes a buffer per call, so that an idle device has none.
func readMessage(connection int) (requestBuffer, error) {
	buffer := takeRequestBuffer()
	length, err := unix.Read(connection, buffer.bytes)
	if err != nil {
		buffer.release()
		return requestBuffer{}, err
	}
	buffer.bytes = buffer.bytes[:length]
	return buffer, nil
}

func (s *Server) handleMessage(data []byte) {
	header, _ := decodeMessage[fuse.InHeader](data)
	switch header.Opcode {
	case opcodeRead:
		read, _ := decodeMessage[fuse.ReadIn](data)
		s.startRequest(header.Unique, blockio.OperationRead, read.Offset, uint64(read.Size), nil)
	case opcodeWrite:
		write, payload := decodeMessage[fuse.WriteIn](data)
		s.startRequest(header.Unique, blockio.OperationWrite, write.Offset, uint64(len(payload)), payload)
	case opcodeFallocate:
		zero, _ := decodeMessage[fuse.FallocateIn](data)
		if operation, isSupported := fallocateOperations[zero.Mode&^unix.FALLOC_FL_KEEP_SIZE]; isSupported {
			s.startRequest(header.Unique, operation, zero.Offset, zero.Length, nil)
		} else {
			s.sendReply(header.Unique, nil, unix.EOPNOTSUPP)
		}
	case opcodeForget, opcodeBatchForget, opcodeInterrupt: // These have no reply.
	default:
		payload, errno := answerMetadataRequest(header)
		s.sendReply(header.Unique, payload, errno)
	}
}

func answerMetadataRequest(header fuse.InHeader) ([]byte, syscall.Errno) {
	switch header.Opcode {
	case opcodeLookup:
		return encodeMessage(&fuse.EntryOut{NodeId: fileAttributes.Ino, Attr: fileAttributes, AttrValid: attributeTimeoutSeconds}), 0
	case opcodeGetattr, opcodeSetattr: // The kernel sets only times.
		if header.NodeId == rootAttributes.Ino {
			return encodeMessage(&fuse.AttrOut{Attr: rootAttributes}), 0
		}
		return encodeMessage(&fuse.AttrOut{Attr: fileAttributes, AttrValid: attributeTimeoutSeconds}), 0
	case opcodeOpen:
		return encodeMessage(&fuse.OpenOut{OpenFlags: fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH | fuse.FOPEN_PARALLEL_DIRECT_WRITES}), 0
	case opcodeStatfs: // The loop driver takes its discard granularity from Bsize.
		return encodeMessage(&fuse.StatfsOut{Bsize: block.Size, Frsize: block.Size, NameLen: unix.NAME_MAX}), 0
	case opcodeFsync, opcodeRelease:
		return nil, 0
	default:
		return nil, unix.ENOSYS
	}
}

func (s *Server) sendReply(requestID uint64, payload []byte, errno syscall.Errno) {
	_, err := s.connection.UseDescriptor(func(descriptor int) (int, error) {
		return 0, writeMessage(descriptor, requestID, -int32(errno), payload)
	})
	if err != nil && !errors.Is(err, net.ErrClosed) {
		s.config.Logger.Warn("kernel refused a FUSE reply", "error", err)
	}
}
