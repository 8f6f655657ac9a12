package voter

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/retry"
)

// A member writes to space that is allocated in advance, and stops before it needs any that a full disk cannot supply.
const (
	databaseReserveBytes    = 16 << 20
	minDatabaseReserveBytes = 4 << 20
	// logReserveBytes holds the entry that crosses the end of a preallocated log segment.
	logReserveBytes = 2 << 20
	// minSegmentFreeBytes is the unused part of the last log segment that lets a member run without a next one.
	minSegmentFreeBytes = 1 << 20
	minFreeInodeCount   = 32
	// spareSegmentName is the file that becomes the next log segment. It differs from the names that etcd deletes.
	spareSegmentName = "spare.tmp"
)

var errNoLogReserve = errors.New("the log has no space beyond its last segment")

// prepareForWrites returns an error if a member could not write to the replica in directory.
func prepareForWrites(directory string, databaseBytes int64) error {
	logDirectory := datadir.ToWALDir(directory)
	for _, path := range []string{directory, datadir.ToMemberDir(directory), logDirectory} {
		if err := fileutil.IsDirWriteable(path); err != nil && !errors.Is(err, fs.ErrNotExist) && !isOutOfSpace(err) {
			return err
		}
	}
	err := reserveSpace(directory, databaseBytes)
	if err == nil && !wal.Exist(logDirectory) {
		return checkFreeSpace(directory)
	}
	if err == nil {
		err = markLogReserveError(allocateSpareSegment(directory))
	}
	return ignoreUnneededLogReserve(directory, err)
}

func markLogReserveError(err error) error {
	if isOutOfSpace(err) {
		return fmt.Errorf("%w: %w", errNoLogReserve, err)
	}
	return err
}

// ignoreUnneededLogReserve returns err, unless that is errNoLogReserve and the last segment is not known to be nearly full.
func ignoreUnneededLogReserve(directory string, err error) error {
	if !errors.Is(err, errNoLogReserve) {
		return err
	}
	if tail, readErr := readLogTail(directory); readErr != nil || len(tail.content) >= minSegmentFreeBytes {
		return nil
	}
	return err
}

func allocateSpareSegment(directory string) error {
	sparePath := filepath.Join(datadir.ToWALDir(directory), spareSegmentName)
	if existingPath, exists := findSpareSegment(directory); exists {
		return os.Rename(existingPath, sparePath)
	}
	if path := filepath.Join(datadir.ToWALDir(directory), recycledSegmentName); fileutil.Exist(path) {
		if err := zeroRecycledSegment(path); err != nil {
			return errors.Join(err, os.Remove(path))
		}
		return os.Rename(path, sparePath)
	}
	return allocateFile(sparePath, wal.SegmentSizeBytes)
}

// isDiskFull reports whether etcd may lack the blocks or the inodes for new files in directory.
func isDiskFull(directory string) bool {
	var usage unix.Statfs_t
	lacksInodes := unix.Statfs(directory, &usage) == nil && usage.Files > 0 && usage.Ffree < minFreeInodeCount
	return lacksInodes || isOutOfSpace(checkFreeSpace(directory))
}

// checkFreeSpace fails unless etcd can allocate its two log segments. It allocates a file,
// because the free space that statfs reports ignores quotas and root's reserve.
func checkFreeSpace(directory string) error {
	path := filepath.Join(directory, "probe.tmp")
	if err := allocateFile(path, 2*wal.SegmentSizeBytes); err != nil {
		return err
	}
	return os.Remove(path)
}

// allocateFile leaves no file after an error.
func allocateFile(path string, sizeBytes int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(fileutil.Preallocate(file, sizeBytes, true), file.Close()); err != nil {
		return errors.Join(fmt.Errorf("allocate %s: %w", path, err), os.Remove(path))
	}
	return nil
}

// reserveSpace allocates space after the last page of the sparse database file, and after the last log segment.
func reserveSpace(directory string, databaseBytes int64) error {
	err := allocateAfter(datadir.ToBackendFileName(directory), databaseBytes, databaseReserveBytes, minDatabaseReserveBytes)
	entries, _ := os.ReadDir(datadir.ToWALDir(directory)) // A new group has no log yet.
	for _, entry := range slices.Backward(entries) {
		if err == nil && filepath.Ext(entry.Name()) == ".wal" {
			err = allocateAfter(filepath.Join(datadir.ToWALDir(directory), entry.Name()), wal.SegmentSizeBytes, logReserveBytes, logReserveBytes)
			if isOutOfSpace(err) {
				return nil // See cutBeforeOverflow.
			}
			break
		}
	}
	return err
}

// allocateAfter allocates reserveBytes, or at least minBytes, at offset. It keeps the file's size.
func allocateAfter(path string, offset, reserveBytes, minBytes int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	for _, length := range []int64{reserveBytes, minBytes} {
		err = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, length)
		if !isOutOfSpace(err) {
			return nil // Some file systems cannot allocate in advance.
		}
	}
	// XFS requires free space for the whole range, even if that is already allocated.
	var status unix.Stat_t
	statErr := unix.Fstat(int(file.Fd()), &status)
	if statErr == nil && status.Blocks*unix.S_BLKSIZE >= offset+minBytes {
		return nil
	}
	return fmt.Errorf("allocate space for %s: %w", path, err)
}

func isOutOfSpace(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

func findSpareSegment(directory string) (path string, exists bool) {
	entries, _ := os.ReadDir(datadir.ToWALDir(directory)) // etcd cannot use an unreadable directory either.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) == ".tmp" && info.Size() >= wal.SegmentSizeBytes {
			return filepath.Join(datadir.ToWALDir(directory), entry.Name()), true
		}
	}
	return "", false
}

// maintainReserve returns when ctx ends or the member must stop for lack of space.
func (s *Service) maintainReserve(ctx context.Context, running *server) {
	directory := s.getPath(replicaDirectoryName)
	renewer := reserveRenewer{directory: directory}
	for retry.SleepAligned(ctx, manageInterval) == nil {
		err := renewer.renewReserve(running.etcd.Backend().Size())
		if err == nil {
			err = markLogReserveError(running.log.renewSpare())
		}
		if err = ignoreUnneededLogReserve(directory, err); isOutOfSpace(err) {
			s.config.Logger.Error("stopping the catalog member until its disk has free space", "error", err)
			s.recordFailure(err)
			return
		}
	}
}
