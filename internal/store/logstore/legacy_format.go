package logstore

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
)

// This file reads format version 1, in which a file's salt stands for its generation.
const (
	legacyVersion       = 1
	legacyFileMagic     = "VARVELOG"
	legacyHeaderSize    = 56
	legacyCountSize     = 16
	legacyCountSlotSize = 2 * legacyCountSize
)

// decodeLegacyHeader returns the salt, which the first page has twice.
func decodeLegacyHeader(content []byte) (generation, error) {
	for offset := 0; offset < pageSize && len(content) >= pageSize; offset += pageSize / 2 {
		header, err := decodeEnvelope(legacyFileMagic, legacyVersion, content[offset:offset+envelopeSize+8])
		if err == nil {
			return generation(byteOrder.Uint64(header)), nil
		} else if errors.Is(err, ErrUnknownFormat) {
			return 0, err
		}
	}
	return 0, ErrCorrupt
}

// findLegacySalt returns the salt of the first valid group, for a file without a valid header, or else 0.
// Payload can imitate a group on any page but the first, so the salt of a later one must be in counts.
func findLegacySalt(content []byte, counts map[generation]uint32) generation {
	for offset := pageSize; offset+legacyHeaderSize <= len(content); offset += pageSize {
		if candidate := generation(byteOrder.Uint64(content[offset:])); offset == pageSize || counts[candidate] > 0 {
			if _, _, isValid := decodeLegacyEntry(content[offset:], candidate); isValid {
				return candidate
			}
		}
	}
	return 0
}

// decodeLegacyEntry parses the entry at the start of data. syncedCount is the number of entries in the file's earlier groups.
func decodeLegacyEntry(data []byte, salt generation) (decoded entry, syncedCount int, isValid bool) {
	if len(data) < legacyHeaderSize || generation(byteOrder.Uint64(data)) != salt {
		return entry{}, 0, false
	}
	size := legacyHeaderSize + int64(byteOrder.Uint32(data[16:]))
	if size > int64(len(data)) || byteOrder.Uint32(data[8:]) != crc32.Update(uint32(salt), checksumTable, data[12:size]) {
		return entry{}, 0, false
	}
	return entry{
		volume:  id.Volume(byteOrder.Uint64(data[24:])),
		segment: id.Segment(byteOrder.Uint64(data[32:])),
		batch: Batch{
			First: id.Sequence(byteOrder.Uint64(data[40:])), Count: byteOrder.Uint32(data[20:]),
			Continued: data[48]&1 != 0, Body: data[legacyHeaderSize:size:size],
		},
	}, int(byteOrder.Uint32(data[12:])), true
}

// scanLegacyFile is scanFile for format version 1. An entry is lost if record or a later group proves that it was synced.
func scanLegacyFile(record fileRecord, content fileContent, visit func(e entry, bodyOffset int)) scanResult {
	data := content.data
	if record.Generation <= fillerGeneration {
		var err error
		if record.Generation, err = decodeLegacyHeader(data); err != nil {
			record.Generation = findLegacySalt(data, nil)
		}
	}
	marker, hasGap := byteOrder.AppendUint64(nil, uint64(record.Generation)), false
	var validCount, groupCount int
	for offset := pageSize; offset < len(data) && record.Generation != 0; offset++ {
		distance := bytes.Index(data[offset:], marker)
		if distance < 0 {
			break
		}
		offset += distance
		if decoded, syncedCount, isValid := decodeLegacyEntry(data[offset:], record.Generation); isValid {
			hasGap = hasGap || syncedCount != groupCount && syncedCount != validCount
			validCount, groupCount = validCount+1, syncedCount
			visit(decoded, offset+legacyHeaderSize)
			offset += legacyHeaderSize + len(decoded.batch.Body) - 1
		}
	}
	result := scanResult{record: record, hasUnjudgedEntry: record.Start == 0, dirtyEnd: alignDown(len(data))}
	result.end, result.isUndecided = validCount, len(content.failedOffsets) > 0
	result.isLost = len(data) == 0 || len(data)%MinFileSize != 0 || !result.isUndecided && (hasGap || validCount < int(record.End))
	return result
}

// decodeLegacyCounts returns the number of synced entries by salt. isComplete is false if the file is truncated, or a slot has no valid record.
func decodeLegacyCounts(content []byte) (counts map[generation]uint32, isComplete bool) {
	counts = map[generation]uint32{}
	isSlotValid := make([]bool, len(content)/legacyCountSlotSize)
	for offset := 0; offset < len(isSlotValid)*legacyCountSlotSize; offset += legacyCountSize {
		if record := content[offset:]; byteOrder.Uint32(record[12:]) == crc32.Checksum(record[:12], checksumTable) {
			salt, count := generation(byteOrder.Uint64(record)), byteOrder.Uint32(record[8:])
			isSlotValid[offset/legacyCountSlotSize], counts[salt] = true, max(counts[salt], count)
			isComplete = salt == 0 && int(count) == len(isSlotValid) // The last slot has the number of slots.
		}
	}
	delete(counts, 0)
	return counts, isComplete && !slices.Contains(isSlotValid, false)
}
