// Package release tests each way to install Varve.
package release

import (
	"debug/elf"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
)

const version = "1.2.3-rc.1"

var isEnabled = flag.Bool("release", false, "run the tests, which compile every dependency again")

func requireEnabled(t *testing.T) {
	if !*isEnabled {
		t.Skip("needs -release")
	}
}

func runProgram(t *testing.T, directory, program string, arguments ...string) string {
	t.Helper()
	if !filepath.IsAbs(program) {
		program = testenv.RequireProgram(t, program)
	}
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", command, output)
	return string(output)
}

func getRepositoryPath(t *testing.T, name string) string {
	path, err := filepath.Abs(filepath.Join("../..", name))
	require.NoError(t, err)
	return path
}

func requireReleaseBinary(t *testing.T, path string) {
	binary, err := elf.Open(path)
	require.NoError(t, err)
	require.Nil(t, binary.Section(".interp"), "%s is dynamically linked", path)
	require.NoError(t, binary.Close())
	require.Contains(t, runProgram(t, t.TempDir(), path, "version"), version)
	runProgram(t, t.TempDir(), path, "demo")
}

func TestReleaseFilesRunDemo(t *testing.T) {
	requireEnabled(t)
	testenv.RequireProgram(t, "dpkg-deb")
	directory, archiveName := t.TempDir(), "varve-"+version+"-linux-"+runtime.GOARCH
	runProgram(t, directory, getRepositoryPath(t, "deploy/build-release.sh"), version, ".")
	runProgram(t, directory, "sha256sum", "--check", archiveName+".sha256")
	runProgram(t, directory, "tar", "-xf", archiveName+".tar.gz")
	packageName := "varve_" + version + "_" + runtime.GOARCH + ".deb"
	require.Equal(t, "1.2.3~rc.1\n", runProgram(t, directory, "dpkg-deb", "--field", packageName, "Version"))
	runProgram(t, directory, "dpkg-deb", "--extract", packageName, "root")
	packagedBinary := filepath.Join(directory, "root/usr/bin/varve")

	t.Run("archive", func(t *testing.T) { requireReleaseBinary(t, filepath.Join(directory, archiveName, "varve")) })
	t.Run("Debian package", func(t *testing.T) { requireReleaseBinary(t, packagedBinary) })
	t.Run("systemd unit", func(t *testing.T) {
		unit, err := os.ReadFile(filepath.Join(directory, "root/lib/systemd/system/varve.service"))
		require.NoError(t, err)
		unitPath := filepath.Join(directory, "varve.service")
		require.NoError(t, os.WriteFile(unitPath, []byte(strings.ReplaceAll(string(unit), "=/usr/", "="+directory+"/root/usr/")), 0o644))
		require.NotContains(t, runProgram(t, directory, "systemd-analyze", "verify", unitPath), "varve.service")
	})
}

func TestBinaryInstalledFromGitURLRunsDemo(t *testing.T) {
	requireEnabled(t)
	url := "file://" + getRepositoryPath(t, ".")
	if err := exec.CommandContext(t.Context(), "git", "ls-remote", "--exit-code", url, "HEAD").Run(); err != nil {
		t.Skipf("the source tree is not a git repository: %v", err)
	}
	checkout, binaryDirectory := t.TempDir(), t.TempDir()
	t.Setenv("GOBIN", binaryDirectory)
	t.Setenv("CGO_ENABLED", "0")
	runProgram(t, checkout, "git", "clone", "--depth=1", url, ".")
	runProgram(t, checkout, "go", "install", "-trimpath", "./cmd/varve")
	require.NoError(t, os.RemoveAll(checkout))
	runProgram(t, t.TempDir(), filepath.Join(binaryDirectory, "varve"), "demo")
}
