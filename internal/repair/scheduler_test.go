package repair

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/pool/pooltest"
)

func TestLossesOfSinglePartitionsDoNotEachSortALongQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newFixture(t, pooltest.ClusterOptions{NodeCount: 3, PartitionCount: 512}).getService("n0").config
		b := newBacklog("n0", config.Tables, config.Members, true)
		var last task
		startTasks := func() { b.startTasks(t.Context(), func(_ context.Context, started task) { last = started }) }
		startTasks()
		lost := last.partition
		b.finishTask(last, nil)
		b.requestWork(lost, true, 0)
		startTasks()
		require.Len(t, b.queue, 512-maxRunningTasks-1)

		time.Sleep(time.Second)
		b.finishTask(last, nil)
		startTasks()
		require.Contains(t, append(b.queue, last.partition), lost)
	})
}
