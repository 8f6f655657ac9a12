package fusefile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/bufferpool"
	"github.com/varve-storage/varve/internal/nbd"
	"github.com/varve-storage/varve/internal/scheduling"
)

// Server answers the requests of one connection. At most one Server may be open per connection.
type Server struct {
	file    *os.File
	rawFile syscall.RawConn
	logger  *slog.Logger
	ctx     context.Context // canceled by Close
	cancel  context.CancelFunc
	// client ends with Close, so that no waiting write follows the copy that the next Server receives.
	client           *scheduling.Client
	buffers, replies *scheduling.MemoryAccount

	// Only the goroutine of Serve sets these fields.
	backend       nbd.Backend
	reads         chan fuse.ReadIn
	needsDispatch bool
}

// NewServer duplicates connection, and makes the kernel queue again every request that an
// earlier server received and did not answer.
func NewServer(connection int, memory *scheduling.MemoryBudget, logger *slog.Logger) (*Server, error) {
	if err := writeMessage(connection, 0, notifyResend, nil); err != nil {
		return nil, fmt.Errorf("send FUSE_NOTIFY_RESEND: %w", err)
	}
	duplicate, err := unix.FcntlInt(uintptr(connection), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("duplicate the FUSE descriptor: %w", err)
	}
	s := &Server{file: os.NewFile(uintptr(duplicate), "/dev/fuse"), logger: logger}
	if s.rawFile, err = s.file.SyscallConn(); err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.client, s.buffers, s.replies = scheduling.NewClient(s.ctx, nil), memory.ConnectionBuffers.NewAccount(), memory.Replies.NewAccount()
	return s, nil
}

// Serve answers requests until Close, or until the file system ends.
func (s *Server) Serve(backend nbd.Backend) {
	s.backend, s.reads = backend, make(chan fuse.ReadIn)
	defer close(s.reads)
	for {
		request, err := s.receiveRequest()
		if err != nil {
			s.dispatchWrites()
			s.logger.Debug("FUSE server stopped", "cause", err)
			return
		}
		scheduling.NoteRequest(false)
		// A device has one request buffer, and the Backend a copy of a write that waits. To wait for
		// that memory would let the devices whose writes are delayed stop the reads of all others.
		usedBytes := int64(cap(request.Bytes) + len(request.Bytes))
		s.buffers.AddUsage(usedBytes)
		s.startRequest(request.Bytes)
		request.Release()
		s.buffers.Release(usedBytes)
	}
}

// Close leaves the requests in flight to the next Server. No reply is sent after it returns.
func (s *Server) Close() error {
	defer s.cancel() // After the file, so that a canceled read is not answered.
	return s.file.Close()
}

// receiveRequest dispatches the started writes before it waits, so that writes which arrive together are sent together.
func (s *Server) receiveRequest() (request *bufferpool.Buffer, err error) {
	pollErr := s.rawFile.Read(func(descriptor uintptr) bool {
		request, err = readRequest(int(descriptor))
		return s.needsDispatch || !errors.Is(err, unix.EAGAIN)
	})
	if pollErr == nil && errors.Is(err, unix.EAGAIN) {
		s.dispatchWrites() // Not inside Read, because a completion may call Close, which waits for Read.
		return s.receiveRequest()
	}
	return request, cmp.Or(pollErr, err)
}

// readRequest takes a buffer per call, so that an idle device has none.
func readRequest(connection int) (*bufferpool.Buffer, error) {
	buffer := bufferpool.Get(requestBufferSize)
	length, err := unix.Read(connection, buffer.Bytes)
	if err != nil {
		buffer.Release()
		return nil, err
	}
	buffer.Bytes = buffer.Bytes[:length]
	return buffer, nil
}

func (s *Server) dispatchWrites() {
	if s.needsDispatch {
		s.needsDispatch = false
		s.backend.Dispatch()
	}
}

