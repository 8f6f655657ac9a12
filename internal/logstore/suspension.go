package logstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/varve-storage/varve/internal/fileio"
	"github.com/varve-storage/varve/internal/id"
)

const (
	suspensionFileName = historyFileName + ".suspended"
	// unreadHistoryFileName lacks unreadableSuffix, because it holds no data that an erasure must reach.
	unreadHistoryFileName = historyFileName + unreadSuffix
)

// suspension holds the boots that left the history only because of I/O errors, which may be transient.
// Field names are part of the stored format.
type suspension struct {
	Boots bootHistory
	// Successor is the first boot of the history that follows Boots. A later loss replaces that history, which invalidates the suspension.
	Successor id.Boot
	// UnreadableNames are the files that must be read before Boots count again.
	UnreadableNames []string
	// ExpectedCounts are the stored counts that may belong to unreadable log files.
	ExpectedCounts entryCounts `json:",omitempty"`
	// FoundCounts are the entries of the log files that were loaded while a counts file was unreadable.
	FoundCounts entryCounts `json:",omitempty"`
}

// readSuspension returns the zero value unless the stored suspension precedes history, and names has all its files.
func (s *Store) readSuspension(history bootHistory, names []string) (suspension, error) {
	isMissing := func(name string) bool { return !slices.Contains(names, name) }
	if len(history) == 0 || isMissing(suspensionFileName) {
		return suspension{}, nil
	}
	path := s.config.FS.PathJoin(s.config.Directory, suspensionFileName)
	var content []byte
	err := s.retryMediaErrors(path, func() (err error) {
		content, err = s.readEnvelope(suspensionMagic, path)
		return err
	})
	if err != nil && !errors.Is(err, ErrCorrupt) && !isMediaError(err) {
		return suspension{}, err
	}
	var stored suspension
	isValid := json.Unmarshal(content, &stored) == nil && stored.Successor == history[0] && !slices.ContainsFunc(stored.UnreadableNames, isMissing)
	if !isValid {
		return suspension{}, nil
	}
	if slices.Contains(stored.UnreadableNames, unreadHistoryFileName) {
		earlier, _, err := s.readHistory(unreadHistoryFileName)
		if err != nil {
			return suspension{}, err
		}
		if len(earlier) > 0 {
			stored.Boots = slices.Concat(earlier, stored.Boots)
			stored.markReadable(unreadHistoryFileName)
		}
	}
	return stored, nil
}

// hasBadSector reports whether the header of the unreadable log file at path is readable. Such a file permits
// no suspension: a repaired sector reads as zeros, which at the end of the entries look like unwritten space.
func (s *Store) hasBadSector(path string) bool {
	return !isMediaError(s.probePage(path, 0))
}

func (p *suspension) markReadable(name string) {
	p.UnreadableNames = slices.DeleteFunc(p.UnreadableNames, func(other string) bool { return other == name })
}

// updateSuspension adds the files that became unreadable at this start to suspended, stores it, and returns the history that counts.
// If it cannot be stored, as on a full disk, its boots remain lost.
func (s *Store) updateSuspension(suspended suspension, history bootHistory, unreadableNames []string) (bootHistory, error) {
	fileSystem := s.config.FS
	getPath := func(name string) string { return fileSystem.PathJoin(s.config.Directory, name) }
	if len(unreadableNames) > 0 {
		suspended.Boots, suspended.Successor = slices.Concat(suspended.Boots, history), s.config.Boot
		suspended.UnreadableNames = slices.Concat(suspended.UnreadableNames, unreadableNames)
		history = nil
	}
	if len(suspended.UnreadableNames) == 0 {
		history = slices.Concat(suspended.Boots, history)
	} else {
		var err error
		if slices.Contains(unreadableNames, unreadHistoryFileName) {
			err = fileSystem.Rename(getPath(historyFileName), getPath(unreadHistoryFileName))
		}
		if name := s.getUnreadName(countsFileName); err == nil && slices.Contains(unreadableNames, name) {
			err = fileSystem.Rename(s.getCountsPath(), getPath(name))
		}
		if err == nil {
			s.retainCounts(&suspended)
			err = s.writeSuspension(suspended)
		}
		if err == nil {
			s.suspended = suspended
			s.config.Logger.Warn("earlier segments count again once these files are readable", "files", suspended.UnreadableNames)
			return history, nil
		}
		s.config.Logger.Error("cannot store the suspended log boot history", "error", err)
	}
	names, err := fileSystem.List(s.config.Directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if name != suspensionFileName && !strings.HasSuffix(name, unreadSuffix) {
			continue
		}
		if err := fileSystem.Remove(getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) { // recordBoot syncs the directory.
			return nil, err
		}
	}
	return history, nil
}

func (s *Store) writeSuspension(suspended suspension) error {
	content, err := json.Marshal(suspended)
	if err != nil {
		return err
	}
	return fileio.ReplaceFile(s.config.FS, s.config.FS.PathJoin(s.config.Directory, suspensionFileName), encodeEnvelope(suspensionMagic, content))
}

// reloadHistory reads the history that was unreadable at a start, if the suspension lists it.
func (s *Store) reloadHistory() error {
	if !slices.Contains(s.suspended.UnreadableNames, unreadHistoryFileName) {
		return nil
	}
	content, err := s.readEnvelope(historyMagic, s.config.FS.PathJoin(s.config.Directory, unreadHistoryFileName))
	if errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		s.suspended = suspension{}
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", unreadHistoryFileName, err)
	}
	return s.releaseSuspendedName(unreadHistoryFileName, decodeHistory(content))
}

// releaseSuspendedName removes name from the suspension of a running store, and prepends earlierBoots
// to its boots. After the last name, those return to the history. The caller must repeat a failed call.
func (s *Store) releaseSuspendedName(name string, earlierBoots bootHistory) error {
	if !slices.Contains(s.suspended.UnreadableNames, name) {
		return nil
	}
	next := s.suspended
	next.Boots, next.UnreadableNames = slices.Concat(earlierBoots, next.Boots), slices.Clone(next.UnreadableNames)
	next.markReadable(name)
	store := s.writeSuspension
	if len(next.UnreadableNames) == 0 {
		store = s.endSuspension
	}
	if err := store(next); err != nil {
		return err
	}
	s.suspended = next
	return nil
}

func (s *Store) endSuspension(ended suspension) error {
	s.historyMutex.Lock()
	defer s.historyMutex.Unlock()
	// The absence of the history file may be the only record of another loss.
	if s.checkAllLinks(); s.isHistoryErased || s.HasDamagedFile() {
		return errors.New("the boot history stays suspended while another log file is damaged")
	}
	history := slices.Concat(ended.Boots, s.history)
	if err := s.writeHistory(history); err != nil {
		return err
	}
	s.mutex.Lock()
	s.history = history
	s.mutex.Unlock()
	_ = errors.Join(s.removeDurably(suspensionFileName), s.removeDurably(unreadHistoryFileName)) // The next start ignores and removes them.
	return nil
}
