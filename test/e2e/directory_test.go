package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// A new directory, with all that it contains, survives a power loss only after a sync of its parent.
func TestCreatedDirectoriesAreSyncedInTheirParents(t *testing.T) {
	t.Parallel()
	tracePath := filepath.Join(t.TempDir(), "trace")
	traceArguments := []string{"--daemonize", "--follow-forks", "--decode-fds=path", "--trace=fsync", "--output=" + tracePath, harness.GetBinary(t)}
	isSynced := func(directory string) bool {
		trace, _ := os.ReadFile(tracePath) // An absent trace has no calls.
		return strings.Contains(string(trace), "<"+directory+">")
	}
	configDirectory, dataDirectory := filepath.Join(t.TempDir(), "config"), filepath.Join(t.TempDir(), "data")
	addresses := testenv.AllocateAddresses(t, len(allNodes))

	harness.RunProgram(t, "strace", append(traceArguments, "cluster", "init", "a", "--voters", strings.Join(addresses, ","), "--out", configDirectory)...)
	require.True(t, isSynced(filepath.Dir(configDirectory)))

	node := exec.CommandContext(t.Context(), "strace", append(traceArguments, "node", "run",
		"--join", filepath.Join(configDirectory, "join.yaml"), "--data-dir", dataDirectory, "--advertise", addresses[0], "--listen", addresses[0])...)
	log, err := os.Create(filepath.Join(t.TempDir(), "node.log"))
	require.NoError(t, err)
	node.Stderr, node.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, errors.Join(node.Start(), log.Close()))
	t.Cleanup(func() { harness.LogTailOnFailure(t, "the node", log.Name()) })
	t.Cleanup(func() { require.Error(t, node.Wait(), "the end of the test kills the node") })
	harness.WaitUntil(t, "the node has stored its identity", func() bool { return isSynced(dataDirectory) })
	require.True(t, isSynced(filepath.Dir(dataDirectory)))
}
