package fileio

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachOperationStallsAtItsOwnDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, changes := time.Now(), make(chan string, 4)
		detector := StallDetector{OnChange: func(directory string, isStalled bool) {
			changes <- fmt.Sprint(directory, " ", isStalled, " ", time.Since(start))
		}}
		detector.TrackOperation("completed")()
		time.Sleep(time.Second)
		endFirst := detector.TrackOperation("first")
		time.Sleep(time.Second)
		endSecond := detector.TrackOperation("second")
		time.Sleep(StallTimeout - time.Second - 1)
		require.NoError(t, detector.GetError())

		require.Equal(t, "first true 21s", <-changes)
		require.Equal(t, "second true 22s", <-changes)
		require.ErrorContains(t, detector.GetError(), "first")
		endFirst()
		require.Equal(t, "first false 22s", <-changes)
		require.ErrorContains(t, detector.GetError(), "second")
		endSecond()
		require.Equal(t, "second false 22s", <-changes)
		require.NoError(t, detector.GetError())
	})
}
