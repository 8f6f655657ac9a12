package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBootClockMakesASystemCallOnlyAfterTheWallClockHasMoved(t *testing.T) {
	var running, suspended, stepped, callCount int64
	derived := &bootClock{
		readRuntime: func() int64 { return running },
		readWall:    func() int64 { return int64(time.Hour) + running + suspended + stepped },
		readBoot: func() int64 {
			callCount++
			return running + suspended
		},
	}
	for index, changed := range []*int64{&running, &suspended, &stepped, &suspended} {
		*changed += int64(time.Minute)
		for range 100 {
			running += int64(time.Second)
			require.Equal(t, Monotonic(running+suspended), derived.readTime())
		}
		require.EqualValues(t, index+1, callCount)
	}
}