func (s *Server) startRequest(data []byte) {
	header, _ := decodeMessage[fuse.InHeader](data)
	switch header.Opcode {
	case opcodeRead:
		request, _ := decodeMessage[fuse.ReadIn](data)
		if s.acceptRange(header, request.Offset, uint64(request.Size)) {
			s.startRead(request)
		}
	case opcodeWrite:
		s.startWrite(decodeMessage[fuse.WriteIn](data))
	case opcodeFallocate:
		request, _ := decodeMessage[fuse.FallocateIn](data)
		s.startZero(request)
	case opcodeForget, opcodeBatchForget, opcodeInterrupt: // These have no reply.
	default:
		payload, err := answerMetadataRequest(header)
		s.sendReply(header.Unique, payload, err)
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

// acceptRange reports whether the Backend may receive a request. If not, it sends the error.
func (s *Server) acceptRange(header fuse.InHeader, offset, length uint64) bool {
	switch size := s.backend.GetSize(); {
	case length == 0 || offset > size || length > size-offset:
		s.sendReply(header.Unique, nil, unix.EINVAL)
	case header.Opcode != opcodeRead && s.backend.IsReadOnly():
		s.sendReply(header.Unique, nil, unix.EROFS)
	default:
		return true
	}
	return false
}

// startRead prefers an idle worker, because a new goroutine must first grow its stack.
func (s *Server) startRead(request fuse.ReadIn) {
	select {
	case s.reads <- request:
	default:
		go s.runReadWorker(request)
	}
}

func (s *Server) runReadWorker(first fuse.ReadIn) {
	s.serveRead(first)
	for request := range s.reads {
		s.serveRead(request)
	}
}

func (s *Server) serveRead(request fuse.ReadIn) {
	reservedBytes := int64(bufferpool.ComputeCapacity(int(request.Size)))
	if err := s.replies.Reserve(s.ctx, reservedBytes); err != nil {
		return // The next Server receives the request.
	}
	defer s.replies.Release(reservedBytes)
	buffer := bufferpool.Get(int(request.Size))
	defer buffer.Release()
	err := s.backend.Read(s.ctx, block.Offset(request.Offset), buffer.Bytes)
	s.sendReply(request.Unique, buffer.Bytes, convertError(err))
}

func (s *Server) startWrite(request fuse.WriteIn, data []byte) {
	if !s.acceptRange(request.InHeader, request.Offset, uint64(len(data))) {
		return
	}
	s.needsDispatch = true
	requestID, size := request.Unique, request.Size
	s.backend.StartWrite(s.client, block.Offset(request.Offset), data, func(err error) {
		s.sendReply(requestID, encodeMessage(&fuse.WriteOut{Size: size}), convertError(err))
	})
}

// startZero serves the two modes that the loop driver uses for discard and write-zeroes.
func (s *Server) startZero(request fuse.FallocateIn) {
	if mode := request.Mode &^ unix.FALLOC_FL_KEEP_SIZE; mode != unix.FALLOC_FL_PUNCH_HOLE && mode != unix.FALLOC_FL_ZERO_RANGE {
		s.sendReply(request.Unique, nil, unix.EOPNOTSUPP)
	} else if s.acceptRange(request.InHeader, request.Offset, request.Length) {
		s.needsDispatch = true
		s.backend.StartZero(s.client, block.Offset(request.Offset), request.Length, func(err error) { s.sendReply(request.Unique, nil, convertError(err)) })
	}
}

func convertError(err error) syscall.Errno {
	switch {
	case err == nil:
		return 0
	case errors.Is(err, unix.ENOSPC):
		return unix.ENOSPC
	default:
		return unix.EIO
	}
}

func (s *Server) sendReply(requestID uint64, payload []byte, errno syscall.Errno) {
	if errno != 0 {
		payload = nil
	}
	// Control fails only after Close.
	_ = s.rawFile.Control(func(descriptor uintptr) {
		if err := writeMessage(int(descriptor), requestID, -int32(errno), payload); err != nil {
			s.logger.Warn("kernel refused a FUSE reply", "error", err)
		}
	})
}
