package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLeaderExitsAfterFailedWriteAndRecoversAtRestart(t *testing.T) {
	c := startCluster(t, 5, 5, time.Hour)
	c.createVolume("before")
	leader := c.findLeader()
	require.NoError(t, unix.Prlimit(c.processes[leader].Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	c.createVolume("during")
	require.NotZero(t, c.waitForExit(leader))

	c.startNodes(leader)
	c.waitUntilUp(leader)
	c.killNodes(c.listIndexes(leader)[:2]...)
	c.requireVolumes("before", "during")
}
