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
