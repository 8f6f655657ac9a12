package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/fileio"
	"github.com/varve-storage/varve/internal/id"
)

const (
	layoutVersion    = 1
	identityFileName = "identity"
)

// directoryIdentity records whose data a directory holds.
type directoryIdentity struct {
	LayoutVersion int
	Cluster       string
	// Issuer tells apart clusters of the same name.
	Issuer      string
	Node        id.Node
	IsExtraDisk bool
}

func (p *process) getDataPath(name string) string {
	return filepath.Join(p.options.DataDirectory, name)
}

func (p *process) claimDirectories() error {
	expected := directoryIdentity{
		LayoutVersion: layoutVersion, Cluster: p.join.Cluster, Issuer: p.credential.Load().identity.Issuer, Node: p.self.Name,
	}
	if err := p.claimDirectory(p.options.DataDirectory, expected); err != nil {
		return fmt.Errorf("data directory %s: %w", p.options.DataDirectory, err)
	}
	expected.IsExtraDisk = true
	for _, directory := range p.options.ExtraDisks {
		err := p.claimDirectory(directory, expected)
		if errors.As(err, new(*fs.PathError)) {
			p.logger.Error("extra disk has failed; continuing without it", "directory", directory, "error", err)
		} else if err != nil {
			return fmt.Errorf("extra disk %s: %w", directory, err)
		}
	}
	return nil
}

// claimDirectory locks path for the life of the process, and checks or records its identity.
func (p *process) claimDirectory(path string, expected directoryIdentity) error {
	lock, err := lockDirectory(path)
	if err != nil {
		return err
	}
	p.addCleanup(lock.Close)
	var stored directoryIdentity
	identityPath := filepath.Join(path, identityFileName)
	if err := catalog.LoadCacheFile(identityPath, &stored, p.logger); err != nil {
		return err
	}
	if stored == (directoryIdentity{}) {
		return catalog.SaveCacheFile(identityPath, expected)
	}
	return compareIdentities(stored, expected)
}

// lockDirectory creates path if necessary, and locks it until the result is closed.
func lockDirectory(path string) (*os.File, error) {
	if err := fileio.CreateDirectory(vfs.Default, path); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	switch err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
	case err == nil:
		return directory, nil
	case errors.Is(err, unix.EWOULDBLOCK):
		err = errors.New("it is in use; stop the node that uses it, or choose another directory")
	default:
		err = fmt.Errorf("flock: %w", err)
	}
	return nil, errors.Join(err, directory.Close())
}

func compareIdentities(stored, expected directoryIdentity) error {
	switch {
	case stored.LayoutVersion != expected.LayoutVersion:
		return fmt.Errorf("its layout has version %d, but this release reads only version %d; run the release that wrote it",
			stored.LayoutVersion, expected.LayoutVersion)
	case stored.Issuer != expected.Issuer:
		return fmt.Errorf("it belongs to another cluster, named %q; use that cluster's join file, or an empty directory", stored.Cluster)
	case stored.Node != expected.Node:
		return fmt.Errorf("it belongs to node %q, not %q; pass --name %s, or use an empty directory", stored.Node, expected.Node, stored.Node)
	case stored.IsExtraDisk != expected.IsExtraDisk:
		return errors.New("--data-dir and --extra-disk are swapped; give each the directory that it had before")
	default:
		return nil
	}
}
