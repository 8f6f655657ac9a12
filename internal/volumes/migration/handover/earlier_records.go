package handover

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// At cluster version 2, a node may have saved each move after its cut-over, in one file. Those files remain until they expire, for a rollback.
const (
	earlierDirectoryName = "moves"
	earlierFileExtension = ".move"
)

func (s *Store) convertEarlierRecords() error {
	directory := filepath.Join(s.config.Directory, earlierDirectoryName)
	names, err := s.config.FS.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if filepath.Ext(name) != earlierFileExtension {
			continue
		}
		var earlier struct {
			Move     registry.Move
			Manifest *registry.Manifest
		}
		err = errors.Join(err, catalog.CacheFile{FS: s.config.FS, Path: filepath.Join(directory, name)}.Load(&earlier, s.config.Logger))
		if earlier.Move.ID == 0 {
			continue
		}
		for _, converted := range append(splitIntent(earlier.Move, earlier.Manifest), newOutcomePart(earlier.Move, NewRecord(earlier.Move).Stage)) {
			err = errors.Join(err, s.files.savePart(context.Background(), converted))
		}
	}
	return err
}

func (s *Store) deleteEarlierRecord(moveID id.Move) error {
	return s.config.FS.RemoveAll(filepath.Join(s.config.Directory, earlierDirectoryName, moveID.String()+earlierFileExtension))
}
