package devices

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestPostgresMovesToAnotherCluster(t *testing.T) {
	source := startCluster(t, "--clusters", "a,b", "--wan-rate", "20Mbit", "--wan-rtt", "5ms")
	destination, sourceNodes := source.SelectCluster("b"), []string{"a-0", "a-1", "a-2", "a-3", "a-4"}
	stale := createExt4(t, source, "data", "a-0")
	content := harness.GenerateBytes(16 << 20) // It makes hydration take at least 6 s.
	writeSyncedFile(t, filepath.Join(stale.directory, "file"), content)
	database := newPostgres(t).createDatabase(stale.directory, 1)
	load := database.startTransfers()
	beforeMove := time.Now()
	source.Run(t, "volume", "move", "data", "--to", "b", "--warm", "1s")
	f := mountDevice(t, attachDevice(t, destination, "data", "b-0"), "rw")

	// For the destination, a paused source is a cut link. Reads of missing blocks must wait.
	source.SignalNodes(t, syscall.SIGSTOP, sourceNodes...)
	require.False(t, destination.ShowVolume(t, "data").Hydrated)
	copyPath := filepath.Join(f.directory, "copy")
	reader := startProcess(t, exec.CommandContext(t.Context(), "cp", filepath.Join(f.directory, "file"), copyPath))
	time.Sleep(3 * time.Second)
	source.SignalNodes(t, syscall.SIGCONT, sourceNodes...)
	reader.waitForExit(t)
	requireFileContent(t, copyPath, content)

	load.waitForExit(t)
	database.abortServer()
	releaseFencedDevice(t, stale)
	commits, successor := database.takeCommits(), newPostgres(t).startServer(f.directory)
	successor.requireStateAt(time.Now(), commits)
	successor.abortServer()
	f.unmountAndCheck(t)

	destination.Run(t, "volume", "restore", "data", "--force", "--to", harness.FormatTime(beforeMove))
	f = mountDevice(t, attachDevice(t, destination, "data", "b-1"), "rw")
	newPostgres(t).startServer(f.directory).requireStateAt(beforeMove, commits)
}
