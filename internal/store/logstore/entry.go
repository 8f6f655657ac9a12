package logstore

import (
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
)

const (
	// MaxBodySize is the largest Batch.Body, in bytes.
	MaxBodySize = 320 << 10
	// MaxSmallBodySize is the largest body of a batch that is committed apart from larger ones.
	MaxSmallBodySize = 64 << 10

	entryHeaderSize = 33
	// flagPresent tells an entry from the zeros that end its group.
	flagPresent   = 1
	flagContinued = 2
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

// entry is a stored batch. One with a Count of zero only tests the disk.
type entry struct {
	volume  id.Volume
	segment id.Segment
	batch   Batch
}

// encodeEntry writes e to the sectors of a group at the stream offset position.
func encodeEntry(sectors []byte, position int, e entry) (end int) {
	header := [entryHeaderSize]byte{flagPresent}
	if e.batch.Continued {
		header[0] |= flagContinued
	}
	byteOrder.PutUint32(header[1:], uint32(len(e.batch.Body)))
	byteOrder.PutUint32(header[5:], e.batch.Count)
	byteOrder.PutUint64(header[9:], uint64(e.volume))
	byteOrder.PutUint64(header[17:], uint64(e.segment))
	byteOrder.PutUint64(header[25:], uint64(e.batch.First))
	end = writeStream(sectors, writeStream(sectors, position, header[:]), e.batch.Body)
	if marks := sectors[position/payloadSize*sectorSize+marksOffset:]; byteOrder.Uint16(marks) == 0 {
		byteOrder.PutUint16(marks, uint16(position%payloadSize+1))
	}
	return end
}

// endGroup pads and marks the last sector of a group of streamSize bytes, and returns the group's length in the file.
func endGroup(sectors []byte, streamSize int) (length int) {
	_, length = convertToFileRange(0, streamSize)
	last := sectors[length-sectorSize:]
	clear(last[(streamSize-1)%payloadSize+1 : payloadSize])
	byteOrder.PutUint16(last[marksOffset:], byteOrder.Uint16(last[marksOffset:])|markEndsGroup)
	return length
}

// decodeEntry parses the entry at the start of stream. Its body aliases stream.
func decodeEntry(stream []byte) (decoded entry, isValid bool) {
	if len(stream) < entryHeaderSize || stream[0]&flagPresent == 0 {
		return entry{}, false
	}
	size := entryHeaderSize + int64(byteOrder.Uint32(stream[1:]))
	if size > int64(len(stream)) {
		return entry{}, false
	}
	return entry{
		volume:  id.Volume(byteOrder.Uint64(stream[9:])),
		segment: id.Segment(byteOrder.Uint64(stream[17:])),
		batch: Batch{
			First:     id.Sequence(byteOrder.Uint64(stream[25:])),
			Count:     byteOrder.Uint32(stream[5:]),
			Continued: stream[0]&flagContinued != 0,
			Body:      stream[entryHeaderSize:size:size],
		},
	}, true
}

// scanEntries visits each entry that lies in current sectors only, with the stream offset of its body. It overwrites content.
func scanEntries(content []byte, sectors []sectorInfo, visit func(e entry, bodyOffset int)) {
	stream := content[:len(sectors)*payloadSize]
	readStream(content, 0, stream)
	for index, runEnd := 0, 0; index < len(sectors); index++ {
		if sectors[index].class != sectorCurrent || sectors[index].firstEntry < 0 {
			continue
		}
		if index >= runEnd {
			runEnd = len(sectors)
			if length := slices.IndexFunc(sectors[index:], func(other sectorInfo) bool { return other.class != sectorCurrent }); length >= 0 {
				runEnd = index + length
			}
		}
		for position := index*payloadSize + sectors[index].firstEntry; position < (index+1)*payloadSize; {
			decoded, isValid := decodeEntry(stream[position : runEnd*payloadSize])
			if !isValid {
				break
			}
			visit(decoded, position+entryHeaderSize)
			position += entryHeaderSize + len(decoded.batch.Body)
		}
	}
}
