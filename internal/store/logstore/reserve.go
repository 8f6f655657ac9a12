package logstore

import (
	"fmt"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

// Reserve files hold the space that a start with read errors needs on a full disk: for
// a suspension, its next version and new counts. Their content is never read.
const (
	reserveFileCount = 3
	// minReserveSize has room for the counts of about 1,000 log files.
	minReserveSize = 32 << 10
	// maxEncodedBootSize is the size of a boot ID in JSON, with its separator.
	maxEncodedBootSize = 21
)

func (s *Store) getReservePath(index int) string {
	return s.config.FS.PathJoin(s.config.Directory, fmt.Sprintf("reserve.%d", index))
}

// createReserveFiles leaves a failed write to the next start.
func (s *Store) createReserveFiles() {
	size := alignDown(minReserveSize + maxEncodedBootSize*len(s.history) + countSlotSize*len(s.files))
	for index := range reserveFileCount {
		if info, err := s.config.FS.Stat(s.getReservePath(index)); err != nil || info.Size() < int64(size) {
			if fileio.ReplaceFile(s.config.FS, s.getReservePath(index), make([]byte, size)) != nil {
				_ = s.config.FS.Remove(s.getReservePath(index) + temporarySuffix) // It may not exist.
				return
			}
		}
	}
}

// findReserveFile returns a reserve file of at least minSize bytes, or a size of 0.
func (s *Store) findReserveFile(minSize int) (path string, size int) {
	for index := range reserveFileCount {
		if info, err := s.config.FS.Stat(s.getReservePath(index)); err == nil && info.Size() >= int64(minSize) && info.Size()%pageSize == 0 {
			return s.getReservePath(index), int(info.Size())
		}
	}
	return "", 0
}
