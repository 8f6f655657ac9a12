package upgrade

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestExpiredRangeNeedsClusterVersion2AtBothEndsOfAMove(t *testing.T) {
	f := startPreviousRelease(t, "--clusters", "a,b")
	attachment := f.previous.CreateAndAttachVolume(t, "db", 1<<20)
	var contents [3][]byte
	var instants [3]string
	for index := range contents {
		contents[index] = harness.GenerateBytes(1 << 20)
		attachment.WriteBytes(t, 0, contents[index])
		instants[index] = harness.FormatTime(time.Now())
	}
	f.previous.Run(t, "volume", "detach", "db")
	expire := []string{"volume", "expire", "db", "--from", instants[0], "--to", instants[2]}
	f.current.RequireFailure(t, 1, expire...)

	f.installRelease(t, f.current, "a-0", "a-1", "a-2", "a-3", "a-4")
	f.current.Run(t, expire...)
	attachment = f.current.AttachVolume(t, "db")
	require.Contains(t, f.current.RequireFailure(t, 1, "volume", "move", "db", "--to", "b"), "run the same release on both")
	attachment.RequireContent(t, 0, contents[2])

	f.current.StopAllNodes(t)
	f.current.StartAllNodes(t)
	destination := fixture{current: f.current.SelectCluster("b")}
	destination.waitForStatus(t, func(status clusterStatus) bool { return status.ClusterVersion == 2 })
	f.current.Run(t, "volume", "move", "db", "--to", "b")
	require.Contains(t, destination.current.RequireFailure(t, 1, "volume", "clone", "db", "copy", "--at", instants[1]), "is expired")
	for _, index := range []int{0, 2} {
		destination.current.AttachVolume(t, "db", "--at", instants[index]).RequireContent(t, 0, contents[index])
	}
}
