package scheduling

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlySerialRequestsCauseYields(t *testing.T) {
	remainingYieldCount.Store(0)
	NoteRequest(false)
	require.Zero(t, remainingYieldCount.Load())
	NoteRequest(true)
	for index := range (yieldsPerRequest - 1) * YieldBlockCount {
		YieldCorePeriodically(index)
	}
	require.EqualValues(t, 1, remainingYieldCount.Load())
	YieldCore()
	YieldCore()
	require.Zero(t, remainingYieldCount.Load())
}
