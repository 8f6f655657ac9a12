package voter

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	purgeInterval = 30 * time.Second
	// keptFileCount is the number of log segments, and of snapshot files of each kind, that a purge leaves.
	keptFileCount = 2
)

// logStorage replaces etcd's access to its log. It needs no free space until a segment is full, and reports a failed write to failure.
type logStorage struct {
	storage.Storage
	log       *wal.WAL
	directory string
	clusterID types.ID
	markers   *markerStore
	failure   *failureHandler
	halt      func()
	// snapshotIndex is the index of the last snapshot that etcd has tried to save.
	snapshotIndex atomic.Uint64
	// forcedSnapshotIndex is the index from which the log needs a snapshot to recycle a segment, or zero.
	forcedSnapshotIndex atomic.Uint64
	// savedBytes estimates the size of all entries that this member has saved.
	savedBytes atomic.Int64

	mutex    sync.Mutex
	isClosed bool
	// The log receives its next segment from spares, or an error from spareErrors. Each has a capacity of one.
	spares      chan *fileutil.LockedFile
	spareErrors chan error
}

// replaceLogStorage must precede the start of the member. It stops etcd's allocation
// of segments, which never retries after an error, and deletes the spare one at a stop.
func (s *server) replaceLogStorage(directory string, markers *markerStore) {
	original := getPrivateField[storage.Storage](s.etcd, "r", "storage")
	s.log = &logStorage{
		Storage: *original, log: *getPrivateField[*wal.WAL](*original, "w"), directory: directory, failure: s.failure, halt: func() { s.halt() },
		clusterID: s.etcd.Cluster().ID(), markers: markers, spares: make(chan *fileutil.LockedFile, 1), spareErrors: make(chan error, 1),
	}
	done, errs := getPrivateField[chan struct{}](s.log.log, "fp", "donec"), getPrivateField[chan error](s.log.log, "fp", "errc")
	close(*done)
	for range *errs { // The channel is closed when the allocating goroutine ends.
	}
	*done, *errs, *getPrivateField[chan *fileutil.LockedFile](s.log.log, "fp", "filec") = make(chan struct{}), s.log.spareErrors, s.log.spares
	*original = s.log
	indexer := getPrivateField[cindex.ConsistentIndexer](s.etcd, "consistIndex")
	*indexer = applyGate{snapshotTrigger{*indexer, s}, s}
}

// renewSpare allocates the next segment, if that is missing.
func (l *logStorage) renewSpare() error {
	if len(l.spares) > 0 {
		return nil
	}
	return l.runUnlessFailed(l.supplySpare)
}

// supplySpare leaves either a segment or its error for the log to receive.
func (l *logStorage) supplySpare() error {
	if len(l.spares) > 0 {
		return nil
	}
	if len(l.spareErrors) > 0 {
		<-l.spareErrors //nolint:errcheck // The new attempt replaces the error.
	}
	var file *fileutil.LockedFile
	err := allocateSpareSegment(l.directory)
	if isOutOfSpace(err) && l.recycleSegment() {
		err = allocateSpareSegment(l.directory)
	}
	if err == nil {
		file, err = fileutil.TryLockFile(filepath.Join(datadir.ToWALDir(l.directory), spareSegmentName), os.O_WRONLY, fileutil.PrivateFileMode)
	}
	if err == nil {
		l.spares <- file
	} else {
		l.spareErrors <- err
	}
	return err
}

// runUnlessFailed keeps a failed member from the files, whose paths may belong to its successor.
func (l *logStorage) runUnlessFailed(operation func() error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.failure.getError(); err != nil {
		return err
	}
	if l.isClosed {
		return errStopping
	}
	return operation()
}

// Save halts the member after an error, so that neither Raft nor a peer learns of the
// entries. It then returns nil, because only a running Raft loop lets etcd stop and free its memory.
func (l *logStorage) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	err := l.runUnlessFailed(func() error {
		if len(l.spareErrors) == 0 { // Otherwise renewSpare retries.
			_ = l.supplySpare()
		}
		if err := errors.Join(l.markers.recordEntries(l.clusterID, entries), l.cutBeforeOverflow(entries)); err != nil {
			return err
		}
		l.savedBytes.Add(estimateEncodedBytes(entries))
		return l.Storage.Save(state, entries)
	})
	if err != nil {
		l.failure.fail(err)
		l.halt()
	}
	return nil
}

// SaveSnap writes only the log record. etcd does not read its snapshot files, and a full disk has no space for one.
func (l *logStorage) SaveSnap(snapshot *raftpb.Snapshot) error {
	metadata := snapshot.GetMetadata()
	l.snapshotIndex.Store(metadata.GetIndex())
	return l.runUnlessFailed(func() error {
		position := logPosition{ClusterID: l.clusterID, Term: metadata.GetTerm(), Index: metadata.GetIndex()}
		if err := l.markers.recordSnapshot(position, metadata.GetConfState()); err != nil {
			return err
		}
		return l.log.SaveSnapshot(&walpb.Snapshot{Index: metadata.Index, Term: metadata.Term, ConfState: metadata.GetConfState()})
	})
}

func (l *logStorage) isInstallingSnapshot(appliedIndex uint64) bool {
	return l.snapshotIndex.Load() > appliedIndex
}

func (l *logStorage) Sync() error { return l.runUnlessFailed(l.Storage.Sync) }

// Release ignores errors, which leave obsolete files until the next snapshot, or the log without a spare until renewSpare.
func (l *logStorage) Release(snapshot *raftpb.Snapshot) error {
	return l.runUnlessFailed(func() error {
		_, _ = l.Storage.Release(snapshot), l.supplySpare()
		return nil
	})
}

// Close closes every file, also after a failed sync. It reports errors to failure only.
func (l *logStorage) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil
	}
	l.isClosed = true
	close(l.spareErrors)
	if len(l.spares) > 0 {
		_ = (<-l.spares).Close() // The file has no data.
	}
	if err := l.Storage.Close(); err != nil {
		for _, file := range *getPrivateField[[]*fileutil.LockedFile](l.log, "locks") {
			if file != nil {
				_ = file.Close() // The failed sync has the relevant error.
			}
		}
		l.failure.fail(errors.Join(err, (*getPrivateField[*os.File](l.log, "dirFile")).Close()))
	}
	return nil
}

// purgeFiles removes obsolete segments and snapshots until ctx ends. In etcd's own loop, any error is fatal.
func (s *Service) purgeFiles(ctx context.Context, running *server) {
	directory, logger := s.getPath(replicaDirectoryName), running.etcd.Logger()
	afterOnePass := make(chan struct{})
	close(afterOnePass)
	for isDue := true; isDue; isDue = retry.Sleep(ctx, purgeInterval) == nil {
		// The next pass retries after an error.
		done, _ := fileutil.PurgeFileWithDoneNotify(logger, datadir.ToWALDir(directory), "wal", keptFileCount, purgeInterval, afterOnePass)
		<-done
		for _, suffix := range []string{"snap.db", "snap"} {
			done, _ = fileutil.PurgeFileWithoutFlock(logger, datadir.ToSnapDir(directory), suffix, keptFileCount, purgeInterval, afterOnePass)
			<-done
		}
	}
}
