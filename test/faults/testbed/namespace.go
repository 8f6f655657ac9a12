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
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/varve-storage/varve/internal/base/testenv"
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
		flag.Parse()
		if !testing.Short() {
			_, _ = harness.BuildPreviousRelease() // The build may need the network, which the tests lack. They report its error.
			_, _ = harness.BuildFirstRelease()
		}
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

// releaseInheritedMounts drops this namespace's copies of other tests' temporary mounts. The originals
// are not affected, but their devices would stay busy for as long as a copy exists.
func releaseInheritedMounts() error {
	mounts, mountsErr := procfs.GetMounts()
	workingDirectory, err := os.Getwd()
	if err := errors.Join(mountsErr, err); err != nil {
		return err
	}
	isWithin := func(path, directory string) bool { return strings.HasPrefix(path+"/", directory+"/") }
	for _, mount := range slices.Backward(mounts) {
		path := mount.MountPoint
		isTemporary := isWithin(path, os.TempDir()) || isWithin(path, "/tmp") || isWithin(path, "/dev/shm")
		isNeeded := mount.FSType == "tmpfs" || path == "/tmp" || isWithin(os.TempDir(), path) || isWithin(workingDirectory, path)
		if isTemporary && !isNeeded {
			_ = syscall.Unmount(path, syscall.MNT_DETACH) // It fails if the owner has removed the mount point since.
		}
	}
	return nil
}

func prepareNamespaces() error {
	if err := errors.Join(releaseInheritedMounts(), os.MkdirAll(namespaceDirectory, 0o755)); err != nil {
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
