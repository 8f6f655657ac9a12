package transport

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/varve-storage/varve/internal/base/bufferpool"
)

// MaxMessageSize is the largest body of a request or reply, in bytes.
const MaxMessageSize = 8 << 20

const (
	frameVersion    = 1
	frameHeaderSize = 16
)

type frameKind uint8

const (
	frameHello   frameKind = iota + 1 // The body is the caller's node name.
	frameRequest                      // The code selects the method.
	frameReply
	frameError // The code identifies the error, and the body is its text.
	frameCancel
	framePing
	framePong
)

// callID numbers the requests on one connection. Its top byte is the request's class.
// The first frame of a connection has the Lane instead, or 0 from a caller of cluster version 2.
type callID uint64

type frameHeader struct {
	kind frameKind
	code uint16
	call callID
	// hasImmutableParts is that of the Method. It is not sent.
	hasImmutableParts bool
}

func encodeFrameHeader(header frameHeader, bodyLength int) [frameHeaderSize]byte {
	encoded := [frameHeaderSize]byte{frameVersion, byte(header.kind)}
	binary.LittleEndian.PutUint16(encoded[2:], header.code)
	binary.LittleEndian.PutUint32(encoded[4:], uint32(bodyLength))
	binary.LittleEndian.PutUint64(encoded[8:], uint64(header.call))
	return encoded
}

func appendFrame(buffer *bufferpool.Buffer, header frameHeader, parts [][]byte) {
	encoded := encodeFrameHeader(header, bufferpool.SumLengths(parts))
	buffer.Append(encoded[:])
	buffer.Append(parts...)
}

type frameReader struct {
	source io.Reader
	// reserveBody, if set, runs before the allocation of each body.
	reserveBody func(header frameHeader, length int) error
	encoded     [frameHeaderSize]byte
	// hasHeader means that encoded has the start of the next frame.
	hasHeader bool
}

// peekCall returns the callID of the next frame.
func (r *frameReader) peekCall() (call callID, err error) {
	if !r.hasHeader {
		_, err = io.ReadFull(r.source, r.encoded[:])
		r.hasHeader = err == nil
	}
	return callID(binary.LittleEndian.Uint64(r.encoded[8:])), err
}

// readFrame returns the next frame. The caller releases the body.
func (r *frameReader) readFrame() (frameHeader, *bufferpool.Buffer, error) {
	call, err := r.peekCall()
	if err != nil {
		return frameHeader{}, nil, err
	}
	encoded := r.encoded[:]
	r.hasHeader = false
	if encoded[0] != frameVersion {
		return frameHeader{}, nil, fmt.Errorf("frame format version is %d, expected %d", encoded[0], frameVersion)
	}
	length := int(binary.LittleEndian.Uint32(encoded[4:]))
	if err := checkMessageSize(length); err != nil {
		return frameHeader{}, nil, err
	}
	header := frameHeader{kind: frameKind(encoded[1]), code: binary.LittleEndian.Uint16(encoded[2:]), call: call}
	if r.reserveBody != nil {
		if err := r.reserveBody(header, length); err != nil {
			return frameHeader{}, nil, err
		}
	}
	body := bufferpool.Get(length)
	if _, err := io.ReadFull(r.source, body.Bytes); err != nil {
		return frameHeader{}, nil, err
	}
	return header, body, nil
}

func checkMessageSize(length int) error {
	if length > MaxMessageSize {
		return fmt.Errorf("%w: %d bytes, limit %d", ErrTooLarge, length, MaxMessageSize)
	}
	return nil
}
