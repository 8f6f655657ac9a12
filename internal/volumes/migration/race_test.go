//go:build race

package migration

import (
	"runtime"
	"testing"
)

// With several processors, the race detector of Go 1.26 crashes in the timers of a synctest bubble.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	*scenarioCount, *sequenceCount, skipsLargeManifests = 6, 2, true // A test takes ten times as long.
	m.Run()
}
