package voter

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

// getMarkerPath returns the path of the start marker, an empty file that says that the cluster has a catalog. It tells
// a boot without the data disks from the first start. Its name is unique to one run of `varve cluster init`.
func (s *Service) getMarkerPath() string {
	digest := sha256.Sum256([]byte(strings.Join(strings.Fields(s.config.Credential.Authority), "")))
	return filepath.Join(s.config.MarkerDirectory, fmt.Sprintf("started-%x", digest[:8]))
}

// findStartMarker returns the path of the start marker, or the empty string if that is known to be absent.
func (s *Service) findStartMarker() string {
	if _, err := os.Stat(s.getMarkerPath()); s.config.MarkerDirectory == "" || errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	return s.getMarkerPath()
}

// saveStartMarker creates the start marker if the node knows of a catalog.
func (s *Service) saveStartMarker() {
	directory := s.config.MarkerDirectory
	if directory == "" || s.GetCatalogID() == "" || s.findStartMarker() != "" {
		return
	}
	err := errors.Join(fileio.CreateDirectory(vfs.Default, directory), os.WriteFile(s.getMarkerPath(), nil, 0o600), fileio.SyncDirectory(vfs.Default, directory))
	if err != nil {
		s.config.Logger.Warn("cannot save the start marker, so this node would take a boot without its data disk for a first start; "+
			"set --marker-dir to a writable directory on another disk", "error", err)
	}
}
