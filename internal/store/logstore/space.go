package logstore

import "github.com/varve-storage/varve/internal/base/notify"

// SetTargetSize makes the store delete its spare files beyond targetBytes at once. It returns the size of the
// unpublished batches that fit in that, with an allowance for padding, spare files and partly published ones.
func (s *Store) SetTargetSize(targetBytes int64) (liveBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.table.targetBytes = targetBytes
	if s.table.isShortOfSpaceLocked() {
		notify.Send(s.wakeAllocator)
		notify.Send(s.wakeRelocator)
	}
	return min(max(MinFileSize, targetBytes-minSpareFiles*MinFileSize), s.config.MaxLiveBytes) / 4 * 3
}

func (t *fileTable) isShortOfSpaceLocked() bool {
	return t.allocationErr != nil || t.fileBytes > t.targetBytes
}

// NeedsDestage reports whether writers should destage early to avoid ErrFull.
func (s *Store) NeedsDestage() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.index.liveBytes > s.config.MaxLiveBytes/2 || s.table.allocationErr != nil && s.table.countSpareFilesLocked().getTotal() < minSpareFiles
}
