//go:build defects

package defect

import (
	"os"
	"sync/atomic"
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
