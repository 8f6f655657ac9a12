package main

import (
	"encoding/binary"
	"fmt"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/store/hashindex"
)

const (
	recordHeaderSize = block.HashSize + 32
	// maxNodeCount is the number of members that the bit mask of a segmentID can name.
	maxNodeCount = 8
	serialBits   = 21
)

var byteOrder = binary.LittleEndian

type (
	nodeIndex    uint8
	volumeNumber uint32
	// segmentID has a bit mask of the members, the writer and a serial number. It replaces a table of segments in the catalog.
	segmentID uint32
)

func newSegmentID(members []nodeIndex, writer nodeIndex, serial uint32) segmentID {
	segment := segmentID(writer)<<serialBits | segmentID(serial)
	for _, member := range members {
		segment |= 1 << (31 - member)
	}
	return segment
}

func (s segmentID) getSerial() uint32 { return uint32(s) % (1 << serialBits) }

func (s segmentID) getWriter() nodeIndex { return nodeIndex(s >> serialBits % maxNodeCount) }

func (s segmentID) listMembers() (members []nodeIndex) {
	members = make([]nodeIndex, 0, copyCount)
	for member := range nodeIndex(maxNodeCount) {
		if s&(1<<(31-member)) != 0 {
			members = append(members, member)
		}
	}
	return members
}

func (i nodeIndex) getName() id.Node { return id.Node("01234567"[i : i+1]) }

// record is a block in a segment. For a data block, the other fields are what a takeover would replay. They are zero for an index page.
type record struct {
	block.Block
	volume   volumeNumber
	sequence id.Sequence
	time     clock.Timestamp
	index    block.Index
}

// appendRecord takes content instead of r.Encoded, so that it is encoded in place.
func appendRecord(buffer []byte, r record, content []byte) []byte {
	buffer = byteOrder.AppendUint64(append(buffer, r.Hash[:]...), uint64(r.sequence))
	buffer = byteOrder.AppendUint64(byteOrder.AppendUint64(buffer, uint64(r.time)), uint64(r.index))
	buffer = byteOrder.AppendUint32(byteOrder.AppendUint32(buffer, uint32(r.volume)), 0)
	headerEnd := len(buffer)
	buffer = block.AppendEncoded(buffer, content)
	byteOrder.PutUint32(buffer[headerEnd-4:], uint32(len(buffer)-headerEnd))
	return buffer
}

func decodeRecord(buffer []byte) (r record, remainder []byte, err error) {
	if len(buffer) < recordHeaderSize || int(byteOrder.Uint32(buffer[recordHeaderSize-4:])) > len(buffer)-recordHeaderSize {
		return record{}, nil, fmt.Errorf("%w: a record is truncated to %d bytes", block.ErrCorrupt, len(buffer))
	}
	fields := buffer[block.HashSize:]
	end := recordHeaderSize + int(byteOrder.Uint32(fields[28:]))
	return record{
		Block:    block.Block{Hash: block.Hash(buffer), Encoded: buffer[recordHeaderSize:end]},
		sequence: id.Sequence(byteOrder.Uint64(fields)), time: clock.Timestamp(byteOrder.Uint64(fields[8:])),
		index: block.Index(byteOrder.Uint64(fields[16:])), volume: volumeNumber(byteOrder.Uint32(fields[24:])),
	}, buffer[end:], nil
}

func verifyRecords(buffer []byte) error {
	for len(buffer) > 0 {
		next, remainder, err := decodeRecord(buffer)
		if err != nil {
			return err
		}
		if hash, err := next.Encoded.ComputeHash(); err != nil || hash != next.Hash {
			return fmt.Errorf("%w: the content does not match %s", block.ErrCorrupt, next.Hash)
		}
		buffer = remainder
	}
	return nil
}

// chunk is a series of records that is stored contiguously.
type chunk struct {
	buffer *bufferpool.Buffer
	// locations has one entry per record. Until done runs, they lack the segment and are relative to buffer.
	locations []hashindex.Entry
	done      func()
}

// chunkList splits the records of one request into chunks.
type chunkList []*chunk

// addRecord returns the timeline entry of r. remainingBytes is the content that the request still has, content included.
func (l *chunkList) addRecord(r record, content []byte, remainingBytes int) timeindex.Entry {
	size := recordHeaderSize + block.EncodingOverhead + len(content)
	if len(*l) == 0 || len((*l)[len(*l)-1].buffer.Bytes)+size > maxRoundBytes {
		buffer := bufferpool.Get(min(remainingBytes+remainingBytes/16, maxRoundBytes) + block.Size) // The codec needs room.
		buffer.Bytes = buffer.Bytes[:0]
		*l = append(*l, &chunk{buffer: buffer})
	}
	last := (*l)[len(*l)-1]
	offset := len(last.buffer.Bytes) + recordHeaderSize
	last.buffer.Append(appendRecord(last.buffer.Bytes[len(last.buffer.Bytes):], r, content))
	storedSize := uint32(len(last.buffer.Bytes) - offset)
	last.locations = append(last.locations, hashindex.Entry{Hash: r.Hash, Offset: uint32(offset), StoredSize: storedSize, ContentSize: uint32(len(content))})
	timelineSize := block.Encoded(last.buffer.Bytes[offset:]).ComputeTimelineSize()
	return timeindex.Entry{Sequence: r.sequence, Time: r.time, Block: r.index, Hash: r.Hash, StoredSize: timelineSize}
}
