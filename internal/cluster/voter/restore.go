package voter

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/sys/atomicfile"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	seedFileName           = "backup"
	displacedReplicaPrefix = replicaDirectoryName + ".before-"
	// seedRuleVersion orders the digests of releases, so that planCreation names the older voters.
	seedRuleVersion = 3
)

// seedRecord names the backup from which the voters have created an incarnation of the catalog.
type seedRecord struct {
	Incarnation clock.Timestamp
	Digest      string
}

func (s *Service) recordSeed(seed seedRecord) {
	_ = s.updateState(func(state *storedState) bool {
		if seed.Incarnation <= state.Seed.Incarnation {
			return false
		}
		state.Seed = seed
		return true
	})
}

func (s *survey) hasAnyLeader() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.reports)), func(r report) bool { return r.Phase == PhaseLeader })
}

// joinRestoredCatalog drops the staged incarnation, which is the time of the command on this node, if a running catalog was
// created from the staged backup. An initial voter does so only beside another one in that catalog: all may be restoring it again.
func (s *supervisor) joinRestoredCatalog(result *survey) (hasJoined bool) {
	digest := s.getState().SeedDigest
	if digest == "" || getContentHash(digest) != getContentHash(result.seed.Digest) {
		return false
	}
	var restored configuration
	isBeingCreated := slices.Contains(s.config.InitialVoters, s.config.Self.Address)
	for _, r := range result.reports {
		if current := r.State.Configuration; r.State.CatalogID == result.catalogID && current.isEstablished() && current.Incarnation == result.seed.Incarnation {
			isBeingCreated = isBeingCreated && !slices.Contains(s.config.InitialVoters, r.Address)
			if r.IsFollowing {
				restored = current
			}
		}
	}
	if isBeingCreated || !restored.isEstablished() {
		return false
	}
	_ = s.updateState(func(state *storedState) bool {
		state.Configuration, state.SeedDigest = restored, ""
		return true
	})
	return true
}

// StageRestore prepares the directory of a stopped node to create a new catalog from the
// content of a backup file. The voters create it once all initial voters have staged the
// same backup. An existing replica is renamed, not deleted.
func StageRestore(directory string, content []byte, now clock.Timestamp) (catalog.Backup, error) {
	backup, err := catalog.DecodeBackup(content)
	var digest string
	if err == nil {
		digest, err = computeDigest(content, backup)
	}
	catalogID, identityErr := findCatalogID(backup.Entries)
	if err := errors.Join(err, identityErr); err != nil {
		return catalog.Backup{}, fmt.Errorf("the file is not a valid catalog backup: %w", err)
	}
	statePath, replicaPath := filepath.Join(directory, stateFileName), filepath.Join(directory, replicaDirectoryName)
	var previous storedState
	err = errors.Join(
		fileio.CreateDirectory(vfs.Default, directory),
		catalog.CacheFile{FS: vfs.Default, Path: statePath}.LoadIfReadable(&previous, slog.Default()),
		completeReplacement(directory),
		atomicfile.Write(filepath.Join(directory, seedFileName), content))
	if err != nil {
		return catalog.Backup{}, err
	}
	incarnation := max(now, previous.Configuration.Incarnation+1)
	if err := os.Rename(replicaPath, filepath.Join(directory, fmt.Sprintf("%s%d", displacedReplicaPrefix, incarnation))); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return catalog.Backup{}, err
	}
	staged := storedState{CatalogID: catalogID, Configuration: configuration{Incarnation: incarnation}, SeedDigest: digest, FirstVoters: previous.FirstVoters}
	return backup, catalog.SaveCacheFile(statePath, staged)
}

// ListDisplacedReplicas returns the paths to which StageRestore has renamed replicas.
func ListDisplacedReplicas(fileSystem vfs.FS, directory string) (paths []string) {
	names, _ := fileSystem.List(directory) // The directory may not exist.
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, displacedReplicaPrefix) {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths
}

// FindBackupCatalogID returns the catalog that backup was taken of.
func FindBackupCatalogID(backup catalog.Backup) (id.Catalog, error) {
	return findCatalogID(backup.Entries)
}

