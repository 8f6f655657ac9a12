package timeindex

import (
	"encoding/binary"
	"math"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
)

// recordKind is the first field of a stored record.
type recordKind uint8

const (
	recordWrite recordKind = iota
	// recordOverwrite is a write that is estimated to have replaced non-zero data.
	recordOverwrite
	recordZero
	recordResize
	// recordCheckpoint repeats the state that the preceding records produce.
	recordCheckpoint
	// recordRestore is a checkpoint that replaces the state.
	recordRestore
	recordEvent
)

// record is one element of a timeline. Its kind selects the fields in use.
type record struct {
	kind       recordKind
	storedSize uint32
	time       clock.Timestamp
	sequence   id.Sequence
	extent     extent
	// checkpoint has only its sizeBytes set in a recordResize.
	checkpoint *checkpoint
	event      *Event
}

func (r *record) isEntry() bool      { return r.kind <= recordZero }
func (r *record) isCheckpoint() bool { return r.kind == recordCheckpoint || r.kind == recordRestore }

// recordCodec encodes or decodes a list of records, each relative to its predecessor.
type recordCodec struct {
	time     clock.Timestamp
	sequence id.Sequence
	block    block.Index
}

func (c *recordCodec) appendRecord(output []byte, r *record) []byte {
	output = appendUvarints(output, uint64(r.kind), uint64(r.time-c.time))
	c.time = r.time
	if r.isEntry() {
		output = binary.AppendVarint(output, int64(r.sequence-c.sequence))
		output = binary.AppendVarint(output, int64(r.extent.first-c.block))
		c.sequence, c.block = r.sequence, r.extent.first
	}
	switch r.kind {
	case recordWrite, recordOverwrite:
		output = append(appendUvarints(output, uint64(r.storedSize)), r.extent.hash[:]...)
	case recordZero:
		output = appendUvarints(output, r.extent.getLength())
	case recordResize:
		output = appendUvarints(output, r.checkpoint.sizeBytes)
	case recordCheckpoint, recordRestore:
		output = appendCheckpoint(output, r.checkpoint)
	case recordEvent:
		output = appendString(appendString(output, string(r.event.Kind)), r.event.Detail)
	}
	return output
}

func (c *recordCodec) readRecord(d *decoder) record {
	r := record{kind: recordKind(d.readBounded("record kind", uint64(recordEvent)))}
	c.time += clock.Timestamp(d.readBounded("time delta", uint64(math.MaxInt64-c.time)))
	r.time = c.time
	if r.isEntry() {
		c.sequence += id.Sequence(d.readVarint())
		c.block += block.Index(d.readVarint())
		r.sequence = c.sequence
	}
	switch r.kind {
	case recordWrite, recordOverwrite:
		r.storedSize = uint32(d.readBounded("stored size", math.MaxUint32))
		r.extent = extent{span{c.block, c.block + 1}, d.readHash()}
		d.checkSpan(r.extent.span)
	case recordZero:
		r.extent.span = span{c.block, c.block + block.Index(d.readUvarint())}
		d.checkSpan(r.extent.span)
	case recordResize:
		r.checkpoint = &checkpoint{sizeBytes: d.readUvarint()}
	case recordCheckpoint, recordRestore:
		r.checkpoint = new(d.readCheckpoint())
	case recordEvent:
		r.event = &Event{Time: r.time, Kind: EventKind(d.readString()), Detail: d.readString()}
	}
	return r
}

// appendRecords appends a count and the shortest prefix of records whose
// encoding reaches byteLimit, or all of them. It returns that count too.
func appendRecords(output []byte, records []record, byteLimit int) ([]byte, int) {
	countOffset, count := len(output), 0
	output = append(output, 0, 0)
	for codec := (recordCodec{}); count < len(records) && len(output)-countOffset < byteLimit; count++ {
		output = codec.appendRecord(output, &records[count])
	}
	binary.LittleEndian.PutUint16(output[countOffset:], uint16(count))
	return output, count
}

func (d *decoder) readRecords() []record {
	field := d.readBytes(2)
	if field == nil {
		return nil
	}
	count := int(binary.LittleEndian.Uint16(field))
	records := make([]record, 0, min(count, len(d.remaining)))
	for codec := (recordCodec{}); len(records) < count && d.err == nil; {
		records = append(records, codec.readRecord(d))
	}
	return records
}
