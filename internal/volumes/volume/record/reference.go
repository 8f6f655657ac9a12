package record

import (
	"encoding/binary"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// referenceSize is the length of a hash and a 2-byte stored size.
const referenceSize = block.HashSize + 2

// IsReference reports whether the extent is a whole block that is in the pool, not in its record.
func (e Extent) IsReference() bool { return e.isReference }

// GetReference returns the hash and the timeline size of the block that a reference names.
func (e Extent) GetReference(payload []byte) (hash block.Hash, storedSize uint32) {
	data := e.GetData(payload)
	return block.Hash(data), uint32(binary.LittleEndian.Uint16(data[block.HashSize:]))
}

// EncodeReferences returns the reference record that is equivalent to a data record from
// EncodeWrite. It appends the blocks that the result names to blocks. They alias payload.
func EncodeReferences(payload []byte, blocks []block.Block) ([]byte, []block.Block, error) {
	offset := block.Offset(binary.LittleEndian.Uint64(payload[offsetField:]))
	length := binary.LittleEndian.Uint64(payload[lengthField:])
	references := make([]byte, 0, headerSize+length/block.Size*(lengthPrefixSize+referenceSize))
	references = appendHeader(references, kindReference, offset, length)
	for rest := payload[headerSize:]; length > 0; {
		extent := getFirstExtent(offset, length)
		field := rest[:lengthPrefixSize+int(binary.LittleEndian.Uint16(rest))]
		if encoded := block.Encoded(field[lengthPrefixSize:]); extent.IsPartial() || len(encoded) == 0 {
			references = append(references, field...)
		} else {
			hash, err := encoded.ComputeHash()
			if err != nil {
				return nil, nil, err
			}
			scheduling.YieldCorePeriodically(len(blocks))
			blocks = append(blocks, block.Block{Hash: hash, Encoded: encoded})
			references = append(binary.LittleEndian.AppendUint16(references, referenceSize), hash[:]...)
			references = binary.LittleEndian.AppendUint16(references, uint16(encoded.ComputeTimelineSize()))
		}
		rest, offset, length = rest[len(field):], offset+block.Offset(extent.countBytes()), length-extent.countBytes()
	}
	return references, blocks, nil
}
