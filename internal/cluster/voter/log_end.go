package voter

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// findLogEnd returns an upper bound of the term and index of a log that may have bad sectors, or nil if those may hide its end.
func findLogEnd(replicaDirectory string) *logPosition {
	names, err := fileutil.ReadDir(datadir.ToWALDir(replicaDirectory), fileutil.WithExt(".wal"))
	if err != nil || len(names) == 0 {
		return nil
	}
	file, err := os.Open(filepath.Join(datadir.ToWALDir(replicaDirectory), slices.Max(names)))
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	return scanSegmentEnd(file, int(info.Size()))
}

// scanSegmentEnd reads backwards to the last bad sector. An entry before that is older than one after it, or was never committed.
func scanSegmentEnd(segment io.ReaderAt, sizeBytes int) (end *logPosition) {
	content, pageBytes := make([]byte, sizeBytes), os.Getpagesize()
	startOffset := sizeBytes
	for startOffset > 0 {
		offset := (startOffset - 1) / pageBytes * pageBytes
		if _, err := segment.ReadAt(content[offset:startOffset], int64(offset)); err != nil && !errors.Is(err, io.EOF) {
			break
		}
		startOffset = offset
	}
	hasEntry := false
	for offset := startOffset; offset < sizeBytes; offset += frameHeaderBytes {
		encoded, record := getFrameRecord(content[offset:]), new(walpb.Record)
		if len(encoded) == 0 || proto.Unmarshal(encoded, record) != nil {
			continue
		}
		var position *logPosition
		if entry := new(raftpb.Entry); record.GetType() == wal.EntryType && proto.Unmarshal(record.GetData(), entry) == nil {
			position, hasEntry = &logPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}, true
		} else if snapshot := new(walpb.Snapshot); record.GetType() == wal.SnapshotType && proto.Unmarshal(record.GetData(), snapshot) == nil {
			position = &logPosition{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}
		}
		if position != nil && (end == nil || compareLogs(position, end) > 0) {
			end = position
		}
	}
	if !hasEntry { // A member's own snapshot can be behind the entries that precede its record.
		return nil
	}
	return end
}
