package logstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	historyFileName  = "boots"
	maxHistoryLength = 1 << 16
	// spareHistoryFileName holds the space for the next history. Its content is never read.
	spareHistoryFileName = historyFileName + ".spare"
)

// bootHistory lists the processes that have used the directory since it was created
// or last found corrupt, ending with this one. It lets a member report a known loss.
// It cannot prove completeness, because an older copy of the disk has the same list.
type bootHistory []id.Boot

func (h bootHistory) getIntegrity(memberBoot id.Boot) Integrity {
	switch index := slices.Index(h, memberBoot); {
	case index < 0:
		return IntegrityLost
	case index < len(h)-1:
		return IntegrityUnknown
	}
	return IntegrityComplete
}

// readHistory returns an empty history if the file is missing, corrupt or unreadable.
func (s *Store) readHistory(name string) (history bootHistory, hasMediaError bool, err error) {
	content, hasMediaError, err := s.readHistoryContent(name)
	return decodeHistory(content), hasMediaError, err
}

func (s *Store) readHistoryContent(name string) (content []byte, hasMediaError bool, err error) {
	path := s.config.FS.PathJoin(s.config.Directory, name)
	err = s.retryMediaErrors(path, func() (err error) {
		content, err = s.readEnvelope(historyMagic, path)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	}
	if errors.Is(err, ErrCorrupt) || fileio.IsMediaError(err) {
		s.config.Logger.Error("log boot history is corrupt; earlier segments count as lost on this node", "file", path, "error", err)
		return nil, fileio.IsMediaError(err), nil
	}
	if err != nil {
		return nil, false, fmt.Errorf("%s: %w", path, err)
	}
	return content, false, nil
}

// hasCountsFlag reports whether the last process of a history kept a complete counts file.
// The flag is one byte after the boots, which older releases ignore and do not write.
func hasCountsFlag(content []byte) bool { return len(content)%8 != 0 }

func decodeHistory(content []byte) (history bootHistory) {
	for ; len(content) >= 8; content = content[8:] {
		history = append(history, id.Boot(byteOrder.Uint64(content)))
	}
	return history
}

func (s *Store) readEnvelope(magic, path string) ([]byte, error) {
	file, err := s.config.FS.Open(path)
	if err != nil {
		return nil, err
	}
	fileio.EvictRange(file, 0, 0) // A scrub must read the disk.
	encoded, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return decodeEnvelope(magic, encoded)
}

// recordBoot stores the counts, and previous followed by this boot. On a full disk without a spare file, it deletes files without entries to make room.
func (s *Store) recordBoot(previous bootHistory, counts storedCounts) error {
	s.history = slices.Concat(previous, bootHistory{s.config.Boot})
	// A corrupt file may have no entries, and the old history must not outlast that evidence.
	if len(previous) == 0 {
		if err := s.removeDurably(historyFileName); err != nil {
			return err
		}
	}
	// The new counts erase the evidence of a loss, and must precede the flag that requires them.
	if err := s.openCounts(counts); err != nil {
		return err
	}
	for {
		err := s.writeHistory(s.history)
		if !errors.Is(err, unix.ENOSPC) {
			return err
		}
		empty, _ := s.takeEmptyFile()
		if empty == nil {
			return err
		}
		_ = s.deleteFile(empty) // deleteFile logs a failure.
	}
}

// eraseHistory makes the next start report a loss. The corrupt file may be recycled before that start.
func (s *Store) eraseHistory() error {
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	s.isHistoryErased = true
	return s.removeDurably(historyFileName)
}

// restoreHistory reverts eraseHistory once all discarded batches are published.
func (s *Store) restoreHistory() {
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	if s.isHistoryErased && !s.HasDamagedSegment() {
		s.isHistoryErased = s.writeHistory(s.history) != nil // The next call repeats a failed write.
	}
}

// HasDamagedSegment reports whether the store has lost its copy of a record that may be unpublished.
func (s *Store) HasDamagedSegment() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, stored := range s.segments {
		if stored.isDamaged {
			return true
		}
	}
	return false
}

func (s *Store) removeDurably(name string) error {
	fileSystem := s.config.FS
	if err := fileSystem.Remove(fileSystem.PathJoin(s.config.Directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fileio.SyncDirectory(fileSystem, s.config.Directory)
}

func (s *Store) writeHistory(history bootHistory) error {
	var content []byte
	for _, boot := range history[max(0, len(history)-maxHistoryLength):] {
		content = byteOrder.AppendUint64(content, uint64(boot))
	}
	if s.counts.isRequired.Load() {
		content = append(content, 1) // See hasCountsFlag.
	}
	fileSystem, encoded := s.config.FS, encodeEnvelope(historyMagic, content)
	path, sparePath := fileSystem.PathJoin(s.config.Directory, historyFileName), fileSystem.PathJoin(s.config.Directory, spareHistoryFileName)
	err := fileio.ReplaceFile(fileSystem, path, slices.Clone(encoded))
	spare, spareErr := fileSystem.Stat(sparePath)
	if errors.Is(err, unix.ENOSPC) && spareErr == nil && s.replaceWithSpare(path, sparePath, encoded) == nil {
		return nil
	}
	if err == nil && (spareErr != nil || (spare.Size()-1)/pageSize < int64(len(encoded)-1)/pageSize) {
		_ = fileio.ReplaceFile(fileSystem, sparePath, encoded) // The next start repeats a failed write.
	}
	return err
}

// replaceWithSpare is fileio.ReplaceFile without an allocation. It frees no block either, because
// another program would take it: the previous file at path becomes the spare.
func (s *Store) replaceWithSpare(path, sparePath string, content []byte) error {
	fileSystem, previousPath := s.config.FS, path+".previous"+temporarySuffix
	file, err := fileSystem.OpenReadWrite(sparePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	if info, statErr := file.Stat(); statErr != nil || info.Size() != int64(len(content)) {
		err = errors.Join(err, unix.Ftruncate(int(file.Fd()), int64(len(content))))
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	linkErr := fileSystem.Link(path, previousPath)
	if err := errors.Join(fileSystem.Rename(sparePath, path), fileio.SyncDirectory(fileSystem, s.config.Directory)); err != nil {
		return err
	}
	if linkErr == nil {
		_ = fileSystem.Rename(previousPath, sparePath) // After a failure, a start with free space creates another spare.
	}
	return nil
}
