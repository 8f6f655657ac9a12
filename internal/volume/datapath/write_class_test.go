package datapath

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFastAndDeepQueueIsAStream(t *testing.T) {
	for name, load := range map[string]struct {
		writesPerSecond, writesPerCommit int
		expected                         bool
	}{
		"depth 128":           {30000, 8, true},
		"overloaded database": {4000, 100, false},
		"fast commits":        {30000, 2, false},
	} {
		var detector streamDetector
		now := time.Unix(0, 0)
		for index := range 5 * load.writesPerSecond {
			now = now.Add(time.Second / time.Duration(load.writesPerSecond))
			detector.noteWrite(now, 4096, index%load.writesPerCommit == 0)
		}
		require.Equal(t, load.expected, detector.isStreaming(now), name)
		require.False(t, detector.isStreaming(now.Add(streamWindowDuration)), name)
	}
}
