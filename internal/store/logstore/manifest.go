package logstore

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// The manifest names the log files, so that a start notices a deleted one. A file enters it before
// its first use, and leaves it before its deletion.
const manifestFileName = "files"

// listMissingFiles returns the files of the manifest that names lacks. It ignores a manifest
// that the last process in history did not write, because older releases leave it outdated.
// With isHistoryUnreadable that process is unknown, so any manifest counts.
func (s *Store) listMissingFiles(history bootHistory, isHistoryUnreadable bool, names []string) ([]string, error) {
	path := s.config.FS.PathJoin(s.config.Directory, manifestFileName)
	var content []byte
	err := s.retryMediaErrors(path, func() (err error) {
		content, err = s.readEnvelope(manifestMagic, path)
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrCorrupt) && !fileio.IsMediaError(err) {
		return nil, err
	}
	if len(content) < 8 || !isHistoryUnreadable && history.getIntegrity(id.Boot(byteOrder.Uint64(content))) != IntegrityComplete {
		return nil, nil
	}
	return slices.DeleteFunc(strings.Fields(string(content[8:])), func(name string) bool {
		_, exists := slices.BinarySearch(names, name)
		return exists
	}), nil
}

// writeManifest stores the names of s.files. If that fails, as on a full disk, it removes the outdated manifest.
func (s *Store) writeManifest() error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	fileSystem := s.config.FS
	content := byteOrder.AppendUint64(nil, uint64(s.config.Boot))
	for _, file := range s.listAllFiles() {
		content = append(content, fileSystem.PathBase(file.path)+"\n"...)
	}
	if fileio.ReplaceFile(fileSystem, fileSystem.PathJoin(s.config.Directory, manifestFileName), encodeEnvelope(manifestMagic, content)) == nil {
		return nil
	}
	return s.removeDurably(manifestFileName)
}

func (s *Store) listAllFiles() []*logFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.files), func(file *logFile) bool { return file.isDeleted })
}
