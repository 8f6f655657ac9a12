package harness

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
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

// LogTailOnFailure logs the end of the file at logPath, and keeps a copy of the whole file, if the test has failed.
func LogTailOnFailure(t testing.TB, processName, logPath string) {
	if !t.Failed() {
		return
	}
	log, outputDirectory := readLog(logPath), getLogDirectory(t)
	require.NoError(t, os.MkdirAll(outputDirectory, 0o700))
	copied, err := os.CreateTemp(outputDirectory, "*-"+filepath.Base(logPath))
	require.NoError(t, err)
	_, err = copied.Write(log)
	require.NoError(t, errors.Join(err, copied.Close()))
	t.Logf("end of the log of %s, which is kept as %s:\n%s", processName, copied.Name(), getLogTail(log))
}

// LogTail logs the end of the file at logPath.
func LogTail(t testing.TB, processName, logPath string) {
	t.Logf("end of the log of %s:\n%s", processName, getLogTail(readLog(logPath)))
}

// getLogDirectory returns the directory that keeps the logs of a failed test. It may not exist.
func getLogDirectory(t testing.TB) string {
	defaultParent := filepath.Join(os.TempDir(), fmt.Sprintf("varve-test-logs-%d", os.Getuid()))
	return filepath.Join(cmp.Or(os.Getenv("VARVE_TEST_LOGS"), defaultParent), t.Name())
}

func getLogTail(log []byte) []byte { return log[max(len(log)-logExcerptSize, 0):] }

func readLog(path string) []byte {
	log, err := os.ReadFile(path)
	if err != nil {
		return fmt.Appendf(nil, "no log: %v", err)
	}
	return log
}
