package node

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/voter"
)

const (
	catalogDirectoryName = "catalog"
	auditDirectoryName   = "audit"
)

// UseCatalogDirectory calls use with the catalog directory of a stopped node, and keeps
// that node from starting meanwhile.
func UseCatalogDirectory(dataDirectory string, use func(catalogDirectory string) error) error {
	lock, err := lockDirectory(dataDirectory)
	if err != nil {
		return fmt.Errorf("data directory %s: %w", dataDirectory, err)
	}
	return errors.Join(use(filepath.Join(dataDirectory, catalogDirectoryName)), lock.Close())
}

// CheckBackupCatalog returns an error if the stopped node at dataDirectory holds data of another catalog than that of backup.
func CheckBackupCatalog(dataDirectory string, backup catalog.Backup) error {
	backupID, backupErr := voter.FindBackupCatalogID(backup)
	copies, err := loadIdentities(vfs.Default, dataDirectory, slog.Default())
	for _, stored := range copies {
		if stored.Catalog != "" && backupID != "" && stored.Catalog != backupID {
			return fmt.Errorf("the backup is of catalog %s, but %s holds data of catalog %s; use a backup of this cluster, or an empty directory", backupID, dataDirectory, stored.Catalog)
		}
	}
	return errors.Join(backupErr, err)
}
