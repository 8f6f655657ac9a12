package voter

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/sys/unix"
)

// logViewDirectoryName is created at every start, because a full disk has no space for a directory.
const logViewDirectoryName = "wal.view"

// logView is a directory of symbolic links from which etcd opens its log on a full disk. etcd frees the unused part of the
// last segment and allocates it again, and another program could take it in between. That link thus leads to a copy in memory.
type logView struct {
	directory, logDirectory string
	// segment is the real last segment, positioned after its last record.
	segment *fileutil.LockedFile
	copy    *os.File
}

// openLogView returns nil if the replica has no log yet, or if its disk has free space.
func openLogView(replicaDirectory string) (view *logView, err error) {
	view = &logView{directory: filepath.Join(replicaDirectory, logViewDirectoryName), logDirectory: datadir.ToWALDir(replicaDirectory)}
	names, _ := fileutil.ReadDir(view.logDirectory, fileutil.WithExt(".wal")) // etcd reports an unreadable directory.
	if os.MkdirAll(view.directory, 0o700) != nil || len(names) == 0 || !isOutOfSpace(checkFreeSpace(replicaDirectory)) {
		return nil, nil
	}
	lastName := names[len(names)-1]
	if view.segment, err = fileutil.TryLockFile(filepath.Join(view.logDirectory, lastName), os.O_RDWR, fileutil.PrivateFileMode); err != nil {
		return nil, err
	}
	err = errors.Join(view.removeLinks(), view.copyLastSegment(replicaDirectory))
	for _, name := range names {
		target := filepath.Join("..", "member", "wal", name) // A short target needs no block.
		if name == lastName {
			target = fmt.Sprintf("/proc/self/fd/%d", view.copy.Fd())
		}
		err = errors.Join(err, os.Symlink(target, filepath.Join(view.directory, name)))
	}
	if err != nil {
		view.close()
		return nil, err
	}
	return view, nil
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

// close ignores errors: the files have no unsynced data, and the next view removes remaining links.
func (v *logView) close() { _, _, _ = v.segment.Close(), v.copy.Close(), v.removeLinks() }
