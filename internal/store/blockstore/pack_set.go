package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

// packSet has the packs of an engine, and what the recovery could not read of them.
type packSet struct {
	*lifecycle
	mutex sync.RWMutex
	byID  map[packID]*pack
	// totalBytes is the sum of their sizes.
	totalBytes atomic.Int64

	// truncatedSizes has the size of each pack that recovery found shorter than
	// the index expects, or missing. It is constant after recovery.
	truncatedSizes map[packID]uint32
	// skippedSectors has the first offset of each pack that recovery could not read. Until skippedDataDeadline,
	// such sectors and the excluded disks may have blocks that the index lacks. Both are constant after recovery.
	skippedSectors      map[*pack]uint32
	skippedDataDeadline time.Time
}

func (s *packSet) getPack(identifier packID) *pack {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.byID[identifier]
}

func (s *packSet) addPack(p *pack) {
	if p.disk != nil {
		p.reader = fileio.NewAsyncReader(p.disk.fs, p.getPath(), p.file)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.byID[p.id] = p
	s.totalBytes.Add(int64(p.size.Load()))
}

// listPacks returns the packs in order of creation.
func (s *packSet) listPacks() []*pack {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(s.byID), func(a, b *pack) int { return cmp.Compare(a.id, b.id) })
}

// isPresent reports whether entry exists and lies inside its pack.
func (s *packSet) isPresent(entry *indexEntry) bool {
	size, isTruncated := s.truncatedSizes[entry.location.pack]
	return entry.exists() && (!isTruncated || entry.getRecordEnd() <= size)
}

// checkAbsence fails while a block that the index lacks may be on a disk or in a sector that the recovery could not read.
func (s *packSet) checkAbsence() error {
	if !s.skippedDataDeadline.IsZero() && time.Now().Before(s.skippedDataDeadline) {
		return fmt.Errorf("%w: the block may be in an unreadable part of a disk", ErrUnavailable)
	}
	return nil
}

// removePackGradually frees the space only after the removal is durable and the readers' files are closed.
func (s *packSet) removePackGradually(task *backgroundTask, p *pack) error {
	if p.disk != nil && !s.config.Scheduler.IsIdle() {
		if file, err := p.disk.fs.OpenReadWrite(p.getPath(), vfs.WriteCategoryUnspecified); err == nil {
			if err = s.removePackFile(p); err == nil {
				err = fileio.ShrinkRemovedFile(file, task.yield)
			}
			return errors.Join(err, file.Close())
		}
	}
	return s.removePackFile(p)
}

// removePackFile keeps the pack in checkpoints until its removal is durable, because recovery replays an unknown pack.
// If the file remains, so does the pack, and the next compaction repeats its removal.
func (s *packSet) removePackFile(p *pack) (err error) {
	p.isObsolete.Store(true)
	if p.disk != nil {
		if err := p.disk.fs.Remove(p.getPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		err = fileio.SyncDirectory(p.disk.fs, p.disk.directory)
	}
	s.mutex.Lock()
	delete(s.byID, p.id)
	s.mutex.Unlock()
	s.totalBytes.Add(-int64(p.size.Load()))
	return errors.Join(err, p.closeFile())
}
