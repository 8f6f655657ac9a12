//go:build defects

package defect

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"
)

var enabledName atomic.Value

func init() { enabledName.Store(Name(os.Getenv("VARVE_DEFECT"))) }

// IsEnabled reports whether name is the defect that is enabled in this process.
func IsEnabled(name Name) bool { return enabledName.Load().(Name) == name }

// Enable enables one defect in the whole process until the test ends. The test
// must not run in parallel with others.
func Enable(test interface{ Cleanup(func()) }, name Name) {
	previous := enabledName.Swap(name)
	test.Cleanup(func() { enabledName.Store(previous) })
}

// PauseAt blocks until ctx ends while the directory VARVE_PAUSE_DIRECTORY has a file named
// after point. It reports its process ID in a file of that name with the suffix ".reached".
func PauseAt(ctx context.Context, point Point) {
	directory := os.Getenv("VARVE_PAUSE_DIRECTORY")
	path := filepath.Join(directory, string(point))
	for isFirst := true; directory != "" && ctx.Err() == nil; isFirst = false {
		if _, err := os.Stat(path); err != nil {
			return
		}
		if isFirst {
			_ = os.WriteFile(path+".reached", []byte(strconv.Itoa(os.Getpid())), 0o600) // The test times out without it.
		}
		time.Sleep(10 * time.Millisecond)
	}
}
