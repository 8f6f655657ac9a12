package devices

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

// process is a program in the background.
type process struct {
	command *exec.Cmd
	exited  chan struct{}
}

// startProcess starts a command whose context ends with the test. A failed test logs its output.
func startProcess(t testing.TB, command *exec.Cmd) process {
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	command.Stdout, command.Stderr = output, output
	command.SysProcAttr = cmp.Or(command.SysProcAttr, new(syscall.SysProcAttr))
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	p, started := process{command: command, exited: make(chan struct{})}, make(chan error)
	go func() {
		defer close(p.exited)
		runtime.LockOSThread() // Pdeathsig fires when the parent thread exits.
		defer runtime.UnlockOSThread()
		started <- command.Start()
		_ = command.Wait() // The tests end these programs with signals and faults.
	}()
	require.NoError(t, cmp.Or(<-started, output.Close()))
	t.Cleanup(func() {
		if !t.Failed() {
			p.waitForExit(t)
			return
		}
		// The process may be blocked on a device until the cluster is removed.
		content, err := os.ReadFile(output.Name())
		require.NoError(t, err)
		t.Logf("output of %s:\n%s", command, content)
	})
	return p
}

func (p process) waitForExit(t testing.TB) {
	t.Helper()
	select {
	case <-p.exited:
	case <-time.After(harness.Timeout):
		t.Fatalf("%s has not exited", p.command)
	}
}

func (p process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p process) requireRunning(t testing.TB) {
	t.Helper()
	if p.hasExited() {
		t.Fatalf("%s has exited with %s", p.command, p.command.ProcessState)
	}
}
