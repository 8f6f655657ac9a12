package logstore

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
)

// docs/formats/log.md describes this layout.
const (
	pageSize       = 4096
	sectorSize     = 512
	sectorsPerPage = pageSize / sectorSize
	// payloadSize is the part of a sector that precedes its trailer.
	payloadSize       = sectorSize - 16
	generationOffset  = payloadSize
	syncedPagesOffset = payloadSize + 8
	marksOffset       = payloadSize + 10
	checksumOffset    = payloadSize + 12
	// The other bits of the marks are one more than the offset of the first entry that starts in the sector, or 0.
	markEndsGroup = 1 << 15

	// firstGroupPage follows the page in which an unwritten file stores its end.
	firstGroupPage = 1
)

var (
	byteOrder     = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// generation identifies one use of a file: a counter in the upper 32 bits, and a random salt in the lower ones.
type generation uint64

// fillerGeneration is that of sectors without content. A sector of zeros is never valid.
const fillerGeneration generation = 1

func (g generation) getCounter() uint32 { return uint32(g >> 32) }

func (g generation) createNext() generation {
	return generation(g.getCounter()+1)<<32 | generation(rand.Uint32())
}

// computeSectorKey returns the file key under which sector is valid at index.
func computeSectorKey(sector []byte, index int) uint32 {
	return crc32.Update(uint32(index), checksumTable, sector[:checksumOffset]) ^ byteOrder.Uint32(sector[checksumOffset:])
}

// completeTrailers completes the trailers of data, which will be written at offset. It keeps their marks.
func completeTrailers(data []byte, offset int, key uint32, current generation, syncedPages int) {
	for index := offset / sectorSize; len(data) > 0; index, data = index+1, data[sectorSize:] {
		byteOrder.PutUint64(data[generationOffset:], uint64(current))
		byteOrder.PutUint16(data[syncedPagesOffset:], uint16(syncedPages))
		byteOrder.PutUint32(data[checksumOffset:], crc32.Update(uint32(index), checksumTable, data[:checksumOffset])^key)
	}
}

func encodeFiller(data []byte, offset int, key uint32) {
	clear(data)
	completeTrailers(data, offset, key, fillerGeneration, 0)
}

type sectorClass uint8

const (
	sectorInvalid sectorClass = iota
	sectorUnreadable
	// sectorOlder is filler, or from an earlier use of the file.
	sectorOlder
	sectorCurrent
	// sectorNewer is from a use that the superblock does not know.
	sectorNewer
)

// sectorInfo is the trailer of a sector. An invalid or unreadable one has only a class.
type sectorInfo struct {
	class      sectorClass
	generation generation
	// syncedPages is the length of the file's synced prefix when the sector was written.
	syncedPages int
	// firstEntry is the offset of the first entry that starts in the sector, or -1.
	firstEntry int
	endsGroup  bool
}

func decodeSector(sector []byte, index int, key uint32, current generation) sectorInfo {
	stored := generation(byteOrder.Uint64(sector[generationOffset:]))
	if stored == 0 || computeSectorKey(sector, index) != key {
		return sectorInfo{}
	}
	marks := byteOrder.Uint16(sector[marksOffset:])
	info := sectorInfo{
		class: sectorNewer, generation: stored, syncedPages: int(byteOrder.Uint16(sector[syncedPagesOffset:])),
		firstEntry: int(marks&^markEndsGroup) - 1, endsGroup: marks&markEndsGroup != 0,
	}
	if stored == fillerGeneration || stored.getCounter() < current.getCounter() {
		info.class = sectorOlder
	} else if stored == current {
		info.class = sectorCurrent
	}
	return info
}

// findFileKey returns the key under which most sectors of content are valid, for a file that the superblock does not list.
func findFileKey(content []byte) (key uint32) {
	counts := map[uint32]int{}
	for index := range len(content) / sectorSize {
		candidate := computeSectorKey(content[index*sectorSize:], index)
		if counts[candidate]++; counts[candidate] > counts[key] {
			key = candidate
		}
	}
	return key
}

// A stream offset counts only the payload bytes of a file or group.
func convertToStreamOffset(fileOffset int) int { return fileOffset / sectorSize * payloadSize }

// convertToFileRange returns the sectors that hold the stream offsets [start, end).
func convertToFileRange(start, end int) (fileStart, fileEnd int) {
	return start / payloadSize * sectorSize, (end + payloadSize - 1) / payloadSize * sectorSize
}

// writeStream copies data to the payloads of sectors at the stream offset position, and clears the marks of each sector that it begins.
func writeStream(sectors []byte, position int, data []byte) (end int) {
	for len(data) > 0 {
		sector, offset := sectors[position/payloadSize*sectorSize:], position%payloadSize
		if offset == 0 {
			byteOrder.PutUint16(sector[marksOffset:], 0)
		}
		count := copy(sector[offset:payloadSize], data)
		position, data = position+count, data[count:]
	}
	return position
}

// readStream fills data from the payloads of sectors at the stream offset position. data may be the start of sectors.
func readStream(sectors []byte, position int, data []byte) {
	for len(data) > 0 {
		count := copy(data, sectors[position/payloadSize*sectorSize:][position%payloadSize:payloadSize])
		position, data = position+count, data[count:]
	}
}

func alignDown(offset int) int { return offset &^ (pageSize - 1) }

func alignUp(offset int) int { return alignDown(offset + pageSize - 1) }
