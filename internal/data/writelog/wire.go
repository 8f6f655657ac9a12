package writelog

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/logstore"
)

// docs/formats/log.md has the layout of the binary messages.
var (
	appendMethod  = transport.Method{Code: 0x0101, Lane: transport.LaneLog, Name: "log.append"}
	confirmMethod = transport.Method{Code: 0x0102, Lane: transport.LaneLog, Name: "log.confirm"}
	trimMethod    = transport.Method{Code: 0x0103, Lane: transport.LaneLog, Name: "log.trim"}
	dropMethod    = transport.Method{Code: 0x0104, Lane: transport.LaneLog, Name: "log.drop"}
	openMethod    = transport.Method{Code: 0x0105, Lane: transport.LaneLog, Name: "log.open"}
	sealMethod    = transport.Method{Code: 0x0106, Lane: transport.LaneLog, Name: "log.seal"}
	readMethod    = transport.Method{Code: 0x0107, Lane: transport.LaneBulk, Name: "log.read"}
	copyMethod    = transport.Method{Code: 0x0108, Lane: transport.LaneBulk, Name: "log.copy", ReservesMemory: true}

	// appendMethods gives bulk batches a connection of their own, so that no commit waits behind one.
	appendMethods = [batchKindCount]transport.Method{
		smallBatch: appendMethod,
		bulkBatch:  {Code: appendMethod.Code, Lane: transport.LaneLogBulk, Name: appendMethod.Name, HasImmutableParts: true},
	}
	// timedAppendMethods need cluster version 3.
	timedAppendMethods = [batchKindCount]transport.Method{
		smallBatch: {Code: 0x0121, Lane: transport.LaneLog, Name: "log.append-timed"},
		bulkBatch:  {Code: 0x0121, Lane: transport.LaneLogBulk, Name: "log.append-timed", HasImmutableParts: true},
	}

	errClockMismatch = transport.NewError(0x0112, "the append is late, or the clocks of its writer and member differ")
	errMalformed     = transport.NewError(0x0110, "malformed log message")
)

type (
	openRequest struct {
		Volume  id.Volume
		Segment id.Segment
	}
	sealRequest struct {
		Segment id.Segment
		Boot    id.Boot
		// IsSalvage makes a member refuse while it may still find records in a damaged file.
		IsSalvage bool `cbor:",omitempty"`
	}
	readRequest struct {
		Segment   id.Segment
		From, End id.Sequence
		// IsSalvage makes such a member refuse instead of reporting a miss.
		IsSalvage bool `cbor:",omitempty"`
		// AcceptsParts lets the member omit the records of a batch that are outside the range.
		AcceptsParts bool `cbor:",omitempty"`
	}
	copyRequest struct {
		Volume  id.Volume
		Segment id.Segment
		Batches []logstore.Batch
	}
)

const (
	wireVersion      = 1
	positionSize     = 17
	appendHeaderSize = positionSize + 13
	descriptorSize   = 4
	timestampSize    = 8
	appendTimesSize  = 2 * timestampSize
	continuedBit     = 1 << 31
)

var byteOrder = binary.LittleEndian

// position starts every binary request. The meaning of sequence depends on the method.
type position struct {
	segment  id.Segment
	sequence id.Sequence
}

func appendPosition(buffer []byte, p position) []byte {
	buffer = byteOrder.AppendUint64(append(buffer, wireVersion), uint64(p.segment))
	return byteOrder.AppendUint64(buffer, uint64(p.sequence))
}

func decodePosition(message []byte) (position, error) {
	if len(message) < positionSize {
		return position{}, fmt.Errorf("%w: length %d is below %d", errMalformed, len(message), positionSize)
	}
	if message[0] != wireVersion {
		return position{}, fmt.Errorf("%w: version %d, expected %d", errMalformed, message[0], wireVersion)
	}
	return position{id.Segment(byteOrder.Uint64(message[1:])), id.Sequence(byteOrder.Uint64(message[9:]))}, nil
}

// appendTimes starts a timed append.
type appendTimes struct{ deadline, firstTimestamp clock.Timestamp }

func (t appendTimes) appendEncoding(buffer []byte) []byte {
	return byteOrder.AppendUint64(byteOrder.AppendUint64(buffer, uint64(t.deadline)), uint64(t.firstTimestamp))
}