func findCatalogID(entries []catalog.Entry) (id.Catalog, error) {
	index := slices.IndexFunc(entries, func(entry catalog.Entry) bool { return entry.Key == catalog.IdentityKey })
	if index < 0 {
		return "", nil
	}
	return catalog.DecodeCatalogID(&mvccpb.KeyValue{Value: entries[index].Value})
}

// computeDigest hashes content and the entries that this release derives from backup, its decoded form.
// Voters must build identical databases, and a release drops the fields that it does not know.
func computeDigest(content []byte, backup catalog.Backup) (string, error) {
	entries, err := backup.ListRestoredEntries(backup.CreatedAt)
	entriesHash := sha256.New()
	for _, entry := range entries {
		_, _ = fmt.Fprintf(entriesHash, "%q%d:%s", entry.Key, len(entry.Value), entry.Value) // A hash returns no error.
	}
	return fmt.Sprintf("v%d-%x:%x", seedRuleVersion, entriesHash.Sum(nil), sha256.Sum256(content)), err
}

// getContentHash returns the part of digest that is equal in all releases.
func getContentHash(digest string) string { return digest[strings.IndexByte(digest, ':')+1:] }

// loadSeed returns the staged backup and its digest in this release. The file must have the content hash of stagedDigest.
func (s *Service) loadSeed(stagedDigest string) (backup catalog.Backup, digest string, _ error) {
	content, err := os.ReadFile(s.getPath(seedFileName))
	if err != nil {
		return backup, "", err
	}
	if backup, err = catalog.DecodeBackup(content); err == nil {
		digest, err = computeDigest(content, backup)
	}
	if err != nil || getContentHash(digest) != getContentHash(stagedDigest) {
		return backup, "", fmt.Errorf("%s: %w; run `varve cluster restore` again", s.getPath(seedFileName), catalog.ErrCorrupt)
	}
	return backup, digest, nil
}

// refreshSeedDigest makes the node report what it would create from a backup that another release has staged.
func (s *Service) refreshSeedDigest() {
	staged := s.getState().SeedDigest
	if _, err := os.Stat(s.getPath(replicaDirectoryName)); staged == "" || !errors.Is(err, fs.ErrNotExist) {
		return
	}
	if _, digest, err := s.loadSeed(staged); err == nil && digest != staged { // readSeed reports a failure.
		_ = s.updateState(func(state *storedState) bool {
			state.SeedDigest = digest
			return true
		})
	}
}

func (s *supervisor) readSeed(digest string, incarnation clock.Timestamp) ([]catalog.Entry, error) {
	if digest == "" {
		return nil, nil
	}
	backup, actualDigest, err := s.loadSeed(digest)
	if err != nil {
		return nil, err
	}
	if actualDigest != digest {
		return nil, fmt.Errorf("another release has staged %s; run `varve cluster restore` again", s.getPath(seedFileName))
	}
	return backup.ListRestoredEntries(incarnation)
}

// createDatabase writes the initial state of a new group, identically on every voter.
func (s *supervisor) createDatabase(path, seedDigest string, incarnation clock.Timestamp) (err error) {
	entries, err := s.readSeed(seedDigest, incarnation)
	if err != nil {
		return err
	}
	defer convertPanic(&err)
	database := backend.NewDefaultBackend(newEtcdLogger(s.config.Logger), path)
	defer func() { err = errors.Join(err, database.Close()) }()
	tx := database.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	for _, bucket := range schema.AllBuckets {
		tx.UnsafeCreateBucket(bucket)
	}
	schema.UnsafeSetStorageVersion(tx, &version.V3_7)
	// Revisions continue from the Unix time in microseconds, above any of the lost catalog.
	revision := incarnation.Time().UnixMicro()
	for _, entry := range entries {
		revision++
		pair, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte(entry.Key), Value: entry.Value, CreateRevision: revision, ModRevision: revision, Version: 1})
		if err != nil {
			return err
		}
		tx.UnsafeSeqPut(schema.Key, mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()), pair)
	}
	return nil
}
