package node

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/migration/registry"
)

const catalogDirectoryName = "catalog"

// UseCatalogDirectory calls use with the catalog directory of a stopped node, and keeps
// that node from starting meanwhile.
func UseCatalogDirectory(dataDirectory string, use func(catalogDirectory string) error) error {
	lock, err := lockDirectory(dataDirectory)
	if err != nil {
		return fmt.Errorf("data directory %s: %w", dataDirectory, err)
	}
	return errors.Join(use(filepath.Join(dataDirectory, catalogDirectoryName)), lock.Close())
}

// AddKnownPeers makes a stopped node report the moves that replica has since backup, and their destinations.
// The caller holds the lock of dataDirectory.
func AddKnownPeers(dataDirectory string, backup, replica catalog.Backup) error {
	peers, listErr := registry.ListLaterDestinations(backup, replica)
	known, openErr := registry.OpenKnownPeers(catalog.CacheFile{FS: vfs.Default, Path: filepath.Join(dataDirectory, knownPeersPath)}, slog.Default())
	if err := errors.Join(listErr, openErr); err != nil {
		return err
	}
	return errors.Join(known.AddPeers(peers), known.AddMovesOfReplica(backup, replica))
}
