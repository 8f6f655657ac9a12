package block

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/minio/minlz"
)

// Encoded is the stored and transmitted form of a block: one codec byte, then the payload.
// It is at most EncodingOverhead bytes longer than the content.
type Encoded []byte

// EncodingOverhead is the length of the codec byte.
const EncodingOverhead = 1

const (
	codecRaw   byte = 1
	codecMinLZ byte = 2
)

// ErrCorrupt reports an encoding that is malformed or does not match its hash.
var ErrCorrupt = errors.New("corrupt block")

var compressionBuffers = sync.Pool{New: func() any {
	buffer := make([]byte, minlz.MaxEncodedLen(MaxPageSize))
	return &buffer
}}

// AppendEncoded appends the encoding of content to destination. It stores the
// content compressed only when that saves at least one eighth.
func AppendEncoded(destination, content []byte) Encoded {
	buffer := compressionBuffers.Get().(*[]byte)
	defer compressionBuffers.Put(buffer)
	codec, payload := codecRaw, content
	compressed := minlz.TryEncode(*buffer, content, minlz.LevelFastest)
	if compressed != nil && len(compressed) < len(content)-len(content)/8 {
		codec, payload = codecMinLZ, compressed
	}
	destination = slices.Grow(destination, EncodingOverhead+len(payload))
	return append(append(destination, codec), payload...)
}

// AppendRaw appends the encoding of content without compression.
func AppendRaw(destination, content []byte) Encoded {
	return append(append(destination, codecRaw), content...)
}

// IsRawBlock reports whether the payload is the uncompressed content of a data block.
func (e Encoded) IsRawBlock() bool { return len(e) == EncodingOverhead+Size && e[0] == codecRaw }

// ContentLength returns the uncompressed length without decoding the payload.
func (e Encoded) ContentLength() (int, error) {
	if len(e) == 0 {
		return 0, fmt.Errorf("%w: empty encoding", ErrCorrupt)
	}
	length := len(e) - EncodingOverhead
	switch e[0] {
	case codecRaw:
	case codecMinLZ:
		var err error
		if length, err = minlz.DecodedLen(e[1:]); err != nil {
			return 0, fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
	default:
		return 0, fmt.Errorf("%w: unknown codec %d", ErrCorrupt, e[0])
	}
	if length > MaxPageSize {
		return 0, fmt.Errorf("%w: content length %d exceeds %d", ErrCorrupt, length, MaxPageSize)
	}
	return length, nil
}

// AppendContent appends the uncompressed content to destination.
func (e Encoded) AppendContent(destination []byte) ([]byte, error) {
	_, err := e.ContentLength()
	if err != nil {
		return nil, err
	}
	if e[0] == codecRaw {
		return append(destination, e[1:]...), nil
	}
	if destination, err = minlz.AppendDecoded(destination, e[1:]); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return destination, nil
}

// ComputeHash returns the name of the content. It copies only compressed content.
func (e Encoded) ComputeHash() (Hash, error) {
	if _, err := e.ContentLength(); err != nil {
		return Hash{}, err
	}
	if e[0] == codecRaw {
		return ComputeHash(e[EncodingOverhead:]), nil
	}
	buffer := compressionBuffers.Get().(*[]byte)
	defer compressionBuffers.Put(buffer)
	content, err := e.AppendContent((*buffer)[:0])
	return ComputeHash(content), err
}

// AppendVerifiedContent appends the uncompressed content to destination, and
// returns ErrCorrupt unless that content matches b.Hash.
func (b Block) AppendVerifiedContent(destination []byte) ([]byte, error) {
	extended, err := b.Encoded.AppendContent(destination)
	if err != nil {
		return nil, err
	}
	if err := b.checkContent(extended[len(destination):]); err != nil {
		return nil, err
	}
	return extended, nil
}

// GetVerifiedContent is AppendVerifiedContent to an empty scratch, but returns uncompressed content as a part of b.Encoded.
func (b Block) GetVerifiedContent(scratch []byte) ([]byte, error) {
	if _, err := b.Encoded.ContentLength(); err != nil || b.Encoded[0] != codecRaw {
		return b.AppendVerifiedContent(scratch[:0])
	}
	if err := b.checkContent(b.Encoded[EncodingOverhead:]); err != nil {
		return nil, err
	}
	return b.Encoded[EncodingOverhead:], nil
}

func (b Block) checkContent(content []byte) error {
	if actual := ComputeHash(content); actual != b.Hash {
		return fmt.Errorf("%w: content of %s has hash %s", ErrCorrupt, b.Hash, actual)
	}
	return nil
}
