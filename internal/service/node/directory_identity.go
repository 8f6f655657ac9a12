package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// adoptionFilePrefix and a node name form the name of the file with which an
	// administrator assigns a directory that has lost its identity to that node.
	adoptionFilePrefix = "adopt-as-"
)

var (
	// identityFileNames have equal content. Release 0.1.0 knows only the first.
	identityFileNames = []string{"identity", "identity.copy"}
	// dataPaths are the directories that a node fills after it has stored the identity.
	dataPaths = []string{"log", poolDirectoryName, membershipDirectoryName, catalogDirectoryName + "/replica"}
)

// listIdentityEntries returns every name that saveIdentity can leave in a directory, also if it is interrupted.
func listIdentityEntries() (names []string) {
	for _, name := range identityFileNames {
		names = append(names, fileio.GetTemporaryPath(name), name)
	}
	return names
}

// directoryIdentity records whose data a directory holds.
type directoryIdentity struct {
	// LayoutVersion is the highest cluster version that the directory was used under.
	LayoutVersion int
	Cluster       string
	// Issuer tells apart clusters of the same name.
	Issuer       string
	Node         id.Node
	IsExtraDisk  bool
	IsClientOnly bool `cbor:",omitempty"`
	// Catalog is empty until the node has joined one. Release 0.1.0 stores neither it nor Directory.
	Catalog   id.Catalog   `cbor:",omitempty"`
	Directory id.Directory `cbor:",omitempty"`
}

// loadIdentities returns the intact copies of the identity of the directory path.
func loadIdentities(fileSystem vfs.FS, path string, logger *slog.Logger) (copies []directoryIdentity, err error) {
	var mediaErr error
	for _, name := range identityFileNames {
		var stored directoryIdentity
		file := catalog.CacheFile{FS: fileSystem, Path: filepath.Join(path, name)}
		if err := file.Load(&stored, logger); fileio.IsMediaError(err) {
			mediaErr = err
		} else if err != nil {
			return nil, err
		}
		if stored != (directoryIdentity{}) {
			copies = append(copies, stored)
		}
	}
	if len(copies) == 0 {
		return nil, mediaErr
	}
	return copies, nil
}

// ownedDirectory is a directory that holds no data of another node.
type ownedDirectory struct {
	fileSystem vfs.FS
	path       string
	identity   directoryIdentity
	// stored has the intact copies of the identity.
	stored []directoryIdentity
	// unlock is idempotent.
	unlock func() error
}

// verifyOwner returns an error unless path is unused or belongs to expected. It writes nothing.
func verifyOwner(fileSystem vfs.FS, path string, expected directoryIdentity, logger *slog.Logger) (*ownedDirectory, error) {
	copies, err := loadIdentities(fileSystem, path, logger)
	if err == nil && len(copies) == 0 {
		err = checkAdoptable(fileSystem, path, expected.Node)
	}
	for _, stored := range copies {
		err = cmp.Or(err, compareIdentities(stored, expected))
		expected.LayoutVersion = max(expected.LayoutVersion, stored.LayoutVersion)
		expected.Catalog, expected.Directory = cmp.Or(expected.Catalog, stored.Catalog), cmp.Or(expected.Directory, stored.Directory)
	}
	expected.Directory = cmp.Or(expected.Directory, id.NewRandom[id.Directory]())
	return &ownedDirectory{fileSystem: fileSystem, path: path, identity: expected, stored: copies}, err
}

// checkAdoptable returns an error if a directory without an identity has data that is not assigned to node.
func checkAdoptable(fileSystem vfs.FS, path string, node id.Node) error {
	adoptionPath := filepath.Join(path, adoptionFilePrefix+string(node))
	if _, err := fileSystem.Stat(adoptionPath); err == nil {
		return nil
	}
	for _, name := range dataPaths {
		entries, err := fileSystem.List(filepath.Join(path, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if slices.ContainsFunc(entries, func(entry string) bool { return entry != "lost+found" }) {
			return fmt.Errorf("it has data in %s/, but its identity files are missing or corrupt; "+
				"if it belongs to node %s of this cluster, create the empty file %s; otherwise use an empty directory", name, node, adoptionPath)
		}
	}
	return nil
}

func compareIdentities(stored, expected directoryIdentity) error {
	switch {
	case stored.LayoutVersion > int(version.MaxCluster):
		return fmt.Errorf("its layout has version %d, but this release reads at most version %d; run the release that wrote it",
			stored.LayoutVersion, version.MaxCluster)
	case stored.Issuer != expected.Issuer:
		return fmt.Errorf("it belongs to another cluster, named %q; use that cluster's join file, or an empty directory", stored.Cluster)
	case stored.Node != expected.Node:
		return fmt.Errorf("it belongs to node %q, not %q; pass --name %s, or use an empty directory", stored.Node, expected.Node, stored.Node)
	case stored.IsClientOnly != expected.IsClientOnly:
		return fmt.Errorf("it was used with --client-only=%t; pass that, or use an empty directory", stored.IsClientOnly)
	case stored.IsExtraDisk != expected.IsExtraDisk:
		return errors.New("--data-dir and --extra-disk are swapped; give each the directory that it had before")
	default:
		return nil
	}
}

// saveIdentity writes all copies of the identity, unless they are stored already.
func (d *ownedDirectory) saveIdentity(catalogID id.Catalog) error {
	d.identity.Catalog = catalogID
	copies := slices.Repeat([]directoryIdentity{d.identity}, len(identityFileNames))
	if slices.Equal(copies, d.stored) {
		return d.syncIdentity()
	}
	for _, name := range identityFileNames {
		file := catalog.CacheFile{FS: d.fileSystem, Path: filepath.Join(d.path, name)}
		if err := file.Save(d.identity); err != nil {
			return err
		}
	}
	d.stored = copies
	_ = d.fileSystem.Remove(filepath.Join(d.path, adoptionFilePrefix+string(d.identity.Node))) // It has no effect beside an identity.
	return nil
}

// syncIdentity keeps the data of a directory that was just copied from outlasting its identity at a power loss.
func (d *ownedDirectory) syncIdentity() error {
	for _, name := range identityFileNames {
		file, err := d.fileSystem.Open(filepath.Join(d.path, name))
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		if err != nil {
			return err
		}
	}
	return fileio.SyncDirectory(d.fileSystem, d.path)
}
