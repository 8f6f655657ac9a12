package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
)

const (
	formatVersion   = 2
	superblockMagic = "VARVESUP"
	envelopeSize    = 16
	maxBootCount    = 1024
)

// superblock says what the directory must contain. The fields of its parts are stored in the order of their declaration.
type superblock struct {
	superblockHeader
	// boots are the processes that have stored records, oldest first.
	boots []bootRecord
	files []fileRecord
}

// startNumber counts the processes that have used the directory, from 1.
type startNumber uint32

type superblockHeader struct {
	// Sequence rises with each write.
	Sequence uint64
	// Start is that of the process that wrote the superblock.
	Start startNumber
	// LostThrough is the last start that may have acknowledged a record that is now lost.
	LostThrough startNumber
	// HasDiscardedRecords means that Start has discarded a corrupt record that is not published yet.
	HasDiscardedRecords bool
}

type bootRecord struct {
	ID    id.Boot
	Start startNumber
	// IsUnproven marks the boot of a release whose files do not show a destroyed end or a deleted file.
	IsUnproven bool
}

// recordState says which part of a file may hold acknowledged records.
type recordState uint8

const (
	// recordUnlisted is never stored. It stands for a file that the superblock lacks.
	recordUnlisted recordState = iota
	// recordFree means no part.
	recordFree
	// recordOpen means that the file itself shows its end.
	recordOpen
	// recordClosed means the pages before fileRecord.End.
	recordClosed
)

type fileRecord struct {
	Number uint32
	// Key is random, and binds the checksums of the sectors to this file.
	Key        uint32
	Generation generation
	// Start is the last one that has acknowledged a record in the file, or another copy of it.
	Start     startNumber
	PageCount uint32
	End       uint32
	State     recordState
	// IsUnwritten means that the pages after the first were not filled, so that page stores the end.
	IsUnwritten bool
	// IsLegacy marks a file of format version 1. Key is then its former number, Generation its salt, and End its number of entries.
	IsLegacy bool
	// WasUnreadable saves later starts the wait for a file that one has already waited for.
	WasUnreadable bool
}

func (b *superblock) addBoots(added ...bootRecord) {
	b.boots = slices.Concat(b.boots, added)
	b.boots = b.boots[max(0, len(b.boots)-maxBootCount):]
}

func (b *superblock) hasSameContent(other superblock) bool {
	other.Sequence = b.Sequence
	return b.superblockHeader == other.superblockHeader && slices.Equal(b.boots, other.boots) && slices.Equal(b.files, other.files)
}

// computeSuperblockSize includes all boots, so that only a new file needs more space.
func computeSuperblockSize(fileCount int) int {
	const countsSize = 12
	return alignUp(envelopeSize + countsSize + binary.Size(superblockHeader{}) + maxBootCount*binary.Size(bootRecord{}) + fileCount*binary.Size(fileRecord{}))
}

// encode returns the length of an envelope, the envelope, and zeros up to the size for minFileCount files.
func (b *superblock) encode(minFileCount int) []byte {
	var content []byte
	for _, part := range []any{b.superblockHeader, [2]uint32{uint32(len(b.boots)), uint32(len(b.files))}, b.boots, b.files} {
		content, _ = binary.Append(content, byteOrder, part) // It fails only on a type without a fixed size.
	}
	encoded := make([]byte, computeSuperblockSize(max(minFileCount, len(b.files))))
	byteOrder.PutUint32(encoded, uint32(copy(encoded[4:], encodeEnvelope(superblockMagic, formatVersion, content))))
	return encoded
}

func decodeSuperblock(encoded []byte) (decoded superblock, err error) {
	if len(encoded) < 4 || int64(byteOrder.Uint32(encoded)) > int64(len(encoded)-4) {
		return superblock{}, ErrCorrupt
	}
	content, err := decodeEnvelope(superblockMagic, formatVersion, encoded[4:][:byteOrder.Uint32(encoded)])
	if err != nil {
		return superblock{}, err
	}
	reader := bytes.NewReader(content)
	var counts [2]uint32
	err = errors.Join(binary.Read(reader, byteOrder, &decoded.superblockHeader), binary.Read(reader, byteOrder, &counts))
	if err != nil || int(counts[0])*binary.Size(bootRecord{})+int(counts[1])*binary.Size(fileRecord{}) != reader.Len() {
		return superblock{}, ErrCorrupt
	}
	decoded.boots, decoded.files = make([]bootRecord, counts[0]), make([]fileRecord, counts[1])
	return decoded, errors.Join(binary.Read(reader, byteOrder, decoded.boots), binary.Read(reader, byteOrder, decoded.files))
}

// encodeEnvelope frames content with a magic string, a format version and a checksum.
func encodeEnvelope(magic string, version uint32, content []byte) []byte {
	encoded := append(byteOrder.AppendUint32([]byte(magic), version), content...)
	return byteOrder.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))
}

func decodeEnvelope(magic string, expectedVersion uint32, encoded []byte) ([]byte, error) {
	end := len(encoded) - crc32.Size
	if len(encoded) < envelopeSize || !bytes.HasPrefix(encoded, []byte(magic)) ||
		byteOrder.Uint32(encoded[end:]) != crc32.Checksum(encoded[:end], checksumTable) {
		return nil, ErrCorrupt
	}
	if version := byteOrder.Uint32(encoded[8:]); version != expectedVersion {
		return nil, fmt.Errorf("%w %d: this release reads version %d", ErrUnknownFormat, version, expectedVersion)
	}
	return encoded[12:end], nil
}
