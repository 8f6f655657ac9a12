package record

import (
	"bytes"
	"encoding/binary"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// EncodeWrite returns the records of one write, without a time. They do not alias data.
func EncodeWrite(offset block.Offset, data []byte) (payloads [][]byte) {
	buffer := bufferpool.Get(min(computeMaxEncodedLength(len(data)), MaxSize))
	defer buffer.Release()
	for len(data) > 0 {
		length := computeFirstRecordLength(offset, len(data))
		payloads = append(payloads, bytes.Clone(appendDataRecord(buffer.Bytes[:0], offset, data[:length])))
		offset, data = offset+block.Offset(length), data[length:]
	}
	return payloads
}

// computeMaxEncodedLength bounds the total length of the records of a write.
func computeMaxEncodedLength(length int) int {
	blockCount := length/block.Size + 2
	return length + blockCount*blockOverhead + (blockCount/maxBlockCount+1)*headerSize
}

// computeFirstRecordLength returns how many bytes of a write belong to its first record.
func computeFirstRecordLength(offset block.Offset, length int) int {
	return min(length, maxBlockCount*block.Size-int(offset%block.Size))
}

// EncodePooledWrite is EncodeWrite with records that are valid until the caller releases buffer.
func EncodePooledWrite(offset block.Offset, data []byte) (payloads [][]byte, buffer *bufferpool.Buffer) {
	buffer = bufferpool.Get(computeMaxEncodedLength(len(data)))
	for free := buffer.Bytes; len(data) > 0; {
		length := computeFirstRecordLength(offset, len(data))
		payload := appendDataRecord(free[:0], offset, data[:length])
		scheduling.YieldCore()
		payloads, free = append(payloads, payload), free[len(payload):]
		offset, data = offset+block.Offset(length), data[length:]
	}
	return payloads, buffer
}

// ClonePayloads returns a deep copy of payloads.
func ClonePayloads(payloads [][]byte) [][]byte {
	clones := make([][]byte, len(payloads))
	for index, payload := range payloads {
		clones[index] = bytes.Clone(payload)
	}
	return clones
}

// EncodeZero returns the record that zeroes a range, without a time.
func EncodeZero(offset block.Offset, length uint64) []byte {
	return appendHeader(make([]byte, 0, headerSize), kindZero, offset, length)
}

// SetTime stores the timestamp of a record. Compression thus runs before sequencing, outside its lock.
func SetTime(payload []byte, timestamp clock.Timestamp) {
	binary.LittleEndian.PutUint64(payload[timeField:], uint64(timestamp))
}

func appendHeader(payload []byte, kind byte, offset block.Offset, length uint64) []byte {
	payload = append(payload, formatVersion, kind)
	payload = binary.LittleEndian.AppendUint64(payload, 0)
	payload = binary.LittleEndian.AppendUint64(payload, uint64(offset))
	return binary.LittleEndian.AppendUint64(payload, length)
}

func appendDataRecord(payload []byte, offset block.Offset, data []byte) []byte {
	payload = appendHeader(payload, kindData, offset, uint64(len(data)))
	for len(data) > 0 {
		extent := getFirstExtent(offset, uint64(len(data)))
		content := data[:extent.countBytes()]
		prefixOffset := len(payload)
		payload = binary.LittleEndian.AppendUint16(payload, 0)
		switch {
		case extent.IsPartial():
			payload = append(payload, content...)
		case !block.IsZeroContent(content):
			payload = block.AppendEncoded(payload, content)
		}
		binary.LittleEndian.PutUint16(payload[prefixOffset:], uint16(len(payload)-prefixOffset-lengthPrefixSize))
		offset, data = offset+block.Offset(len(content)), data[len(content):]
	}
	return payload
}
