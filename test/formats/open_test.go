package formats

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func extractFixture(t *testing.T, archivePath string) *storedCluster {
	testenv.RequireProgram(t, "xz")
	archivePath, err := filepath.Abs(archivePath)
	require.NoError(t, err)
	cluster := newStoredCluster(t)
	harness.RunProgram(t, "tar", "-xf", archivePath, "--no-same-owner", "-C", cluster.Directory)
	return cluster
}

func listFixtures(t *testing.T) []string {
	paths, err := filepath.Glob("testdata/*.tar.xz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func TestStoredClusterRestoresToKnownInstants(t *testing.T) {
	for _, path := range listFixtures(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			cluster := extractFixture(t, path)
			encoded, err := os.ReadFile(filepath.Join(cluster.Directory, manifestFileName))
			require.NoError(t, err)
			var expected manifest
			require.NoError(t, json.Unmarshal(encoded, &expected))
			if time.Now().Before(expected.EndTime) {
				t.Skipf("the system clock is before the fixture's last write, at %s", expected.EndTime)
			}
			cluster.startNodes(t)
			readDigest := func() string {
				return computeDigest(cluster.AttachVolume(t, volumeName, "--node", getNodeName(1), "--force").ReadBytes(t, 0, volumeBytes))
			}
			require.Equal(t, expected.States[len(expected.States)-1].SHA256, readDigest(), "the content at the crash")
			cluster.Run(t, "cluster", "gc")
			for _, state := range expected.States {
				cluster.Run(t, "volume", "restore", volumeName, "--to", state.Instant, "--force")
				require.Equal(t, state.SHA256, readDigest(), "the content at %s", state.Instant)
			}
			cluster.Run(t, "cluster", "scrub")
		})
	}
}
