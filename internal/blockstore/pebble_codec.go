package blockstore

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/id"
)

// The first byte of a key selects its kind. A value is a sequence of unsigned varints.
const (
	entryKeyTag  = 'b'
	headerKeyTag = 'h'
	packKeyTag   = 'p'
)

func appendEntryKey(destination []byte, hash block.Hash) []byte {
	return append(append(destination, entryKeyTag), hash[:]...)
}

func appendPackKey(destination []byte, identifier packID) []byte {
	return binary.BigEndian.AppendUint32(append(destination, packKeyTag), uint32(identifier))
}

// getEntryKeyBounds returns the inclusive lower and the exclusive upper bound.
func getEntryKeyBounds(hashRange HashRange) (lower, upper []byte) {
	lower = binary.BigEndian.AppendUint64([]byte{entryKeyTag}, hashRange.First)
	if hashRange.Last == math.MaxUint64 {
		return lower, []byte{entryKeyTag + 1}
	}
	return lower, binary.BigEndian.AppendUint64([]byte{entryKeyTag}, hashRange.Last+1)
}

func appendFields(destination []byte, fields ...uint64) []byte {
	for _, field := range fields {
		destination = binary.AppendUvarint(destination, field)
	}
	return destination
}

// parseFields fills fields from the start of value.
func parseFields(value []byte, fields []uint64) bool {
	for i := range fields {
		field, length := binary.Uvarint(value)
		if length <= 0 {
			return false
		}
		fields[i], value = field, value[length:]
	}
	return true
}

func newMalformedError(key, value []byte) error {
	return fmt.Errorf("%w: key %x has value %x", errIndexCorrupt, key, value)
}

func appendEntryValue(destination []byte, e *indexEntry) []byte {
	return appendFields(destination, uint64(e.location.pack), uint64(e.location.offset),
		uint64(e.StoredSize), uint64(e.ContentSize), uint64(e.Stamp))
}

func parseEntry(key, value []byte) (indexEntry, error) {
	var fields [5]uint64
	if len(key) != 1+block.HashSize || !parseFields(value, fields[:]) || fields[2] == 0 || fields[2] > maxPayloadSize {
		return indexEntry{}, newMalformedError(key, value)
	}
	return indexEntry{
		location: location{pack: packID(fields[0]), offset: uint32(fields[1])},
		Entry: Entry{
			Hash: block.Hash(key[1:]), StoredSize: uint32(fields[2]), ContentSize: uint32(fields[3]),
			Stamp: id.Generation(fields[4]),
		},
	}, nil
}

func appendPackValue(destination []byte, p indexedPack) []byte {
	live := p.state.live
	return appendFields(destination, uint64(p.salt), uint64(p.state.indexedSize),
		live.BlockCount, live.ContentBytes, live.StoredBytes, uint64(p.state.referencedSize))
}

func parsePack(key, value []byte) (indexedPack, error) {
	var fields [6]uint64
	if len(key) != 5 || !parseFields(value, fields[:]) {
		return indexedPack{}, newMalformedError(key, value)
	}
	return indexedPack{
		id:   packID(binary.BigEndian.Uint32(key[1:])),
		salt: uint32(fields[0]),
		state: packState{
			indexedSize:    uint32(fields[1]),
			live:           Totals{BlockCount: fields[2], ContentBytes: fields[3], StoredBytes: fields[4]},
			referencedSize: uint32(fields[5]),
		},
	}, nil
}

func appendIndexHeader(destination []byte, header indexHeader) []byte {
	return appendFields(destination, formatVersion, header.checkpointNumber, uint64(header.minimumStamp))
}

func parseIndexHeader(value []byte) (indexHeader, error) {
	var fields [3]uint64
	if parseFields(value, fields[:1]) && fields[0] != formatVersion {
		return indexHeader{}, newVersionError(fields[0])
	}
	if !parseFields(value, fields[:]) {
		return indexHeader{}, newMalformedError([]byte{headerKeyTag}, value)
	}
	return indexHeader{checkpointNumber: fields[1], minimumStamp: id.Generation(fields[2])}, nil
}
