package voter

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	_ "unsafe" // For go:linkname.

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

// On a full disk, the log alternates between two segment files and frees no
// block of either. See journal/bugs/commits-use-up-reserve-of-full-voters.md.
const (
	// recycledSegmentName is an obsolete segment that may still have records. findSpareSegment ignores its suffix.
	recycledSegmentName = "spare.recycled"
	// maxEntryOverheadBytes bounds the encoding of an entry without its data.
	maxEntryOverheadBytes = 80
	// segmentMarginBytes holds the records without entries that etcd has buffered, or writes before the next entry.
	segmentMarginBytes = 256 << 10
)

// cutLog truncates the last segment at its file offset, and continues in the spare one.
//
//go:linkname cutLog go.etcd.io/etcd/server/v3/storage/wal.(*WAL).cut
func cutLog(log *wal.WAL) error

func estimateEncodedBytes(entries []*raftpb.Entry) (sizeBytes int64) {
	for _, entry := range entries {
		sizeBytes += int64(len(entry.GetData())) + maxEntryOverheadBytes
	}
	return sizeBytes
}

// listOpenSegments returns the segments that a start from the last snapshot would read.
func (l *logStorage) listOpenSegments() []*fileutil.LockedFile {
	return *getPrivateField[[]*fileutil.LockedFile](l.log, "locks")
}

// getLastIndex returns zero if the log had no entry when it was opened, and has received none since.
func (l *logStorage) getLastIndex() uint64 { return *getPrivateField[uint64](l.log, "enti") }

// cutBeforeOverflow starts the next segment if entries could cross the end of the last one, and the disk has no space beyond that.
func (l *logStorage) cutBeforeOverflow(entries []*raftpb.Entry) error {
	// The name of the next segment states that it begins after getLastIndex.
	if len(entries) == 0 || len(l.spares) == 0 || entries[0].GetIndex() > l.getLastIndex()+1 {
		return nil
	}
	segments := l.listOpenSegments()
	last := segments[len(segments)-1]
	offset, err := last.Seek(0, io.SeekCurrent)
	excessBytes := offset + estimateEncodedBytes(entries) + segmentMarginBytes - wal.SegmentSizeBytes
	if err != nil || excessBytes <= 0 {
		return err
	}
	path := filepath.Join(datadir.ToWALDir(l.directory), filepath.Base(last.Name())) // The name can be that in a logView.
	if !isOutOfSpace(allocateAfter(path, wal.SegmentSizeBytes, excessBytes, excessBytes)) {
		return nil
	}
	if err := l.log.Sync(); err != nil { // Buffered records must be written at the present offset.
		return err
	}
	if _, err := last.Seek(0, io.SeekEnd); err != nil { // The truncation then keeps the unused zeros, which readers skip.
		return err
	}
	return cutLog(l.log)
}

// recycleSegment makes the oldest segment the spare one or, if a start still needs it, requests the snapshot that ends that.
func (l *logStorage) recycleSegment() (isRecycled bool) {
	directory, segments := datadir.ToWALDir(l.directory), l.listOpenSegments()
	names, err := fileutil.ReadDir(directory, fileutil.WithExt(".wal"))
	if err != nil || len(names) == 0 || names[0] >= filepath.Base(segments[0].Name()) {
		if len(segments) > 1 {
			// etcd releases a segment at a snapshot after the first index of the next one.
			l.forcedSnapshotIndex.CompareAndSwap(0, l.getLastIndex()+2)
		}
		return false
	}
	return os.Rename(filepath.Join(directory, names[0]), filepath.Join(directory, recycledSegmentName)) == nil
}

// zeroRecycledSegment overwrites the file at path in place, once no power loss can give it its previous name again.
func zeroRecycledSegment(path string) error {
	if err := fileio.SyncDirectory(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	sizeBytes, err := file.Seek(0, io.SeekEnd)
	sizeBytes = max(sizeBytes, wal.SegmentSizeBytes)
	zeros := make([]byte, copyChunkBytes)
	for offset := int64(0); err == nil && offset < sizeBytes; offset += copyChunkBytes {
		_, err = file.WriteAt(zeros[:min(copyChunkBytes, sizeBytes-offset)], offset)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// snapshotTrigger forces the snapshot that the log has requested. etcd permits that only on the goroutine that applies entries.
type snapshotTrigger struct {
	cindex.ConsistentIndexer
	running *server
}

func (t snapshotTrigger) SetConsistentApplyingIndex(index, term uint64) {
	t.ConsistentIndexer.SetConsistentApplyingIndex(index, term)
	request := &t.running.log.forcedSnapshotIndex
	if minIndex := request.Load(); minIndex != 0 && index >= minIndex {
		request.Store(0)
		t.running.etcd.ForceSnapshot()
	}
}
