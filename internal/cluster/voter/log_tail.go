package voter

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	// frameHeaderBytes is the size of a log record's length field, and the alignment of records.
	frameHeaderBytes = 8
	sectorBytes      = 512
)

// logTail is what follows the last valid record of a log. etcd takes a zero length, an
// excessive length and a zeroed sector for the end of the log, whatever comes after them.
type logTail struct {
	content       []byte
	segmentOffset int
}

func checkLogTail(replicaDirectory string, isDamaged func(logTail) bool) error {
	tail, err := readLogTail(replicaDirectory)
	if err == nil && !isZero(tail.content) && isDamaged(tail) {
		return fmt.Errorf("the last log segment has an invalid record at offset %d", tail.segmentOffset)
	}
	return err
}

// readLogTail reads the last segment only. A gap in an earlier one breaks the chain of checksums.
func readLogTail(replicaDirectory string) (logTail, error) {
	names, err := fileutil.ReadDir(datadir.ToWALDir(replicaDirectory), fileutil.WithExt(".wal"))
	if err != nil || len(names) == 0 {
		return logTail{}, err
	}
	file, err := os.Open(filepath.Join(datadir.ToWALDir(replicaDirectory), slices.Max(names)))
	if err != nil {
		return logTail{}, err
	}
	defer func() { _ = file.Close() }()
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	for record := new(walpb.Record); decoder.Decode(record) == nil; {
		if record.GetType() == wal.CrcType {
			decoder.UpdateCRC(record.GetCrc())
		}
	}
	if _, err := file.Seek(decoder.LastOffset(), io.SeekStart); err != nil {
		return logTail{}, err
	}
	content := bytes.NewBuffer(make([]byte, 0, wal.SegmentSizeBytes+bytes.MinRead)) // Growing it would copy the segment several times.
	_, err = content.ReadFrom(file)
	return logTail{content: content.Bytes(), segmentOffset: int(decoder.LastOffset())}, err
}

// getFrameRecord returns the bytes that the length field at the start of frame covers, or nil if it is out of range.
func getFrameRecord(frame []byte) []byte {
	if len(frame) < frameHeaderBytes {
		return nil
	}
	if recordBytes := binary.LittleEndian.Uint64(frame) & (1<<56 - 1); recordBytes <= uint64(len(frame)-frameHeaderBytes) {
		return frame[frameHeaderBytes:][:recordBytes]
	}
	return nil
}

// isClean reports whether the tail has only zeros, or only the first sectors of one record.
func (t logTail) isClean() bool {
	dataBytes := len(bytes.TrimRight(t.content, "\x00"))
	if dataBytes <= frameHeaderBytes {
		return true
	}
	record := getFrameRecord(t.content)
	if (t.segmentOffset+dataBytes-1)/sectorBytes >= (t.segmentOffset+frameHeaderBytes+len(record)-1)/sectorBytes {
		return false
	}
	for { // The record's own encoding must confirm its length field.
		_, wireType, fieldBytes := protowire.ConsumeField(record)
		if fieldBytes < 0 || wireType == protowire.BytesType {
			return fieldBytes == len(record)
		}
		record = record[fieldBytes:]
	}
}

// hasSyncedRecord reports whether the tail proves damage. A power loss can persist any sectors of the last write,
// but a write with entries ends with its state record, and is synced before the next one begins.
func (t logTail) hasSyncedRecord() bool {
	expectedTypes := []int64{wal.EntryType, wal.StateType, wal.EntryType}
	for offset := 0; offset < len(t.content) && len(expectedTypes) > 0; offset += frameHeaderBytes {
		encoded := getFrameRecord(t.content[offset:])
		if len(encoded) == 0 {
			continue
		}
		if record := new(walpb.Record); proto.Unmarshal(encoded, record) == nil && record.GetType() == expectedTypes[0] {
			expectedTypes = expectedTypes[1:]
		}
	}
	return len(expectedTypes) == 0
}
