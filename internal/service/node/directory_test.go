package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// claimAndRelease does to the directories what a start and stop of one node does.
func claimAndRelease(t *testing.T, environment *Environment, dataDirectory string, extraDisks ...string) (*directorySet, error) {
	p := &process{
		options: Options{DataDirectory: dataDirectory, ExtraDisks: extraDisks}, environment: environment,
		self: membership.Node{Name: "n0"}, logger: slog.New(slog.DiscardHandler),
	}
	p.credential.Store(&loadedCredential{})
	err := p.claimDirectories()
	require.NoError(t, p.runCleanups())
	return p.directories, err
}

func requireClaim(t *testing.T, environment *Environment, dataDirectory string, extraDisks ...string) *directorySet {
	t.Helper()
	set, err := claimAndRelease(t, environment, dataDirectory, extraDisks...)
	require.NoError(t, err)
	return set
}

func TestEachDirectoryKeepsItsCatalogID(t *testing.T) {
	system, dataDirectory, extraDisk, otherDirectory := newSystemEnvironment(), t.TempDir(), t.TempDir(), t.TempDir()
	require.NoError(t, requireClaim(t, system, dataDirectory, extraDisk).saveCatalogID("first"))
	require.NoError(t, requireClaim(t, system, otherDirectory).saveCatalogID("second"))
	require.EqualValues(t, "first", requireClaim(t, system, dataDirectory).GetCatalogID())
	require.EqualValues(t, "first", requireClaim(t, system, t.TempDir(), extraDisk).GetCatalogID())
	_, err := claimAndRelease(t, system, otherDirectory, extraDisk)
	require.ErrorContains(t, err, "it belongs to catalog first")

	clonedDisk := t.TempDir()
	require.NoError(t, os.CopyFS(clonedDisk, os.DirFS(extraDisk)))
	_, err = claimAndRelease(t, system, dataDirectory, extraDisk, clonedDisk)
	require.ErrorContains(t, err, "it is a copy of "+extraDisk)
}

func TestCatalogIDOfTheFirstReleaseOutlastsTheMembershipCache(t *testing.T) {
	system, dataDirectory := newSystemEnvironment(), t.TempDir()
	cacheDirectory := filepath.Join(dataDirectory, membershipDirectoryName)
	require.NoError(t, os.Mkdir(cacheDirectory, 0o700))
	for path, content := range map[string]any{
		filepath.Join(dataDirectory, "identity"): directoryIdentity{LayoutVersion: 1, Node: "n0"},
		filepath.Join(cacheDirectory, "members"): map[string]string{"CatalogID": "first"},
	} {
		require.NoError(t, catalog.CacheFile{FS: vfs.Default, Path: path}.Save(content))
	}
	upgraded := requireClaim(t, system, dataDirectory).data.identity
	require.EqualValues(t, "first", upgraded.Catalog)
	require.NoError(t, os.RemoveAll(cacheDirectory))
	require.Equal(t, upgraded, requireClaim(t, system, dataDirectory).data.identity)
}

func TestExtraDiskIsUnusedWhileItIsUnmountedOrItsIdentityIsUnreadable(t *testing.T) {
	environment, dataDirectory, extraDisk := newSystemEnvironment(), t.TempDir(), t.TempDir()
	mountPoint := extraDisk
	environment.FindMountPoint = func(string) string { return mountPoint }
	require.Len(t, requireClaim(t, environment, dataDirectory, extraDisk).extraDisks, 1)

	require.NoError(t, os.RemoveAll(extraDisk))
	mountPoint = "/"
	for range 2 {
		unmounted := requireClaim(t, environment, dataDirectory, extraDisk)
		require.Empty(t, unmounted.extraDisks)
		require.Contains(t, unmounted.listFailures()[0].cause, extraDisk+" is not mounted")
		require.NoFileExists(t, filepath.Join(extraDisk, "identity"))
	}
	mountPoint = extraDisk
	require.Len(t, requireClaim(t, environment, dataDirectory, extraDisk).extraDisks, 1, "an empty replacement is mounted")

	unreadableDisk := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(unreadableDisk, "identity"), 0o700))
	require.Empty(t, requireClaim(t, environment, dataDirectory, unreadableDisk).extraDisks)
}

func TestFindMountPoint(t *testing.T) {
	require.Equal(t, "/proc", findMountPoint("/proc/self/task"))
	require.Equal(t, "/", findMountPoint("/"))
}
