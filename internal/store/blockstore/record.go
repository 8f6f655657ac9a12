package blockstore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
)

// docs/formats/blockstore.md specifies these layouts.
const (
	// formatVersion is that of a pack that may have a pageRun. All other files have denseFormatVersion.
	formatVersion, denseFormatVersion = 2, 1

	fileMagic        = "VARVEBLK"
	fileHeaderSize   = 32
	recordHeaderSize = 52
	maxPayloadSize   = block.MaxPageSize + block.EncodingOverhead
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// fileHeader is the start of a pack and the whole content of a disk label.
// Recovery takes the maximum of each field over all files.
type fileHeader struct {
	// highestStamp is at least every stamp that the store had acknowledged.
	highestStamp id.Generation
	// checkpointNumber identifies an index checkpoint that was durable.
	checkpointNumber uint64
}

func (h *fileHeader) merge(other fileHeader) {
	*h = fileHeader{max(h.highestStamp, other.highestStamp), max(h.checkpointNumber, other.checkpointNumber)}
}

func appendFileHeader(destination []byte, header fileHeader, version uint32) []byte {
	start := len(destination)
	destination = append(destination, fileMagic...)
	destination = binary.LittleEndian.AppendUint32(destination, version)
	destination = binary.LittleEndian.AppendUint64(destination, uint64(header.highestStamp))
	destination = binary.LittleEndian.AppendUint64(destination, header.checkpointNumber)
	return binary.LittleEndian.AppendUint32(destination, crc32.Checksum(destination[start:], castagnoli))
}

// parseFileHeader returns the zero value and no error for a torn or corrupt
// header, because records carry their own checksums.
func parseFileHeader(data []byte) (fileHeader, error) {
	if len(data) < fileHeaderSize || string(data[:8]) != fileMagic ||
		binary.LittleEndian.Uint32(data[28:]) != crc32.Checksum(data[:28], castagnoli) {
		return fileHeader{}, nil
	}
	if version := binary.LittleEndian.Uint32(data[8:]); version < denseFormatVersion || version > formatVersion {
		return fileHeader{}, newVersionError(uint64(version))
	}
	return fileHeader{id.Generation(binary.LittleEndian.Uint64(data[12:])), binary.LittleEndian.Uint64(data[20:])}, nil
}

func newVersionError(version uint64) error {
	return fmt.Errorf("%w %d: this release reads up to version %d", ErrUnknownVersion, version, formatVersion)
}

// record is a block with its stamp or, with an empty payload, a raise of a stored block's stamp.
type record struct {
	hash            block.Hash
	stamp           id.Generation
	payload         block.Encoded
	payloadChecksum uint32
}

func newRecord(hash block.Hash, stamp id.Generation, payload block.Encoded) record {
	return record{hash: hash, stamp: stamp, payload: payload, payloadChecksum: crc32.Checksum(payload, castagnoli)}
}

func (r *record) getSize() int { return recordHeaderSize + len(r.payload) }

func (r *record) isPayloadIntact() bool {
	return crc32.Checksum(r.payload, castagnoli) == r.payloadChecksum
}

// computeHeaderChecksum binds a header to its pack and offset. A payload that
// contains an image of a record is therefore never parsed as one.
func computeHeaderChecksum(header []byte, salt, offset uint32) uint32 {
	return crc32.Update(salt+offset, castagnoli, header[4:recordHeaderSize])
}

func isHeaderIntact(header []byte, salt, offset uint32) bool {
	return binary.LittleEndian.Uint32(header) == computeHeaderChecksum(header, salt, offset)
}

// appendRecordHeader appends the header of r for the given offset of the pack with the given salt.
func appendRecordHeader(destination []byte, r *record, lengthField, salt, offset uint32) []byte {
	start := len(destination)
	destination = append(destination, 0, 0, 0, 0)
	destination = binary.LittleEndian.AppendUint32(destination, r.payloadChecksum)
	destination = binary.LittleEndian.AppendUint32(destination, lengthField)
	destination = binary.LittleEndian.AppendUint64(destination, uint64(r.stamp))
	destination = append(destination, r.hash[:]...)
	binary.LittleEndian.PutUint32(destination[start:], computeHeaderChecksum(destination[start:], salt, offset))
	return destination
}

func decodeRecordHeader(header []byte) record {
	return record{
		payloadChecksum: binary.LittleEndian.Uint32(header[4:]),
		stamp:           id.Generation(binary.LittleEndian.Uint64(header[12:])),
		hash:            block.Hash(header[20:recordHeaderSize]),
	}
}

type parseResult int

const (
	recordParsed parseResult = iota
	recordTruncated
	recordHeaderCorrupt
)

// parseRecord parses the record at the start of data. The payload aliases data and is not checked.
func parseRecord(data []byte, salt, offset uint32) (record, parseResult) {
	if len(data) < recordHeaderSize {
		return record{}, recordTruncated
	}
	length := binary.LittleEndian.Uint32(data[8:])
	if length > maxPayloadSize || !isHeaderIntact(data, salt, offset) {
		return record{}, recordHeaderCorrupt
	}
	end := recordHeaderSize + int(length)
	if len(data) < end {
		return record{}, recordTruncated
	}
	parsed := decodeRecordHeader(data)
	parsed.payload = data[recordHeaderSize:end]
	return parsed, recordParsed
}
