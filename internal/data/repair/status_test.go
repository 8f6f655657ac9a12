package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepairWarningEndsWhenTheFailedNodeRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		work := f.getService(holders[0]).backlog
		disk := f.CrashNode(holders[1])
		work.requestAll()
		time.Sleep(time.Minute)
		require.NotEmpty(t, work.getProgress().Failure)
		f.StartNode(holders[1], disk)
		require.Empty(t, work.getProgress().Failure)
	})
}
