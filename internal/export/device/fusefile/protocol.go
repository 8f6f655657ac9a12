package fusefile

import (
	"errors"
	"fmt"
	"math"
	"os"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
)

// Values from include/uapi/linux/fuse.h.
const (
	protocolMajor = 7
	protocolMinor = 40

	opcodeLookup      = 1
	opcodeForget      = 2
	opcodeGetattr     = 3
	opcodeSetattr     = 4
	opcodeOpen        = 14
	opcodeRead        = 15
	opcodeWrite       = 16
	opcodeStatfs      = 17
	opcodeRelease     = 18
	opcodeFsync       = 20
	opcodeInit        = 26
	opcodeInterrupt   = 36
	opcodeBatchForget = 42
	opcodeFallocate   = 43

	notifyResend = 7
)

const (
	maxTransferSize = 1 << 20
	// requestBufferSize has room for the headers of the largest write.
	requestBufferSize = maxTransferSize + block.Size
	// maxRequestsInFlight is enforced by the kernel. It bounds the server's goroutines and read buffers.
	maxRequestsInFlight = 128
	// attributeTimeoutSeconds and CAP_WRITEBACK_CACHE keep the kernel from asking for the file's size; all I/O is still direct.
	// That request would fail in a process that is killed during a resize, and the loop driver would then set the size 0.
	attributeTimeoutSeconds = math.MaxInt32
)

var (
	rootAttributes = fuse.Attr{Ino: fuse.FUSE_ROOT_ID, Mode: unix.S_IFDIR | 0o700, Nlink: 2}
	// The file is larger than any volume, and the loop device has a size limit. The size cannot
	// follow the volume, because the kernel discards new attributes that race with a write.
	fileAttributes = fuse.Attr{Ino: fuse.FUSE_ROOT_ID + 1, Mode: unix.S_IFREG | 0o600, Nlink: 1, Size: 1 << 62, Blksize: block.Size}
)

// negotiateFeatures answers FUSE_INIT, which the kernel queues during the mount.
func negotiateFeatures(connection int, timeoutSeconds uint16) error {
	buffer := make([]byte, 8192) // FUSE_MIN_READ_BUFFER
	length, err := unix.Read(connection, buffer)
	if err != nil {
		return fmt.Errorf("read FUSE_INIT: %w", err)
	}
	request, _ := decodeMessage[fuse.InitIn](buffer[:length])
	if request.Opcode != opcodeInit || request.Flags64()&fuse.CAP_HAS_RESEND == 0 {
		return errors.New("FUSE cannot resend requests before Linux 6.9; install the kernel module nbd")
	}
	return writeMessage(connection, request.Unique, 0, encodeMessage(&fuse.InitOut{
		Major: protocolMajor, Minor: protocolMinor,
		Flags:  fuse.CAP_ASYNC_READ | fuse.CAP_BIG_WRITES | fuse.CAP_ASYNC_DIO | fuse.CAP_MAX_PAGES | fuse.CAP_WRITEBACK_CACHE | fuse.CAP_INIT_EXT,
		Flags2: uint32(request.Flags64() & fuse.CAP_REQUEST_TIMEOUT >> 32), RequestTimeout: timeoutSeconds,
		MaxBackground: maxRequestsInFlight, CongestionThreshold: maxRequestsInFlight,
		MaxWrite: maxTransferSize, MaxPages: uint16(maxTransferSize / os.Getpagesize()),
	}))
}

// writeMessage sends a reply, whose status is a negated errno, or a notification, whose requestID is 0.
func writeMessage(connection int, requestID uint64, status int32, payload []byte) error {
	header := fuse.OutHeader{Status: status, Unique: requestID}
	header.Length = uint32(unsafe.Sizeof(header)) + uint32(len(payload))
	prefaultForReading(payload)
	_, err := unix.Writev(connection, [][]byte{encodeMessage(&header), payload})
	return err
}

// encodeMessage returns the memory of message, which has the kernel's layout.
func encodeMessage[T any](message *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(message)), unsafe.Sizeof(*message))
}

func decodeMessage[T any](data []byte) (message T, payload []byte) {
	length := copy(encodeMessage(&message), data)
	return message, data[length:]
}
