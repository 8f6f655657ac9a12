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
	// PreviousRelease is the release that a cluster is upgraded from.
	PreviousRelease       = "0.1.0"
	previousReleaseCommit = "70e5f833d9e06823bdb75a1beb72000fcaf2ef34"
	// secondRelease is the first one with cluster version 2.
	secondRelease       = "0.2.0"
	secondReleaseCommit = "d6f845c047175af8cf975c71f34af26e1fab91ab"

	// releaseBuildScript takes a commit, a release and an empty directory.
	releaseBuildScript = `set -eo pipefail
git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$3"
GOFLAGS= go -C "$3" build -trimpath -buildvcs=false -ldflags="-X github.com/varve-storage/varve/internal/version.release=$2" -o varve ./cmd/varve`
)

var errNoHistory = errors.New("the commit is not in the git history")

// BuildPreviousRelease returns the path of a binary of PreviousRelease, which it keeps in the user's cache directory.
var BuildPreviousRelease = sync.OnceValues(func() (string, error) { return buildRelease(PreviousRelease, previousReleaseCommit) })

// BuildSecondRelease is BuildPreviousRelease for the first release with cluster version 2.
var BuildSecondRelease = sync.OnceValues(func() (string, error) { return buildRelease(secondRelease, secondReleaseCommit) })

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
	return getReleaseBinary(t, PreviousRelease, BuildPreviousRelease)
}

// GetSecondReleaseBinary is BuildSecondRelease for a test.
func GetSecondReleaseBinary(t testing.TB) string {
	t.Helper()
	return getReleaseBinary(t, secondRelease, BuildSecondRelease)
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
