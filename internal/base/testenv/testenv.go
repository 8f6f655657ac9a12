// Package testenv declares what a test needs from the machine.
//
// Invariant: a missing requirement skips the test and names what is missing,
// unless the environment variable CI is set, in which case the test fails.
package testenv

import (
	"os"
	"os/exec"
	"testing"
)

// RequireProgram returns the path of the named program.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		ReportMissing(t, "program "+name)
	}
	return path
}

// SkipIfShort marks a test that `go test -short` leaves out: one that runs a cluster or a model checker.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("excluded by -short")
	}
}

// RequireRoot requires the effective user ID 0.
func RequireRoot(t testing.TB) {
	t.Helper()
	if os.Geteuid() != 0 {
		ReportMissing(t, "root privileges")
	}
}

// ReportMissing ends the test because the machine lacks requirement.
func ReportMissing(t testing.TB, requirement string) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf("missing under CI: %s", requirement)
	}
	t.Skipf("missing: %s", requirement)
}

// RequireBlockDevices requires root, and a kernel with NBD or with both FUSE and loop devices.
func RequireBlockDevices(t testing.TB) {
	t.Helper()
	RequireRoot(t)
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	}
	if hasLoop := exists("/dev/fuse") && exists("/dev/loop-control"); !hasLoop && !exists("/sys/module/nbd") {
		ReportMissing(t, "the kernel module nbd, or /dev/fuse and /dev/loop-control")
	}
}
