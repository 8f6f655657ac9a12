package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func TestSilentNodeIsDownOnlyAfterItsHeartbeatsHaveEnded(t *testing.T) {
	o := &observation{volumes: &volume.Health{}, nodes: []membership.Node{{Name: "slow", Up: true}, {Name: "failed"}}}
	status := o.computeStatus()
	require.Equal(t, stateUnresponsive, status.Nodes[0].State)
	require.Equal(t, stateDown, status.Nodes[1].State)
	require.Len(t, status.Problems, 1)
	require.Contains(t, status.Problems[0], "node slow did not answer")
	require.Len(t, status.Warnings, 1)
	require.Contains(t, status.Warnings[0], "node failed is down")
}

func TestStatusNamesOnlyAnOldBackup(t *testing.T) {
	o := &observation{volumes: &volume.Health{}}
	require.Empty(t, o.computeStatus().Warnings)
	o.lastCollection.OldestBackupTime = clock.FromTime(time.Now().Add(-backupWarningAge / 2))
	require.Empty(t, o.computeStatus().Warnings)
	o.lastCollection.OldestBackupTime = clock.FromTime(time.Now().Add(-2 * backupWarningAge))
	require.Contains(t, o.computeStatus().Warnings[0], "release-backups")
}

func TestStatusWarnsOfOverdueCollection(t *testing.T) {
	o := &observation{volumes: &volume.Health{}}
	o.lastCollection.EndTime = clock.FromTime(time.Now().Add(-25 * time.Hour))
	require.Empty(t, o.computeStatus().Warnings)
	o.lastCollection.EndTime = clock.FromTime(time.Now().Add(-49 * time.Hour))
	require.Contains(t, o.computeStatus().Warnings[0], "no garbage collection has completed since")
}

func TestOnlyANodeThatIsDownIsAwaitedByARecovery(t *testing.T) {
	o := &observation{
		volumes: &volume.Health{}, nodes: []membership.Node{{Name: "busy", Up: true}, {Name: "failed"}},
		reports: map[id.Node]report{"busy": {IsStarted: true, Waits: []recoveryWait{
			{Volume: "short", Nodes: []id.Node{"busy"}, IsShort: true},
			{Volume: "slow", Nodes: []id.Node{"busy"}},
			{Volume: "blocked", Nodes: []id.Node{"busy", "failed"}, IsShort: true},
		}}},
	}
	status := o.computeStatus()
	require.Len(t, status.WaitingRecoveries, 1)
	require.Equal(t, []string{"failed"}, status.WaitingRecoveries[0].WaitingFor)
	require.Len(t, status.Problems, 2)
	require.Contains(t, status.Problems[0], "volume slow")
	require.NotContains(t, status.Problems[0], "--destroyed")
	require.Contains(t, status.Problems[1], "volume blocked: recovery waits for failed;")
}
