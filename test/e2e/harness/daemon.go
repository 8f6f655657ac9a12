package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/testenv"
)

// StartDaemon runs a program until the test ends. After a failure it logs the end of the output.
func StartDaemon(t testing.TB, program string, arguments ...string) {
	t.Helper()
	logFile, err := os.Create(filepath.Join(t.TempDir(), filepath.Base(program)+".log"))
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, program), arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env, command.SysProcAttr = []string{}, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		exitErr := command.Wait()
		if log, _ := os.ReadFile(logFile.Name()); t.Failed() {
			t.Logf("end of the log of %s (%v):\n%s", program, exitErr, log[max(len(log)-logExcerptSize, 0):])
		}
		require.NoError(t, logFile.Close())
	})
}
