package node

import (
	"errors"
	"fmt"
	"path/filepath"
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
