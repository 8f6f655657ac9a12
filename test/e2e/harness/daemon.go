package harness

import (
	"fmt"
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
		LogTailOnFailure(t, fmt.Sprintf("%s (%v)", program, exitErr), logFile.Name())
		require.NoError(t, logFile.Close())
	})
}

// LogTailOnFailure logs the end of the file at logPath if the test has failed.
func LogTailOnFailure(t testing.TB, processName, logPath string) {
	if log, _ := os.ReadFile(logPath); t.Failed() {
		t.Logf("end of the log of %s:\n%s", processName, log[max(len(log)-logExcerptSize, 0):])
	}
}
