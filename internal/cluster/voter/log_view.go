package voter

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/sys/atomicfile"
)

// logViewDirectoryName is created at every start, because a full disk has no space for a directory.
const logViewDirectoryName = "wal.view"

// logView is a directory of symbolic links from which etcd opens its log on a full disk. etcd frees the unused part of the
// last segment and allocates it again, and another program could take it in between. That link thus leads to a copy in memory.
type logView struct {
	directory, logDirectory, replicaDirectory string
	// temporaryDirectory contains directory, and replaces replicaDirectory during the start. It is empty if none could be created.
	temporaryDirectory string
	// segment is the real last segment, positioned after its last record.
	segment *fileutil.LockedFile
	copy    *os.File
}

// openLogView returns nil if the replica has no log yet, or if its disk has free space.
func openLogView(replicaDirectory string) (view *logView, err error) {
	view = &logView{directory: filepath.Join(replicaDirectory, logViewDirectoryName), logDirectory: datadir.ToWALDir(replicaDirectory), replicaDirectory: replicaDirectory}
	names, _ := fileutil.ReadDir(view.logDirectory, fileutil.WithExt(".wal")) // etcd reports an unreadable directory.
	if err := os.MkdirAll(view.directory, 0o700); err != nil && !isOutOfSpace(err) || len(names) == 0 || !isDiskFull(replicaDirectory) {
		return nil, nil
	}
	lastName := names[len(names)-1]
	if view.segment, err = fileutil.TryLockFile(filepath.Join(view.logDirectory, lastName), os.O_RDWR, fileutil.PrivateFileMode); err != nil {
		return nil, err
	}
	if err = view.copyLastSegment(replicaDirectory); err == nil {
		err = view.createLinks(names)
	}
	if err != nil {
		view.close()
		return nil, err
	}
	return view, nil
}

// createLinks prefers another file system to that of the replica, which may be unable to create a file.
func (v *logView) createLinks(segmentNames []string) error {
	localDirectory := v.directory
	for _, parent := range []string{"/dev/shm", os.TempDir()} {
		if v.linkReplica(parent, segmentNames) == nil {
			return nil
		}
		v.removeView()
		v.directory, v.temporaryDirectory = localDirectory, ""
	}
	err := v.linkSegments(filepath.Join("..", "member", "wal"), segmentNames) // A short target needs no block.
	return errors.Join(err, fileutil.IsDirWriteable(v.directory))
}

func (v *logView) linkSegments(targetDirectory string, names []string) error {
	if err := errors.Join(os.MkdirAll(v.directory, 0o700), v.removeLinks()); err != nil {
		return err
	}
	for index, name := range names {
		target := filepath.Join(targetDirectory, name)
		if index == len(names)-1 {
			target = fmt.Sprintf("/proc/self/fd/%d", v.copy.Fd())
		}
		if err := os.Symlink(target, filepath.Join(v.directory, name)); err != nil {
			return err
		}
	}
	return nil
}

// linkReplica moves the view to a new directory in parent, and adds links to the databases. etcd tests each
// of its directories by creating a file, which fails without a free inode, and on XFS without a free block.
func (v *logView) linkReplica(parent string, segmentNames []string) error {
	replicaDirectory, err := filepath.Abs(v.replicaDirectory)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(parent, "varve-replica-view-")
	if err != nil {
		return err
	}
	v.temporaryDirectory, v.directory = directory, datadir.ToWALDir(directory)
	source, destination := datadir.ToSnapDir(replicaDirectory), datadir.ToSnapDir(v.temporaryDirectory)
	names, err := fileutil.ReadDir(source)
	err = errors.Join(err, os.MkdirAll(destination, 0o700))
	for _, name := range names {
		err = errors.Join(err, os.Symlink(filepath.Join(source, name), filepath.Join(destination, name)))
	}
	return errors.Join(err, v.linkSegments(datadir.ToWALDir(replicaDirectory), segmentNames))
}

// redirectDatabase makes etcd, which has not started yet, use the real directory of its database and snapshots.
func (v *logView) redirectDatabase(etcd *etcdserver.EtcdServer) error {
	if v.temporaryDirectory == "" {
		return nil
	}
	path := datadir.ToBackendFileName(v.replicaDirectory)
	etcd.Cfg.DataDir = v.replicaDirectory
	*getPrivateField[string](etcd, "snapshotter", "dir") = datadir.ToSnapDir(v.replicaDirectory)
	*getPrivateField[string](etcd.Backend(), "db", "path") = path
	target, err := os.Readlink(datadir.ToBackendFileName(v.temporaryDirectory))
	if err != nil || filepath.Base(target) == filepath.Base(path) {
		return err
	}
	return atomicfile.Rename(target, path) // etcd has completed the installation of a snapshot by renaming its link.
}

// copyLastSegment also zeroes the remains of a torn write in the real segment, as etcd would.
func (v *logView) copyLastSegment(replicaDirectory string) error {
	tail, err := readLogTail(replicaDirectory)
	if err != nil {
		return err
	}
	if !isZero(tail.content) {
		if _, err := v.segment.WriteAt(make([]byte, len(tail.content)), int64(tail.segmentOffset)); err != nil {
			return err
		}
	}
	descriptor, err := unix.MemfdCreate("wal", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	v.copy = os.NewFile(uintptr(descriptor), "wal")
	_, err = io.CopyN(v.copy, v.segment, int64(tail.segmentOffset))
	return errors.Join(err, v.segment.Sync())
}

// redirectLog makes log, which etcd has opened from the view and not written yet, use the real files.
func (v *logView) redirectLog(log *wal.WAL) error {
	directory, err := fileutil.OpenDir(v.logDirectory)
	if err != nil {
		return err
	}
	segments, viewDirectory := *getPrivateField[[]*fileutil.LockedFile](log, "locks"), getPrivateField[*os.File](log, "dirFile")
	lastSegment := segments[len(segments)-1]
	copyOffset, copyErr := lastSegment.Seek(0, io.SeekCurrent)
	offset, err := v.segment.Seek(0, io.SeekCurrent)
	if err = errors.Join(err, copyErr); err == nil && copyOffset != offset {
		err = fmt.Errorf("etcd has read the last log segment to offset %d, expected %d", copyOffset, offset)
	}
	err = errors.Join(err, (*viewDirectory).Close())
	*viewDirectory, *getPrivateField[string](log, "dir") = directory, v.logDirectory
	if err != nil {
		return err
	}
	return unix.Dup3(int(v.segment.Fd()), int(lastSegment.Fd()), unix.O_CLOEXEC)
}

func (v *logView) removeLinks() error {
	entries, err := os.ReadDir(v.directory)
	for _, entry := range entries {
		err = errors.Join(err, os.Remove(filepath.Join(v.directory, entry.Name())))
	}
	return err
}

// removeView ignores errors, because remaining links are never used.
func (v *logView) removeView() {
	if v.temporaryDirectory == "" {
		_ = v.removeLinks()
	} else {
		_ = os.RemoveAll(v.temporaryDirectory)
	}
}

// close ignores errors, because the files have no unsynced data.
func (v *logView) close() {
	_, _ = v.segment.Close(), v.copy.Close()
	v.removeView()
}
