package harness

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
)

const (
	// previousReleaseCommit has cluster version 2. A rolling upgrade starts from it.
	previousRelease, previousReleaseCommit = "0.2.0-947b04c", "947b04cf4dc313b59c2b7ea6143b6a828d675794"
	// firstReleaseCommit has cluster version 1, so its nodes cannot run beside this release.
	firstRelease, firstReleaseCommit = "0.1.0", "70e5f833d9e06823bdb75a1beb72000fcaf2ef34"

	// releaseBuildScript takes a commit, a release and an empty directory.
	releaseBuildScript = `set -eo pipefail
git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$3"
GOFLAGS= go -C "$3" build -trimpath -buildvcs=false -ldflags="-X github.com/varve-storage/varve/internal/version.release=$2" -o varve ./cmd/varve`
)

var errNoHistory = errors.New("the commit is not in the git history")

// BuildPreviousRelease returns the path of a binary of the last commit with cluster version 2, which it keeps in the user's cache directory.
var BuildPreviousRelease = sync.OnceValues(func() (string, error) { return buildRelease(previousRelease, previousReleaseCommit) })

// BuildFirstRelease is BuildPreviousRelease for release 0.1.0.
var BuildFirstRelease = sync.OnceValues(func() (string, error) { return buildRelease(firstRelease, firstReleaseCommit) })

func buildRelease(release, commit string) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(cacheDirectory, "varve-test", commit)
	path := filepath.Join(directory, "varve")
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	if err := exec.Command("git", "cat-file", "-e", commit).Run(); err != nil {
		return "", fmt.Errorf("%w: %w", errNoHistory, err)
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	sourceDirectory, err := os.MkdirTemp(directory, "source-")
	if err != nil {
		return "", err
	}
	output, err := exec.Command("bash", "-c", releaseBuildScript, "bash", commit, release, sourceDirectory).CombinedOutput()
	if err == nil {
		err = os.Rename(filepath.Join(sourceDirectory, "varve"), path)
	}
	if err := errors.Join(err, os.RemoveAll(sourceDirectory)); err != nil {
		return "", fmt.Errorf("build release %s: %w\n%s", release, err, output)
	}
	return path, nil
}

// GetPreviousReleaseBinary is BuildPreviousRelease for a test, which needs the repository's git history.
func GetPreviousReleaseBinary(t testing.TB) string {
	t.Helper()
	return getReleaseBinary(t, previousRelease, BuildPreviousRelease)
}

// GetFirstReleaseBinary is BuildFirstRelease for a test.
func GetFirstReleaseBinary(t testing.TB) string {
	t.Helper()
	return getReleaseBinary(t, firstRelease, BuildFirstRelease)
}

func getReleaseBinary(t testing.TB, release string, build func() (string, error)) string {
	t.Helper()
	testenv.SkipIfShort(t)
	path, err := build()
	if errors.Is(err, errNoHistory) {
		testenv.ReportMissing(t, "the git history of release "+release)
	}
	require.NoError(t, err)
	return path
}
