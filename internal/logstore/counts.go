package logstore

import (
	"errors"
	"hash/crc32"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/defect"
	"github.com/varve-storage/varve/internal/fileio"
	"github.com/varve-storage/varve/internal/notify"
)

// The counts file has the number of synced entries in each log file. Without it, a destroyed last group looks like a torn write.
// A count is written only after its entries are synced, and never falls for one salt, so every valid record is a lower bound:
// also an outdated one, as after a power loss or a run of an older release. No commit waits for the file.
const (
	countsFileName  = "counts"
	countRecordSize = 16
	// countsWriteInterval is the least time between two writes. A sync follows a write within fileCheckInterval.
	countsWriteInterval = 20 * time.Millisecond
	// maxCountsOffset bounds the records of earlier processes that a suspension retains.
	maxCountsOffset = 4 << 20
)

type entryCounts map[salt]uint32

// readCounts returns the valid records that precede any error.
func (s *Store) readCounts() (entryCounts, error) {
	file, err := s.config.FS.Open(s.getCountsPath())
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	counts := entryCounts{}
	for ; len(content) >= countRecordSize; content = content[countRecordSize:] {
		if byteOrder.Uint32(content[12:]) == crc32.Checksum(content[:12], checksumTable) {
			fileSalt := salt(byteOrder.Uint64(content))
			counts[fileSalt] = max(counts[fileSalt], byteOrder.Uint32(content[8:]))
		}
	}
	return counts, errors.Join(err, file.Close())
}

func (s *Store) getCountsPath() string {
	return s.config.FS.PathJoin(s.config.Directory, countsFileName)
}

// selectCountsOffset keeps the existing records while a suspension waits for the files that they describe.
func (s *Store) selectCountsOffset() int64 {
	if len(s.suspended.UnreadableNames) == 0 {
		return 0
	}
	info, err := s.config.FS.Stat(s.getCountsPath())
	if err != nil {
		return 0
	}
	return min(int64(alignUp(int(info.Size()))), maxCountsOffset)
}

func (s *Store) runCountRecorder() {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for isNameSynced := false; ; {
		select {
		case <-s.wakeCountRecorder:
		case <-s.closing:
			return
		}
		if err := s.recordCounts(); err != nil {
			failureLog.Do(func() { s.config.Logger.Warn("cannot record the entry counts of the log files", "error", err) })
			s.waitForFileCheck()
			notify.Send(s.wakeCountRecorder)
		} else if !isNameSynced {
			isNameSynced = fileio.SyncDirectory(s.config.FS, s.config.Directory) == nil
		}
	}
}

// recordCounts writes the counts, and again after the commits within fileCheckInterval or until Close. It then syncs them.
func (s *Store) recordCounts() error {
	if defect.IsEnabled(defect.SkipLogSync) || defect.IsEnabled(defect.SkipAsyncLogSync) {
		return nil // These defects test that `varve verify` finds a loss that the cluster does not report.
	}
	file, err := s.config.FS.OpenReadWrite(s.getCountsPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	syncDue := time.After(fileCheckInterval)
	for hasChanged := true; hasChanged; hasChanged = err == nil && s.waitForCountChange(syncDue) {
		_, err = file.WriteAt(s.encodeCounts(), s.countsOffset)
	}
	return errors.Join(err, file.SyncData(), file.Close())
}

func (s *Store) waitForCountChange(timeout <-chan time.Time) (hasChanged bool) {
	select {
	case <-time.After(countsWriteInterval):
	case <-s.closing:
		return false
	}
	select {
	case <-s.wakeCountRecorder:
		return true
	case <-timeout:
	case <-s.closing:
	}
	return false
}

// encodeCounts returns whole pages, whose write needs no read.
func (s *Store) encodeCounts() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	content := make([]byte, alignUp(len(s.files)*countRecordSize))
	for index, file := range s.files {
		record := content[index*countRecordSize:]
		byteOrder.PutUint64(record, uint64(file.synced.salt))
		byteOrder.PutUint32(record[8:], file.synced.count)
		byteOrder.PutUint32(record[12:], crc32.Checksum(record[:12], checksumTable))
	}
	return content
}