func decodeAppendTimes(message []byte) (appendTimes, error) {
	if len(message) < appendTimesSize {
		return appendTimes{}, fmt.Errorf("%w: length %d is below %d", errMalformed, len(message), appendTimesSize)
	}
	return appendTimes{decodeTimestamp(message), decodeTimestamp(message[timestampSize:])}, nil
}

// appendBatchHeader encodes the part of an append request that precedes batch.Body.
func appendBatchHeader(buffer []byte, durable position, batch logstore.Batch) []byte {
	buffer = byteOrder.AppendUint64(appendPosition(buffer, durable), uint64(batch.First))
	buffer = byteOrder.AppendUint32(buffer, batch.Count)
	if batch.Continued {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func decodeAppendRequest(message []byte) (durable position, batch logstore.Batch, err error) {
	if durable, err = decodePosition(message); err != nil {
		return durable, batch, err
	}
	if len(message) < appendHeaderSize {
		return durable, batch, fmt.Errorf("%w: length %d is below %d", errMalformed, len(message), appendHeaderSize)
	}
	return durable, logstore.Batch{
		First:     id.Sequence(byteOrder.Uint64(message[positionSize:])),
		Count:     byteOrder.Uint32(message[positionSize+8:]),
		Continued: message[positionSize+12] != 0,
		Body:      message[appendHeaderSize:],
	}, nil
}

// appendReply is a member's reply after the sync.
type appendReply struct {
	// time is the member's cluster time. It is zero unless the request had a deadline.
	time clock.Interval
	// turnoverTime accompanies time, and is the result of Store.GetTurnoverTime.
	turnoverTime time.Duration
	// isShortOfSpace means that the member's store is half full.
	isShortOfSpace bool
}

func (r appendReply) encode() (encoded []byte) {
	if r.time != (clock.Interval{}) {
		encoded = byteOrder.AppendUint64(make([]byte, 0, 2*timestampSize+2), uint64(r.time.Earliest))
		encoded = byteOrder.AppendUint64(encoded, uint64(r.time.Latest))
		encoded = append(encoded, byte((r.turnoverTime+turnoverUnit-1)/turnoverUnit))
	}
	if r.isShortOfSpace {
		encoded = append(encoded, 1)
	}
	return encoded
}

func decodeAppendReply(encoded []byte) (reply appendReply) {
	if len(encoded) > 2*timestampSize {
		reply.time = clock.Interval{Earliest: decodeTimestamp(encoded), Latest: decodeTimestamp(encoded[timestampSize:])}
		reply.turnoverTime, encoded = time.Duration(encoded[2*timestampSize])*turnoverUnit, encoded[2*timestampSize+1:]
	}
	reply.isShortOfSpace = len(encoded) > 0
	return reply
}

func decodeTimestamp(encoded []byte) clock.Timestamp {
	return clock.Timestamp(byteOrder.Uint64(encoded))
}

// A batch's body is one descriptor per record, followed by the payloads.
func appendDescriptor(descriptors []byte, payloadSize int, isContinued bool) []byte {
	descriptor := uint32(payloadSize)
	if isContinued {
		descriptor |= continuedBit
	}
	return byteOrder.AppendUint32(descriptors, descriptor)
}

func decodeDescriptor(descriptors []byte) (payloadSize int, isContinued bool) {
	descriptor := byteOrder.Uint32(descriptors)
	return int(descriptor &^ continuedBit), descriptor&continuedBit != 0
}

// visitRecords splits a batch into records, whose payloads alias batch.Body.
func visitRecords(batch logstore.Batch, visit func(Record) error) error {
	if int64(batch.Count)*descriptorSize > int64(len(batch.Body)) {
		return fmt.Errorf("%w: %d records in a body of %d bytes", errMalformed, batch.Count, len(batch.Body))
	}
	payloads := batch.Body[batch.Count*descriptorSize:]
	for index := range batch.Count {
		size, isContinued := decodeDescriptor(batch.Body[index*descriptorSize:])
		if size > len(payloads) {
			return fmt.Errorf("%w: record of %d bytes with %d remaining", errMalformed, size, len(payloads))
		}
		if err := visit(Record{batch.First + id.Sequence(index), isContinued, payloads[:size:size]}); err != nil {
			return err
		}
		payloads = payloads[size:]
	}
	if len(payloads) > 0 {
		return fmt.Errorf("%w: %d bytes follow the last record", errMalformed, len(payloads))
	}
	return nil
}
