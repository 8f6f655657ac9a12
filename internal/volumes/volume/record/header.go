package record

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
)

// Header is what the first bytes and the size of a record say about it.
type Header struct {
	Timestamp   clock.Timestamp
	kind        byte
	offset      block.Offset
	length      uint64
	payloadSize int
}

// GetHeader returns the header of a valid record.
func GetHeader(payload []byte) Header {
	return Header{
		Timestamp: clock.Timestamp(binary.LittleEndian.Uint64(payload[timeField:])), kind: payload[kindField], payloadSize: len(payload),
		offset: block.Offset(binary.LittleEndian.Uint64(payload[offsetField:])), length: binary.LittleEndian.Uint64(payload[lengthField:]),
	}
}

// DecodeHeader parses the start of a record of payloadSize bytes.
func DecodeHeader(prefix []byte, payloadSize int) (Header, error) {
	if len(prefix) > versionField && prefix[versionField] != formatVersion {
		return Header{}, fmt.Errorf("%w: version %d, expected %d; upgrade this node", ErrUnknownFormat, prefix[versionField], formatVersion)
	}
	if len(prefix) < headerSize {
		return Header{}, fmt.Errorf("%w: length %d is less than the header size %d", ErrMalformed, len(prefix), headerSize)
	}
	header := GetHeader(prefix)
	header.payloadSize = payloadSize
	switch {
	case header.length == 0 || header.length > math.MaxUint64-uint64(header.offset):
		return Header{}, fmt.Errorf("%w: offset %d, length %d", ErrMalformed, header.offset, header.length)
	case header.kind != kindData && header.kind != kindReference && header.kind != kindZero:
		return Header{}, fmt.Errorf("%w: kind %d; upgrade this node", ErrUnknownFormat, header.kind)
	case header.kind == kindZero && payloadSize != headerSize:
		return Header{}, fmt.Errorf("%w: zero record of length %d, expected %d", ErrMalformed, payloadSize, headerSize)
	case header.kind != kindZero && header.length > maxBlockCount*block.Size:
		return Header{}, fmt.Errorf("%w: length %d exceeds %d blocks", ErrMalformed, header.length, maxBlockCount)
	}
	return header, nil
}

// ListExtents is Decode without the payload. Its extents do not locate their data,
// and those of a data record are never zero. It reuses the memory of buffer.
func (h Header) ListExtents(buffer []Extent) []Extent {
	extents := buffer[:0]
	if h.kind == kindZero {
		return appendZeroExtents(extents, h.offset, h.length)
	}
	for offset, length := h.offset, h.length; length > 0; {
		extent := getFirstExtent(offset, length)
		extent.dataLength, extent.isReference = extent.End-extent.Start, h.kind == kindReference && !extent.IsPartial()
		extents = append(extents, extent)
		offset, length = offset+block.Offset(extent.countBytes()), length-extent.countBytes()
	}
	return extents
}

// GetPayloadSize returns the length of the record in the log.
func (h Header) GetPayloadSize() int { return h.payloadSize }
