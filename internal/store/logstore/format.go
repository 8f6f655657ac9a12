package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/varve-storage/varve/internal/base/id"
)

// docs/formats/log.md describes these layouts.
const (
	// MaxBodySize is the largest Batch.Body, in bytes.
	MaxBodySize = 320 << 10
	// MaxSmallBodySize is the largest body of a batch that is committed ahead of larger ones.
	MaxSmallBodySize = 64 << 10
	// MinFileSize is the size of the first files of a store, in bytes.
	MinFileSize = 1 << 20

	formatVersion   = 1
	fileMagic       = "VARVELOG"
	historyMagic    = "VARVEBTS"
	suspensionMagic = "VARVESUS"
	manifestMagic   = "VARVEFLS"
	pageSize        = 4096
	envelopeSize    = 16
	fileHeaderSize  = envelopeSize + 8
	entryHeaderSize = 56
	flagContinued   = 1
)

var (
	byteOrder     = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	// The first page holds the file header twice, in different sectors.
	fileHeaderOffsets = [...]int{0, pageSize / 2}
)

// Batch is a range of consecutive records of one volume, with an opaque body.
type Batch struct {
	First id.Sequence
	Count uint32
	// Continued is true if no request ends in the batch. Otherwise one ends at its last record.
	Continued bool
	Body      []byte
	// IsBulk keeps a small batch from counting as a commit in Append. It is not stored.
	IsBulk bool
}

// GetEnd returns the sequence after the batch's last record.
func (b Batch) GetEnd() id.Sequence { return b.First + id.Sequence(b.Count) }

func (b Batch) validateSize() error {
	if b.First == 0 || b.GetEnd() <= b.First || len(b.Body) > MaxBodySize {
		return fmt.Errorf("invalid batch: first sequence %d, count %d, body of %d bytes (maximum %d)",
			b.First, b.Count, len(b.Body), MaxBodySize)
	}
	return nil
}

// salt is random for each use of a file. It distinguishes current entries from
// those of earlier uses, and from payload bytes that imitate an entry.
type salt uint64

// entry is a stored batch. One with a Count of zero only tests the disk.
type entry struct {
	volume  id.Volume
	segment id.Segment
	batch   Batch
	// syncedCount is the number of entries that the file held before this entry's group.
	syncedCount uint32
}

func (e entry) getSize() int { return entryHeaderSize + len(e.batch.Body) }

// appendEntry encodes e, except for the fields that stampEntry sets.
func appendEntry(buffer []byte, e entry) []byte {
	var header [entryHeaderSize]byte
	byteOrder.PutUint32(header[16:], uint32(len(e.batch.Body)))
	byteOrder.PutUint32(header[20:], e.batch.Count)
	byteOrder.PutUint64(header[24:], uint64(e.volume))
	byteOrder.PutUint64(header[32:], uint64(e.segment))
	byteOrder.PutUint64(header[40:], uint64(e.batch.First))
	if e.batch.Continued {
		header[48] = flagContinued
	}
	return append(append(buffer, header[:]...), e.batch.Body...)
}

// stampEntry completes an encoded entry once its file is known.
func stampEntry(encoded []byte, fileSalt salt, syncedCount uint32) {
	byteOrder.PutUint64(encoded, uint64(fileSalt))
	byteOrder.PutUint32(encoded[12:], syncedCount)
	byteOrder.PutUint32(encoded[8:], computeEntryChecksum(encoded, fileSalt))
}

// The checksum depends on the salt, so a torn write cannot join a new salt to an old entry.
func computeEntryChecksum(encoded []byte, fileSalt salt) uint32 {
	return crc32.Update(uint32(fileSalt), checksumTable, encoded[12:])
}

// decodeEntry parses the entry at the start of data. Its body aliases data.
func decodeEntry(data []byte, fileSalt salt) (decoded entry, isValid bool) {
	if len(data) < entryHeaderSize || salt(byteOrder.Uint64(data)) != fileSalt {
		return entry{}, false
	}
	size := entryHeaderSize + int64(byteOrder.Uint32(data[16:]))
	if size > int64(len(data)) || byteOrder.Uint32(data[8:]) != computeEntryChecksum(data[:size], fileSalt) {
		return entry{}, false
	}
	return entry{
		syncedCount: byteOrder.Uint32(data[12:]),
		volume:      id.Volume(byteOrder.Uint64(data[24:])),
		segment:     id.Segment(byteOrder.Uint64(data[32:])),
		batch: Batch{
			First:     id.Sequence(byteOrder.Uint64(data[40:])),
			Count:     byteOrder.Uint32(data[20:]),
			Continued: data[48]&flagContinued != 0,
			Body:      data[entryHeaderSize:size:size],
		},
	}, true
}

// scanEntries visits the valid entries in the content of a file. It reports
// corruption if an entry is missing although a later group proves that it was
// synced. A missing entry in the last group is a torn write.
func scanEntries(content []byte, fileSalt salt, visit func(offset int, e entry)) (isCorrupt bool) {
	marker := byteOrder.AppendUint64(nil, uint64(fileSalt))
	var validCount, syncedCount uint32
	for offset := pageSize; offset < len(content); {
		distance := bytes.Index(content[offset:], marker)
		if distance < 0 {
			break
		}
		offset += distance
		decoded, isValid := decodeEntry(content[offset:], fileSalt)
		if !isValid {
			offset++
			continue
		}
		if decoded.syncedCount != syncedCount {
			syncedCount = decoded.syncedCount
			isCorrupt = isCorrupt || syncedCount != validCount
		}
		validCount++
		visit(offset, decoded)
		offset += decoded.getSize()
	}
	return isCorrupt
}

// encodeEnvelope frames content with a magic string, the format version and a checksum.
func encodeEnvelope(magic string, content []byte) []byte {
	encoded := append(byteOrder.AppendUint32([]byte(magic), formatVersion), content...)
	return byteOrder.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))
}

func decodeEnvelope(magic string, encoded []byte) ([]byte, error) {
	end := len(encoded) - crc32.Size
	if len(encoded) < envelopeSize || !bytes.HasPrefix(encoded, []byte(magic)) ||
		byteOrder.Uint32(encoded[end:]) != crc32.Checksum(encoded[:end], checksumTable) {
		return nil, ErrCorrupt
	}
	if version := byteOrder.Uint32(encoded[8:]); version != formatVersion {
		return nil, fmt.Errorf("%w %d: this release reads version %d", ErrUnknownFormat, version, formatVersion)
	}
	return encoded[12:end], nil
}

func encodeFileHeader(page []byte, fileSalt salt) {
	header := encodeEnvelope(fileMagic, byteOrder.AppendUint64(nil, uint64(fileSalt)))
	for _, offset := range fileHeaderOffsets {
		copy(page[offset:], header)
	}
}

func decodeFileHeader(content []byte) (salt, error) {
	if len(content) < pageSize {
		return 0, ErrCorrupt
	}
	for _, offset := range fileHeaderOffsets {
		header, err := decodeEnvelope(fileMagic, content[offset:offset+fileHeaderSize])
		if err == nil {
			return salt(byteOrder.Uint64(header)), nil
		}
		if errors.Is(err, ErrUnknownFormat) {
			return 0, err
		}
	}
	return 0, ErrCorrupt
}
