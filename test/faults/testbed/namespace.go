// Package testbed runs clusters of real node processes and injects faults into them.
//
// As root, the test binary runs in network and mount namespaces of its own, and routes
// between one further network namespace per node. Otherwise nodes use loopback addresses,
// and partitions and power loss are not available.
//
// Invariants:
//   - A fault reaches only processes, files and namespaces that this package created.
//   - No process, mount or namespace outlives the test binary, however that ends.
package testbed

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/varve-storage/varve/internal/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

const (
	// isolatedProgramName is os.Args[0] of a test binary that runs in its own namespaces.
	isolatedProgramName = "varve-testbed"
	// namespaceDirectory is where ip(8) keeps named network namespaces.
	namespaceDirectory = "/run/netns"
)

// RunTests runs the tests of a package, in new namespaces if that is permitted, and exits.
func RunTests(m *testing.M) {
	if HasNamespaces() {
		if err := prepareNamespaces(); err != nil {
			fmt.Fprintln(os.Stderr, "prepare the test namespaces:", err)
			os.Exit(1)
		}
	} else if _, err := exec.LookPath("ip"); err == nil && os.Geteuid() == 0 {
		runtime.LockOSThread() // Pdeathsig fires when the parent thread exits.
		child := &exec.Cmd{
			Path: "/proc/self/exe", Args: append([]string{isolatedProgramName}, os.Args[1:]...), Stdout: os.Stdout, Stderr: os.Stderr,
			SysProcAttr: &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL},
		}
		if err := child.Run(); child.ProcessState == nil {
			fmt.Fprintln(os.Stderr, "running without namespaces:", err)
		} else {
			os.Exit(child.ProcessState.ExitCode())
		}
	}
	harness.RunTests(m)
}

func prepareNamespaces() error {
	if err := os.MkdirAll(namespaceDirectory, 0o755); err != nil {
		return err
	}
	if err := syscall.Mount("tmpfs", namespaceDirectory, "tmpfs", 0, ""); err != nil {
		return fmt.Errorf("mount %s: %w", namespaceDirectory, err)
	}
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0); err != nil {
		return err
	}
	return exec.Command("ip", "link", "set", "lo", "up").Run()
}

// HasNamespaces reports whether partitions and power loss are available.
func HasNamespaces() bool { return os.Args[0] == isolatedProgramName }

// RequireNamespaces ends the test unless HasNamespaces is true.
func RequireNamespaces(t testing.TB) {
	t.Helper()
	if !HasNamespaces() {
		testenv.ReportMissing(t, "root, ip and the permission to create namespaces")
	}
}
