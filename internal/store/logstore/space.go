package logstore

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/notify"
)

// SetTargetSize makes the store delete its spare files beyond targetBytes at once. It returns the size of the
// unpublished batches that fit in that, with an allowance for padding, spare files and partly published ones.
func (s *Store) SetTargetSize(targetBytes int64) (liveBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.targetBytes = targetBytes
	if s.isShortOfSpaceLocked() {
		notify.Send(s.wakeAllocator)
		notify.Send(s.wakeRelocator)
	}
	return min(max(MinFileSize, targetBytes-minSpareFiles*MinFileSize), s.config.MaxLiveBytes) / 4 * 3
}

func (s *Store) getTargetSize() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.targetBytes
}

func (s *Store) isShortOfSpaceLocked() bool {
	return s.allocationErr != nil || s.fileBytes > s.targetBytes
}

// isOnLastFileLocked reports whether further appends could take the room that opens, recoveries and relocations need.
func (s *Store) isOnLastFileLocked() bool {
	if !errors.Is(s.allocationErr, unix.ENOSPC) {
		return false
	}
	var spareBytes int64
	for _, file := range s.spareFiles {
		spareBytes += file.size
	}
	return spareBytes <= int64(max(0, len(s.queue)-1))*MinFileSize
}

// NeedsDestage reports whether writers should destage early to avoid ErrFull.
func (s *Store) NeedsDestage() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.liveBytes > s.config.MaxLiveBytes/2 || s.allocationErr != nil && len(s.spareFiles) < minSpareFiles
}
