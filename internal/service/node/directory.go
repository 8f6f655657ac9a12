package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const membershipDirectoryName = "membership"

// directorySet is the data directory and the usable extra disks of a process. They all belong to one catalog.
type directorySet struct {
	logger *slog.Logger
	data   *ownedDirectory
	// flagPaths are the values of --extra-disk.
	flagPaths []string
	// failures has the extra disks that the process runs without.
	failures atomic.Pointer[[]diskFailure]

	// mutex guards the fields below once the process has started.
	mutex      sync.Mutex
	extraDisks []*ownedDirectory
	catalogID  id.Catalog
}

type diskFailure struct{ path, cause string }

func (s *directorySet) listFailures() []diskFailure {
	if failures := s.failures.Load(); failures != nil {
		return *failures
	}
	return nil
}

func (p *process) getDataPath(name string) string {
	return filepath.Join(p.options.DataDirectory, name)
}

// claimDirectories locks all directories for the life of the process. It writes to none before it has compared all.
func (p *process) claimDirectories() (err error) {
	set := &directorySet{logger: p.logger}
	p.directories = set
	expected := directoryIdentity{
		LayoutVersion: int(version.Cluster1), Cluster: p.join.Cluster, Issuer: p.credential.Load().identity.Issuer, Node: p.self.Name, IsClientOnly: p.self.IsClientOnly,
	}
	if set.data, err = p.claimDirectory(p.options.DataDirectory, expected); err != nil {
		return fmt.Errorf("data directory %s: %w", p.options.DataDirectory, err)
	}
	cachedCatalogID, err := membership.LoadCatalogID(p.environment.FS, p.getDataPath(membershipDirectoryName), p.logger)
	if err != nil {
		return err
	}
	p.self.Directory, set.catalogID = set.data.identity.Directory, cmp.Or(set.data.identity.Catalog, cachedCatalogID)
	expected.IsExtraDisk = true
	paths, err := set.resolveExtraDisks(p.options.ExtraDisks)
	if err != nil {
		return err
	}
	p.addCleanup(set.unlockAddedDisks)
	for _, path := range paths {
		disk, err := p.claimDirectory(path, expected)
		if err == nil {
			err = set.addExtraDisk(disk)
		}
		if errors.As(err, new(*fs.PathError)) {
			set.recordFailure(path, err)
		} else if err != nil {
			return fmt.Errorf("extra disk %s: %w", path, err)
		}
	}
	if p.environment.FindMountPoint != nil {
		if err := set.excludeUnmountedDisks(p.environment.FindMountPoint); err != nil {
			return err
		}
	}
	return set.saveIdentities()
}

func (p *process) claimDirectory(path string, expected directoryIdentity) (*ownedDirectory, error) {
	lock, err := p.environment.LockDirectory(path)
	if err != nil {
		return nil, err
	}
	unlock := sync.OnceValue(lock.Close)
	p.addCleanup(unlock)
	directory, err := verifyOwner(p.environment.FS, path, expected, p.logger)
	directory.unlock = unlock
	return directory, err
}

// lockDirectory creates path if necessary, and locks it until the result is closed.
func lockDirectory(path string) (io.Closer, error) {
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

func (s *directorySet) addExtraDisk(disk *ownedDirectory) error {
	s.catalogID = cmp.Or(s.catalogID, disk.identity.Catalog)
	if stored := disk.identity.Catalog; stored != "" && stored != s.catalogID {
		return fmt.Errorf("it belongs to catalog %s, but the node's other directories to catalog %s; use the directories of one catalog", stored, s.catalogID)
	}
	for _, other := range s.extraDisks {
		if other.identity.Directory == disk.identity.Directory {
			return fmt.Errorf("it is a copy of %s; use only one of the two", other.path)
		}
	}
	s.extraDisks = append(s.extraDisks, disk)
	return nil
}

func (s *directorySet) recordFailure(path string, err error) {
	s.logger.Error("extra disk has failed; continuing without it", "directory", path, "error", err)
	s.failures.Store(new(append(s.listFailures(), diskFailure{path, err.Error()})))
}

// saveIdentities excludes each extra disk that is left without an identity.
func (s *directorySet) saveIdentities() error {
	if err := s.ensureIdentity(s.data); err != nil {
		return fmt.Errorf("data directory %s: %w", s.data.path, err)
	}
	var usable []*ownedDirectory
	for _, disk := range s.extraDisks {
		if err := s.ensureIdentity(disk); err != nil {
			s.recordFailure(disk.path, err)
		} else {
			usable = append(usable, disk)
		}
	}
	s.extraDisks = usable
	return nil
}

// ensureIdentity tolerates a failed update of an existing identity, so that a node starts on a full disk.
func (s *directorySet) ensureIdentity(directory *ownedDirectory) error {
	directory.identity.LayoutVersion = int(s.findClusterVersion())
	err := directory.saveIdentity(s.catalogID)
	if err == nil || len(directory.stored) == 0 {
		return err
	}
	s.logger.Warn("cannot update the identity files; the next start tries again", "directory", directory.path, "error", err)
	return nil
}

// listDirectories returns the data directory, then the usable extra disks.
func (s *directorySet) listDirectories() []*ownedDirectory {
	return append([]*ownedDirectory{s.data}, s.extraDisks...)
}

// GetCatalogID returns the catalog that the directories belong to, which is empty until the node has joined one.
func (s *directorySet) GetCatalogID() id.Catalog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.catalogID
}

// saveCatalogID is membership.AgentConfig.SaveCatalogID.
func (s *directorySet) saveCatalogID(catalogID id.Catalog) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, directory := range s.listDirectories() {
		if err := directory.saveIdentity(catalogID); err != nil {
			return fmt.Errorf("store the catalog ID in %s: %w", directory.path, err)
		}
	}
	s.catalogID = catalogID
	return nil
}
