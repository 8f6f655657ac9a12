//go:build race

package standby

import (
	"runtime"
	"testing"
)

// With several processors, the race detector of Go 1.26 crashes in the timers of a synctest bubble.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}
