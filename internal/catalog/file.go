package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/varve-storage/varve/internal/atomicfile"
)

// SaveCacheFile atomically and durably replaces a node's local copy of catalog state.
func SaveCacheFile(path string, value any) error {
	encoded, err := encodeValue(filepath.Base(path), nonce{}, value)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, encoded)
}

// LoadCacheFile decodes a file that SaveCacheFile wrote. An absent or corrupt file
// leaves target unchanged, as an empty disk would.
func LoadCacheFile(path string, target any, logger *slog.Logger) error {
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = decodeValue(Entry{Key: filepath.Base(path), Value: encoded}, target)
	}
	switch {
	case errors.Is(err, ErrCorrupt):
		logger.Warn("ignoring corrupt file", "path", path)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("load %s: %w", path, err)
	}
	return nil
}
