package timeindex

import (
	"encoding/binary"
	"fmt"

	"github.com/varve-storage/varve/internal/base/block"
)

const formatVersion = 2

// pageKind is the second byte of every page, after formatVersion.
type pageKind byte

const (
	pageKindRoot pageKind = 1 + iota
	pageKindRun
	pageKindTimeline
)

func appendHeader(output []byte, kind pageKind) []byte {
	return append(output, formatVersion, byte(kind))
}

func appendUvarints(output []byte, values ...uint64) []byte {
	for _, value := range values {
		output = binary.AppendUvarint(output, value)
	}
	return output
}

func appendString(output []byte, text string) []byte {
	return append(binary.AppendUvarint(output, uint64(len(text))), text...)
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// decoder reads the fields of a page. After the first error every read returns a zero value.
type decoder struct {
	remaining []byte
	err       error
}

// newDecoder checks the header of content and returns a decoder for what follows it.
func newDecoder(content []byte, kind pageKind) *decoder {
	d := &decoder{remaining: content}
	switch header := d.readBytes(2); {
	case header == nil:
	case header[0] != formatVersion:
		return &decoder{err: fmt.Errorf("%w %d: this program reads version %d", ErrUnknownVersion, header[0], formatVersion)}
	case pageKind(header[1]) != kind:
		d.failf("page kind is %d, expected %d", header[1], kind)
	}
	return d
}

func (d *decoder) failf(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s", ErrCorruptPage, fmt.Sprintf(format, arguments...))
	}
	d.remaining = nil
}

func (d *decoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.remaining)) {
		d.failf("field of %d bytes exceeds the remaining %d", length, len(d.remaining))
		return nil
	}
	field := d.remaining[:length]
	d.remaining = d.remaining[length:]
	return field
}

func (d *decoder) readUvarint() uint64 {
	value, length := binary.Uvarint(d.remaining)
	d.skipVarint(length)
	return value
}

func (d *decoder) readVarint() int64 {
	value, length := binary.Varint(d.remaining)
	d.skipVarint(length)
	return value
}

func (d *decoder) skipVarint(length int) {
	if length <= 0 {
		d.failf("varint is truncated or exceeds 64 bits")
		return
	}
	d.remaining = d.remaining[length:]
}

// readBounded reads an unsigned varint that must not exceed limit.
func (d *decoder) readBounded(name string, limit uint64) uint64 {
	value := d.readUvarint()
	if value > limit {
		d.failf("%s %d exceeds %d", name, value, limit)
		return 0
	}
	return value
}

func (d *decoder) readBool() bool     { return d.readBounded("boolean", 1) == 1 }
func (d *decoder) readString() string { return string(d.readBytes(d.readUvarint())) }

func (d *decoder) readHash() (hash block.Hash) {
	copy(hash[:], d.readBytes(block.HashSize))
	return hash
}

// checkSpan fails unless s is non-empty and addressable.
func (d *decoder) checkSpan(s span) {
	if s.first >= s.end || s.end > maxBlockIndex {
		d.failf("block range [%d, %d) is empty or exceeds %d", s.first, s.end, maxBlockIndex)
	}
}

// finish returns the first error, and fails if bytes remain.
func (d *decoder) finish() error {
	if len(d.remaining) > 0 {
		d.failf("%d trailing bytes", len(d.remaining))
	}
	return d.err
}
