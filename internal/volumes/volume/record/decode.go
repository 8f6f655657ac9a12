package record

import (
	"encoding/binary"
	"fmt"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
)

// Decode returns the timestamp of a record and its extents in ascending order, reusing
// the memory of buffer. Adjacent zeroed blocks form one extent.
func Decode(payload []byte, buffer []Extent) (timestamp clock.Timestamp, extents []Extent, err error) {
	header, err := DecodeHeader(payload, len(payload))
	if err != nil {
		return 0, nil, err
	}
	if header.kind == kindZero {
		return header.Timestamp, header.ListExtents(buffer), nil
	}
	extents, err = appendDataExtents(buffer[:0], payload, header.offset, header.length)
	return header.Timestamp, extents, err
}

func appendZeroExtents(extents []Extent, offset block.Offset, length uint64) []Extent {
	for length > 0 {
		extent := getFirstExtent(offset, length)
		if !extent.IsPartial() {
			extent.Count = length / block.Size
		}
		extents = append(extents, extent)
		offset, length = offset+block.Offset(extent.countBytes()), length-extent.countBytes()
	}
	return extents
}

func appendDataExtents(extents []Extent, payload []byte, offset block.Offset, length uint64) ([]Extent, error) {
	position, followsZeroBlock := headerSize, false
	for length > 0 {
		extent := getFirstExtent(offset, length)
		if position+lengthPrefixSize > len(payload) {
			return nil, fmt.Errorf("%w: truncated before block %d", ErrMalformed, extent.Block)
		}
		extent.dataLength = binary.LittleEndian.Uint16(payload[position:])
		extent.dataOffset = uint32(position + lengthPrefixSize)
		position += lengthPrefixSize + int(extent.dataLength)
		if extent.IsPartial() && extent.dataLength != extent.End-extent.Start {
			return nil, fmt.Errorf("%w: block %d has %d bytes, expected %d", ErrMalformed, extent.Block, extent.dataLength, extent.End-extent.Start)
		}
		extent.isReference = payload[kindField] == kindReference && !extent.IsPartial() && !extent.IsZero()
		if extent.isReference && extent.dataLength != referenceSize {
			return nil, fmt.Errorf("%w: reference of block %d has %d bytes, expected %d", ErrMalformed, extent.Block, extent.dataLength, referenceSize)
		}
		if extent.IsZero() && followsZeroBlock {
			extents[len(extents)-1].Count++
		} else {
			extents = append(extents, extent)
		}
		followsZeroBlock = extent.IsZero()
		offset, length = offset+block.Offset(extent.countBytes()), length-extent.countBytes()
	}
	if position != len(payload) {
		return nil, fmt.Errorf("%w: length %d, expected %d", ErrMalformed, len(payload), position)
	}
	return extents, nil
}
