package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// requireRoundTrip moves a new volume with a snapshot from cluster a to cluster b, and back.
func (f fixture) requireRoundTrip(t *testing.T, name string) {
	t.Helper()
	const sizeBytes = 1 << 20
	clusters := map[string]*harness.Cluster{"a": f.current, "b": f.current.SelectCluster("b")}
	past, present := harness.GenerateBytes(sizeBytes), harness.GenerateBytes(sizeBytes)
	owner := clusters["a"]
	owner.CreateVolume(t, name, sizeBytes)
	attachment := owner.AttachVolume(t, name)
	attachment.WriteBytes(t, 0, past)
	owner.Run(t, "snapshot", "create", name, "past")
	attachment.WriteBytes(t, 0, present)
	for _, destination := range []string{"b", "a"} {
		owner.Run(t, "volume", "detach", name)
		owner.Run(t, "volume", "move", name, "--to", destination)
		owner = clusters[destination]
		owner.AttachVolume(t, name).RequireContent(t, 0, present)
		harness.WaitUntil(t, "volume "+name+" is hydrated", func() bool { return owner.ShowVolume(t, name).Hydrated })
	}
	owner.Run(t, "volume", "restore", name, "--to", "past", "--force")
	owner.AttachVolume(t, name).RequireContent(t, 0, past)
}

func TestRollingUpgradeWithARollbackUnderLoad(t *testing.T) {
	testenv.RequireBlockDevices(t)
	f := startPreviousRelease(t, "--clusters", "a,b")
	loads := []func(){
		startFileWrites(t, f.previous, "a-0"),
		startFileWrites(t, f.previous, "a-4"),
		startVerification(t, f.previous, "--gc-interval", "1s"),
	}
	f.installRelease(t, f.current, "a-0", "a-1", "a-2")
	// The previous release drops the fields that it does not know from each record that it rewrites.
	f.installRelease(t, f.previous, "a-0", "a-1", "a-2")
	require.Equal(t, 2, f.installRelease(t, f.current, "a-1", "a-2", "a-3", "a-4").ClusterVersion)
	require.Equal(t, 3, f.installRelease(t, f.current, "a-0").ClusterVersion)

	f.current.CreateVolume(t, "early", 1<<20)
	require.Contains(t, f.current.RequireFailure(t, 1, "volume", "move", "early", "--to", "b"), "version 3")
	peer := fixture{previous: f.previous.SelectCluster("b"), current: f.current.SelectCluster("b")}
	require.Equal(t, 3, peer.installRelease(t, peer.current, "b-0", "b-1", "b-2", "b-3", "b-4").ClusterVersion)
	f.requireRoundTrip(t, "upgraded")
	for _, stopAndCheck := range loads {
		stopAndCheck()
	}
	f.current.Run(t, "cluster", "gc")
	f.requireCleanScrub(t)
}
