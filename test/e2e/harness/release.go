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

	"github.com/varve-storage/varve/internal/testenv"
)

const (
	// PreviousRelease is the release that a cluster is upgraded from.
	PreviousRelease       = "0.1.0"
	previousReleaseCommit = "70e5f833d9e06823bdb75a1beb72000fcaf2ef34"

	// releaseBuildScript takes a commit, a release and an empty directory.
	releaseBuildScript = `set -eo pipefail
git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$3"
GOFLAGS= go -C "$3" build -trimpath -buildvcs=false -ldflags="-X github.com/varve-storage/varve/internal/version.release=$2" -o varve ./cmd/varve`
)

var errNoHistory = errors.New("commit " + previousReleaseCommit + " is not in the git history")

// BuildPreviousRelease returns the path of a binary of PreviousRelease, which it keeps in the user's cache directory.
var BuildPreviousRelease = sync.OnceValues(func() (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(cacheDirectory, "varve-test", previousReleaseCommit)
	path := filepath.Join(directory, "varve")
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	if err := exec.Command("git", "cat-file", "-e", previousReleaseCommit).Run(); err != nil {
		return "", fmt.Errorf("%w: %w", errNoHistory, err)
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	sourceDirectory, err := os.MkdirTemp(directory, "source-")
	if err != nil {
		return "", err
	}
	output, err := exec.Command("bash", "-c", releaseBuildScript, "bash", previousReleaseCommit, PreviousRelease, sourceDirectory).CombinedOutput()
	if err == nil {
		err = os.Rename(filepath.Join(sourceDirectory, "varve"), path)
	}
	if err := errors.Join(err, os.RemoveAll(sourceDirectory)); err != nil {
		return "", fmt.Errorf("build release %s: %w\n%s", PreviousRelease, err, output)
	}
	return path, nil
})

// GetPreviousReleaseBinary is BuildPreviousRelease for a test, which needs the repository's git history.
func GetPreviousReleaseBinary(t testing.TB) string {
	t.Helper()
	testenv.SkipIfShort(t)
	path, err := BuildPreviousRelease()
	if errors.Is(err, errNoHistory) {
		testenv.ReportMissing(t, "the git history of release "+PreviousRelease)
	}
	require.NoError(t, err)
	return path
}
