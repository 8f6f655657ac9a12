// Package harness drives the varve binary as a user does, against local clusters.
//
// A test package calls RunTests from its TestMain. Functions that take a testing.TB end
// the test on failure, so they must run on that test's goroutine.
//
// Environment variables:
//   - VARVE_TEST_BINARY names a binary to use instead of building one.
//   - VARVE_TEST_LOGS names the directory that keeps the logs of failed tests, instead of one in TMPDIR.
//   - GOFLAGS applies to the build, for example -race or -tags=defects.
//
// Invariant: no node process or data directory outlives the test binary, however that ends.
package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
)

// Timeout limits each command, transfer and wait. It detects hangs; it does not assert speed.
const Timeout = 3 * time.Minute

var buildDirectory string

var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("VARVE_TEST_BINARY"); path != "" {
		if _, err := os.Stat(path); err != nil { // As in registerProductFiles.
			return "", err
		}
		return filepath.Abs(path)
	}
	return buildProduct("varve")
})

var buildDefectsBinary = sync.OnceValues(func() (string, error) { return buildProduct("varve-defects", "-tags=defects") })

var prepareBuild = sync.OnceValue(func() (err error) {
	buildDirectory, err = os.MkdirTemp("", "varve-build-")
	return errors.Join(err, registerProductFiles())
})

func buildProduct(name string, flags ...string) (path string, err error) {
	if err := prepareBuild(); err != nil {
		return "", err
	}
	path = filepath.Join(buildDirectory, name)
	arguments := slices.Concat([]string{"build", "-buildvcs=false", "-o", path}, flags, []string{"github.com/varve-storage/varve/cmd/varve"})
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
}

// registerProductFiles makes a change to the product invalidate cached test results. `go test` does not see
// what a child process reads, but compares the sizes and times of the files in each directory that a test opens.
func registerProductFiles() error {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(string(bytes.TrimSpace(output)))
	for _, name := range []string{"go.mod", "api", "cmd", "deploy", "internal"} {
		err = errors.Join(err, filepath.WalkDir(filepath.Join(root, name), func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	return err
}

// RunTests runs the tests of a package, removes the binary and exits.
func RunTests(m *testing.M) {
	_ = os.Setenv("VARVE_LOG_PREALLOCATION", "4MiB") // Hundreds of nodes share one disk. A valid name cannot fail.
	status := m.Run()
	if err := os.RemoveAll(buildDirectory); err != nil {
		fmt.Fprintln(os.Stderr, err)
		status = 1
	}
	os.Exit(status)
}

// GetBinary returns the path of the varve binary, which is built on the first call.
func GetBinary(t testing.TB) string {
	t.Helper()
	testenv.SkipIfShort(t)
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// GetDefectsBinary is GetBinary for a build with the tag "defects". It ignores VARVE_TEST_BINARY.
func GetDefectsBinary(t testing.TB) string {
	t.Helper()
	testenv.SkipIfShort(t)
	path, err := buildDefectsBinary()
	require.NoError(t, err)
	return path
}

// Result is the outcome of a command.
type Result struct {
	ExitStatus     int
	Stdout, Stderr string
}

// CLI runs varve commands. The zero value has no client configuration.
type CLI struct {
	// Environment holds additional KEY=VALUE entries.
	Environment []string
	// Binary defaults to GetBinary. The nodes that a `dev` command starts run it too.
	Binary string
}

func (c CLI) getBinary(t testing.TB) string {
	t.Helper()
	if c.Binary != "" {
		return c.Binary
	}
	return GetBinary(t)
}

// NewCommand returns a varve command that is not yet started.
func (c CLI) NewCommand(ctx context.Context, t testing.TB, arguments ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(ctx, c.getBinary(t), arguments...)
	command.Env = slices.Concat(os.Environ(), []string{"VARVE_CONFIG=", "VARVE_CLUSTER="}, c.Environment)
	return command
}

// Execute runs a varve command, whatever its exit status. It also works in a cleanup function.
func (c CLI) Execute(t testing.TB, arguments ...string) Result {
	t.Helper()
	c.getBinary(t) // The timeout does not include the build.
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	return runCommand(ctx, t, c.NewCommand(ctx, t, arguments...))
}

// Run requires a varve command to succeed, and returns its standard output.
func (c CLI) Run(t testing.TB, arguments ...string) string {
	t.Helper()
	result := c.Execute(t, arguments...)
	require.Zero(t, result.ExitStatus, "varve %q: %s", arguments, result.Stderr)
	return result.Stdout
}

// RunJSON is Run with --json. It decodes the output, which must be exactly one JSON value, into target.
func (c CLI) RunJSON(t testing.TB, target any, arguments ...string) {
	t.Helper()
	output := c.Run(t, append([]string{"--json"}, arguments...)...)
	require.NoError(t, json.Unmarshal([]byte(output), target), "output of varve %q: %s", arguments, output)
}

// RequireFailure requires a varve command to exit with exitStatus, and returns its standard error.
func (c CLI) RequireFailure(t testing.TB, exitStatus int, arguments ...string) string {
	t.Helper()
	result := c.Execute(t, arguments...)
	require.Equal(t, exitStatus, result.ExitStatus, "varve %q: %s", arguments, result.Stderr)
	require.NotEmpty(t, result.Stderr)
	require.NotRegexp(t, crashPattern, result.Stderr)
	return result.Stderr
}

// RunProgram requires another program to succeed in a temporary working directory, and returns its standard output.
func RunProgram(t testing.TB, name string, arguments ...string) string {
	t.Helper()
	ctx := NewContext(t)
	command := exec.CommandContext(ctx, testenv.RequireProgram(t, name), arguments...)
	command.Dir = t.TempDir()
	result := runCommand(ctx, t, command)
	require.Zero(t, result.ExitStatus, "%s:\n%s%s", command, result.Stdout, result.Stderr)
	return result.Stdout
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil polls condition on the calling goroutine for at most Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func runCommand(ctx context.Context, t testing.TB, command *exec.Cmd) Result {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr, command.WaitDelay = &stdout, &stderr, 10*time.Second
	err := command.Run()
	require.NoError(t, ctx.Err(), "%s: %s", command, &stderr)
	if !errors.As(err, new(*exec.ExitError)) {
		require.NoError(t, err, "%s", command)
	}
	return Result{ExitStatus: command.ProcessState.ExitCode(), Stdout: stdout.String(), Stderr: stderr.String()}
}
