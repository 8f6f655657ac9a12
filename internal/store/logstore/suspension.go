package logstore

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const suspensionFileName = historyFileName + ".suspended"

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
	// FoundCounts are the entries of the log files that were loaded while a counts file or a suspension was unreadable.
	FoundCounts entryCounts `json:",omitempty"`
	// LoadedNames are the formerly unreadable log files that an unread suspension may list.
	LoadedNames []string `json:",omitempty"`
	// LacksCounts is true if the start that could not read the history found no complete counts. That is a loss if the history requires them.
	LacksCounts bool `json:",omitempty"`
}

// readSuspension returns the zero value unless the stored suspension precedes history, and names has all its files.
// If I/O errors leave that unknown, the result lists the name under which updateSuspension keeps the stored one.
func (s *Store) readSuspension(history bootHistory, isHistoryUnreadable bool, names []string) (suspension, error) {
	unread := suspension{UnreadableNames: []string{s.getUnreadName(suspensionFileName)}}
	switch {
	case !slices.Contains(names, suspensionFileName):
		return suspension{}, nil
	case isHistoryUnreadable:
		return unread, nil
	case len(history) == 0:
		return suspension{}, nil
	}
	path := s.config.FS.PathJoin(s.config.Directory, suspensionFileName)
	var content []byte
	err := s.retryMediaErrors(path, func() (err error) {
		content, err = s.readEnvelope(suspensionMagic, path)
		return err
	})
	if fileio.IsMediaError(err) {
		unread.Successor = history[0]
		return unread, nil
	} else if err != nil && !errors.Is(err, ErrCorrupt) {
		return suspension{}, err
	}
	var stored suspension
	if isValid := json.Unmarshal(content, &stored) == nil && stored.Successor == history[0] && stored.hasAllFiles(names); !isValid {
		return suspension{}, nil
	}
	err = s.retryMediaErrors(s.config.Directory, func() (err error) {
		for err == nil && stored.findPredecessorName() != "" {
			stored, err = s.mergePredecessor(stored)
		}
		return err
	})
	if fileio.IsMediaError(err) {
		return stored, nil
	}
	return stored, err
}

func (p *suspension) hasAllFiles(names []string) bool {
	return !slices.ContainsFunc(p.UnreadableNames, func(name string) bool { return !slices.Contains(names, name) })
}

// hasBadSector reports whether the header of the unreadable log file at path is readable. Such a file permits
// no suspension: a repaired sector reads as zeros, which at the end of the entries look like unwritten space.
func (s *Store) hasBadSector(path string) bool {
	return !fileio.IsMediaError(s.probePage(path, 0))
}

// mayDependOn reports whether p or an unread predecessor may list name.
func (p *suspension) mayDependOn(name string) bool {
	return slices.Contains(p.UnreadableNames, name) || p.hasUnreadSuspension()
}

func (p *suspension) markReadable(name string) {
	if strings.HasSuffix(name, unreadableSuffix) && p.hasUnreadSuspension() && !slices.Contains(p.UnreadableNames, name) {
		p.LoadedNames = append(slices.Clip(p.LoadedNames), name)
	}
	p.UnreadableNames = slices.DeleteFunc(slices.Clone(p.UnreadableNames), func(other string) bool { return other == name })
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
		for _, name := range []string{historyFileName, suspensionFileName, countsFileName} {
			if unreadName := s.getUnreadName(name); err == nil && slices.Contains(suspended.UnreadableNames, unreadName) {
				err = fileSystem.Rename(getPath(name), getPath(unreadName))
			}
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
	return history, s.removeSuspensionFiles() // recordBoot syncs the directory.
}

func (s *Store) removeSuspensionFiles() error {
	fileSystem := s.config.FS
	names, err := fileSystem.List(s.config.Directory)
	for _, name := range names {
		if name != suspensionFileName && !strings.HasSuffix(name, unreadSuffix) {
			continue
		}
		if err := fileSystem.Remove(fileSystem.PathJoin(s.config.Directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return err
}

// writeSuspension pads the file with spaces, so that it can replace a reserve file and later become one.
func (s *Store) writeSuspension(suspended suspension) error {
	content, err := json.Marshal(suspended)
	if err != nil {
		return err
	}
	path, minSize := s.config.FS.PathJoin(s.config.Directory, suspensionFileName), len(content)+envelopeSize
	encodePadded := func(size int) []byte {
		return encodeEnvelope(suspensionMagic, slices.Concat(content, bytes.Repeat([]byte{' '}, size-minSize)))
	}
	err = fileio.ReplaceFile(s.config.FS, path, encodePadded(max(minReserveSize, alignUp(minSize))))
	if errors.Is(err, unix.ENOSPC) {
		if reservePath, size := s.findReserveFile(minSize); size > 0 {
			return s.replaceWithSpare(path, reservePath, encodePadded(size))
		}
	}
	return err
}

// releaseSuspendedName removes name from the suspension of a running store. The caller must repeat a failed call.
func (s *Store) releaseSuspendedName(name string, found entryCounts) error {
	if !s.suspended.mayDependOn(name) {
		return nil
	}
	next := s.suspended
	next.addFoundCounts(found)
	next.markReadable(name)
	return s.replaceSuspension(next)
}

// replaceSuspension stores next. If it lists no file, its boots return to the history instead.
func (s *Store) replaceSuspension(next suspension) error {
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
	_ = errors.Join(s.removeSuspensionFiles(), fileio.SyncDirectory(s.config.FS, s.config.Directory)) // The next start ignores and removes them.
	return nil
}
