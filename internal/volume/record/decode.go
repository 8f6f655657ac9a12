package record

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/clock"
)

// Decode returns the stamp of a record and its extents in ascending order, reusing
// the memory of buffer. Adjacent zeroed blocks form one extent.
func Decode(payload []byte, buffer []Extent) (stamp clock.Timestamp, extents []Extent, err error) {
	if len(payload) > versionField && payload[versionField] != formatVersion {
		return 0, nil, fmt.Errorf("%w: version %d, expected %d; upgrade this node", ErrUnknownFormat, payload[versionField], formatVersion)
	}
	if len(payload) < headerSize {
		return 0, nil, fmt.Errorf("%w: length %d is less than the header size %d", ErrMalformed, len(payload), headerSize)
	}
	offset := binary.LittleEndian.Uint64(payload[offsetField:])
	length := binary.LittleEndian.Uint64(payload[lengthField:])
	if length == 0 || length > math.MaxUint64-offset {
		return 0, nil, fmt.Errorf("%w: offset %d, length %d", ErrMalformed, offset, length)
	}
	switch kind := payload[kindField]; {
	case kind == kindData, kind == kindReference:
		extents, err = appendDataExtents(buffer[:0], payload, block.Offset(offset), length)
	case kind != kindZero:
		err = fmt.Errorf("%w: kind %d; upgrade this node", ErrUnknownFormat, kind)
	case len(payload) != headerSize:
		err = fmt.Errorf("%w: zero record of length %d, expected %d", ErrMalformed, len(payload), headerSize)
	default:
		extents = appendZeroExtents(buffer[:0], block.Offset(offset), length)
	}
	return clock.Timestamp(binary.LittleEndian.Uint64(payload[timeField:])), extents, err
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

// bytesPerEntry is the memory of the index structures of one unpublished block.
const bytesPerEntry = 256

// EstimateWriteMemory bounds the sum of EstimateMemory over the records of a write of length bytes.
func EstimateWriteMemory(length int) int64 {
	return int64(computeMaxEncodedLength(length) + (length/block.Size+2)*bytesPerEntry + 2*block.Size)
}

// EstimateMemory returns the bytes that a valid record occupies until it is published:
// its payload, the index structures of each block, and a whole block for each partial one.
func EstimateMemory(payload []byte) int64 {
	offset := binary.LittleEndian.Uint64(payload[offsetField:])
	length := binary.LittleEndian.Uint64(payload[lengthField:])
	total := int64(len(payload)) + bytesPerEntry
	if payload[kindField] != kindZero {
		total += bytesPerEntry * int64((length-1)/block.Size)
	}
	first := getFirstExtent(block.Offset(offset), length)
	if first.IsPartial() {
		total += block.Size
	}
	if length > first.countBytes() && (offset+length)%block.Size != 0 {
		total += block.Size
	}
	return total
}
