package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	mediaErrorTimeout       = 5 * time.Second
	mediaErrorRetryInterval = 500 * time.Millisecond
)

// CacheFile is a node's local copy of catalog state. One goroutine at a time may save it.
type CacheFile struct {
	FS   vfs.FS
	Path string
}

// SaveCacheFile is CacheFile.Save on the operating system's files.
func SaveCacheFile(path string, value any) error { return CacheFile{vfs.Default, path}.Save(value) }

// LoadCacheFile is CacheFile.Load on the operating system's files.
func LoadCacheFile(path string, target any, logger *slog.Logger) error {
	return CacheFile{vfs.Default, path}.Load(target, logger)
}

// Save atomically and durably replaces the file.
func (f CacheFile) Save(value any) error {
	encoded, err := encodeValue(filepath.Base(f.Path), nonce{}, value)
	if err != nil {
		return err
	}
	return fileio.ReplaceFile(f.FS, f.Path, encoded)
}

// Load decodes a file that Save wrote. An absent or corrupt file
// leaves target unchanged, as an empty disk would.
func (f CacheFile) Load(target any, logger *slog.Logger) error {
	encoded, err := fileio.ReadFile(f.FS, f.Path)
	if err == nil {
		err = decodeValue(Entry{Key: filepath.Base(f.Path), Value: encoded}, target)
	}
	switch {
	case errors.Is(err, ErrCorrupt):
		logger.Warn("ignoring corrupt file", "path", f.Path)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("load %s: %w", f.Path, err)
	}
	return nil
}

// LoadIfReadable is Load for a file whose content the node can do without. It also ignores
// one that gives media errors for mediaErrorTimeout, so that a bad sector does not prevent a start.
func (f CacheFile) LoadIfReadable(target any, logger *slog.Logger) error {
	for deadline := time.Now().Add(mediaErrorTimeout); ; time.Sleep(mediaErrorRetryInterval) {
		err := f.Load(target, logger)
		if !fileio.IsMediaError(err) {
			return err
		}
		if time.Now().After(deadline) {
			logger.Warn("ignoring unreadable file", "error", err)
			return nil
		}
	}
}
