// Package record encodes write requests as payloads of the write log.
// docs/formats/volume.md has the layout.
//
// Invariants:
//   - A record carries its time, its range, and its bytes or the hashes of its whole blocks.
//   - A whole block is compressed here, once, and reaches the pool in that encoding.
//   - Encoding never needs the previous content of a block.
package record

import (
	"bytes"
	"errors"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	formatVersion = 1

	kindData      = 1
	kindZero      = 2
	kindReference = 3

	versionField = 0
	kindField    = 1
	timeField    = 2
	offsetField  = 10
	lengthField  = 18
	headerSize   = 26

	lengthPrefixSize = 2
	blockOverhead    = lengthPrefixSize + block.EncodingOverhead

	// maxBlockCount is the number of blocks that one data record may touch.
	maxBlockCount = 64

	// MaxSize is the largest length of a record in bytes.
	MaxSize = headerSize + maxBlockCount*(blockOverhead+block.Size)
)

var (
	// ErrMalformed reports a record that does not follow its format.
	ErrMalformed = errors.New("malformed log record")
	// ErrUnknownFormat reports a record version or kind that this release cannot read.
	ErrUnknownFormat = errors.New("unknown log record format")
)

// Extent is a part of a record: one whole block, a byte range of one block, or a run
// of zeroed blocks. It has no pointers, so the garbage collector does not scan it.
type Extent struct {
	Block block.Index
	// Count is the number of blocks. It exceeds 1 only for a run of zeroed blocks.
	Count uint64
	// Start and End bound the written bytes within each block.
	Start, End uint16

	dataLength  uint16
	isReference bool
	dataOffset  uint32
}

// IsPartial reports whether the extent leaves some bytes of its block unchanged.
func (e Extent) IsPartial() bool { return e.End-e.Start < block.Size }

// IsZero reports whether all written bytes are zero.
func (e Extent) IsZero() bool { return e.dataLength == 0 }

// GetEndBlock returns the index after the extent's last block.
func (e Extent) GetEndBlock() block.Index { return e.Block + block.Index(e.Count) }

// GetData returns the extent's bytes in the payload that it was decoded from: nothing
// for zeros, plain bytes for a partial block, a hash and a size for a reference, and otherwise a block.Encoded.
func (e Extent) GetData(payload []byte) []byte {
	return payload[e.dataOffset:][:e.dataLength:e.dataLength]
}

// CopyData returns an equivalent extent and payload that do not retain the rest of the record.
func (e Extent) CopyData(payload []byte) (Extent, []byte) {
	data := bytes.Clone(e.GetData(payload))
	e.dataOffset = 0
	return e, data
}

// ApplyPartial writes a partial extent of payload into the content of its block.
func (e Extent) ApplyPartial(content, payload []byte) {
	if e.IsZero() {
		clear(content[e.Start:e.End])
		return
	}
	copy(content[e.Start:e.End], e.GetData(payload))
}

// getFirstExtent returns the part of [offset, offset+length) that lies in the block of offset.
func getFirstExtent(offset block.Offset, length uint64) Extent {
	start := uint64(offset % block.Size)
	return Extent{Block: offset.Index(), Count: 1, Start: uint16(start), End: uint16(start + min(length, block.Size-start))}
}

func (e Extent) countBytes() uint64 { return e.Count * uint64(e.End-e.Start) }
