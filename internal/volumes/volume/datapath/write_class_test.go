package datapath

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/sys/scheduling/schedulingtest"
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

func TestOnlyAWriteThatFindsAndLeavesTheQueueShallowGivesAStreamPriority(t *testing.T) {
	for name, write := range map[string]struct {
		isShallow   bool
		queuedBytes int64
		expected    scheduling.Class
	}{
		"commit":                      {true, 0, scheduling.ClassForeground},
		"first write of a deep queue": {true, 512 << 10, scheduling.ClassBulk},
		"last write of a deep queue":  {false, 0, scheduling.ClassBulk},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := bulkGate{flow: scheduling.NewScheduler(nil).NewFlow(scheduling.ClassBulk)}
			gate.noteAcknowledgement(&request{dataBytes: 4096, isShallow: write.isShallow}, write.queuedBytes)
			require.Equal(t, write.expected, gate.selectFlow().GetClass(), name)
		})
	}
}

func TestSmallWritesAmongBulkWritesAreNotLoggedAsCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := bulkGate{flow: scheduling.NewScheduler(nil).NewFlow(scheduling.ClassBulk)}
		require.Zero(t, gate.tryPass(&ticket{dataBytes: 1 << 20}, 0))
		require.Equal(t, scheduling.ClassBulk, gate.selectLogClass())
		time.Sleep(commitPriorityDuration)
		require.Equal(t, scheduling.ClassForeground, gate.selectLogClass(), "the bulk writes have ended")
		require.Zero(t, gate.tryPass(&ticket{dataBytes: 1 << 20}, 0))
		gate.noteAcknowledgement(&request{dataBytes: 4096, isShallow: true}, 0)
		require.Equal(t, scheduling.ClassForeground, gate.selectLogClass(), "the volume has a commit")
	})
}

func TestNextBulkWriteStartsWhenTheQueueIsEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := schedulingtest.NewBusyScheduler(t.Context())
		scheduler.ObserveLatency(scheduling.StageWriter, time.Millisecond)
		time.Sleep(100 * time.Millisecond)
		gate := bulkGate{flow: scheduler.NewFlow(scheduling.ClassBulk)}
		waiting := &ticket{dataBytes: scheduling.BulkWindowBytes}
		for gate.tryPass(waiting, 0) == 0 { // The ticket keeps no state once it has passed.
			require.Nil(t, waiting.bulkGrant)
		}
		gate.noteAcknowledgement(&request{dataBytes: scheduling.BulkWindowBytes}, scheduling.BulkWindowBytes)
		require.NotZero(t, gate.tryPass(waiting, scheduling.BulkWindowBytes))
		gate.noteAcknowledgement(&request{dataBytes: scheduling.BulkWindowBytes}, 0)
		require.Zero(t, gate.tryPass(waiting, 0))
	})
}

func TestLargeWriteAfterManySmallOnesIsNotPaced(t *testing.T) {
	const largeBytes = 1 << 20
	for name, load := range map[string]struct {
		smallCount  int
		isStreaming bool
		expected    scheduling.Class
	}{
		"queue with a backlog": {255, false, scheduling.ClassForeground},
		"import":               {4, false, scheduling.ClassBulk},
		"stream":               {255, true, scheduling.ClassBulk},
	} {
		synctest.Test(t, func(t *testing.T) {
			gate := bulkGate{flow: scheduling.NewScheduler(nil).NewFlow(scheduling.ClassBulk)}
			for range 32 {
				for range load.smallCount {
					gate.noteAdmission(4096, load.isStreaming)
				}
				time.Sleep(commitPriorityDuration)
				require.Zero(t, gate.tryPass(&ticket{dataBytes: largeBytes}, maxCommitBytes))
				gate.noteAdmission(largeBytes, load.isStreaming)
				require.Equal(t, load.expected, gate.selectFlow().GetClass(), name)
			}
		})
	}
}
