package formats

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func listFixtures(t *testing.T) []string {
	paths, err := filepath.Glob("testdata/*.tar.xz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func extractFixture(t *testing.T, archivePath string) *fixture {
	testenv.RequireProgram(t, "xz")
	archivePath, err := filepath.Abs(archivePath)
	require.NoError(t, err)
	f := newFixture(t)
	harness.RunProgram(t, "tar", "-xf", archivePath, "--no-same-owner", "-C", f.directory)
	return f
}

func runOnEachFixture(t *testing.T, test func(t *testing.T, f *fixture, expected manifest)) {
	for _, path := range listFixtures(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			f := extractFixture(t, path)
			encoded, err := os.ReadFile(filepath.Join(f.directory, manifestFileName))
			require.NoError(t, err)
			var expected manifest
			require.NoError(t, json.Unmarshal(encoded, &expected))
			test(t, f, expected)
		})
	}
}

func skipBeforeEndTime(t *testing.T, expected manifest) {
	if time.Now().Before(expected.EndTime) {
		t.Skipf("the system clock is before the fixture's last write, at %s", expected.EndTime)
	}
}

func (c *storedCluster) requireState(t *testing.T, volumeName string, expected volumeState) {
	content := c.AttachVolume(t, volumeName, "--node", getNodeName(1), "--force").ReadBytes(t, 0, expected.SizeBytes)
	require.Equal(t, expected.SHA256, computeDigest(content), "the content of volume %s at %s", volumeName, expected.Instant)
}

// requireJSONSubset allows the objects of actual to have further fields.
func requireJSONSubset(t *testing.T, expected, actual any, path string) {
	require.IsType(t, expected, actual, path)
	switch expected := expected.(type) {
	case map[string]any:
		for name, field := range expected {
			requireJSONSubset(t, field, actual.(map[string]any)[name], path+"."+name)
		}
	case []any:
		require.Len(t, actual, len(expected), path)
		for index, element := range expected {
			requireJSONSubset(t, element, actual.([]any)[index], fmt.Sprintf("%s[%d]", path, index))
		}
	default:
		require.Equal(t, expected, actual, path)
	}
}

func TestStoredClusterRestoresToKnownInstants(t *testing.T) {
	runOnEachFixture(t, func(t *testing.T, f *fixture, expected manifest) {
		skipBeforeEndTime(t, expected)
		f.main.startNodes(t)
		for commandLine, output := range expected.Outputs {
			// The generator writes to the volumes after it has recorded these estimates.
			deleteFields(output, []string{"live_bytes", "history_bytes", "written_bytes_per_second"})
			requireJSONSubset(t, output, f.main.readOutput(t, commandLine), commandLine)
		}
		for name, states := range expected.StandbyStates {
			for index, state := range states {
				cloneName := fmt.Sprintf("%s-%d", name, index)
				f.main.Run(t, "standby", "clone", name, cloneName, "--at", state.Instant)
				f.main.requireState(t, cloneName, state)
			}
		}
		f.source.startNodes(t)
		f.pairClusters(t, "1Gbit") // That also renews the peer credentials.
		for name, states := range expected.States {
			f.main.requireState(t, name, states[len(states)-1])
			harness.WaitUntil(t, "volume "+name+" is hydrated", func() bool { return f.main.ShowVolume(t, name).Hydrated })
		}
		f.main.Run(t, "cluster", "gc")
		for name, states := range expected.States {
			for _, state := range states {
				f.main.Run(t, "volume", "restore", name, "--to", state.Instant, "--force")
				f.main.requireState(t, name, state)
			}
		}
		f.main.Run(t, "cluster", "scrub")
	})
}

func TestStoredBackupRestoresItsVolumes(t *testing.T) {
	runOnEachFixture(t, func(t *testing.T, f *fixture, expected manifest) {
		skipBeforeEndTime(t, expected)
		f.restoreBackup(t)
		f.main.startProcesses(t)
		// The disks record the peer that was paired after the backup, and the restore waits for it.
		f.main.Run(t, "cluster", "unpair", f.source.name)
		f.main.WaitUntilHealthy(t)
		harness.WaitUntil(t, "the volumes are claimed", func() bool { return f.main.Execute(t, "cluster", "claim", "--all").ExitStatus == 0 })
		for name, state := range expected.BackupStates {
			f.main.requireState(t, name, state)
		}
		f.main.Run(t, "cluster", "scrub")
	})
}
