package move_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestSwitchOverUnderLoadLosesNothingAndReversesTheStandby(t *testing.T) {
	f := startFixture(t, "--clusters", "a,b", "--wan-rtt", "30ms")
	const coldBytes = 16 * mebibyte
	f.a.CreateVolume(t, "data", harness.WorkloadSize+coldBytes)
	attachment, content := f.a.AttachVolume(t, "data"), harness.GenerateBytes(coldBytes)
	attachment.WriteBytes(t, harness.WorkloadSize, content)
	f.a.Run(t, "standby", "create", "data", "--to", "b", "--wait")
	workload := harness.StartWorkload(t, attachment, 1)
	workload.WaitForWrites(t, 100)
	f.a.Run(t, "volume", "move", "data", "--to", "b")
	require.Error(t, workload.Stop(t))

	heal := f.cutLink(t)
	moved := f.b.AttachVolume(t, "data")
	workload.RequirePrefix(t, moved, time.Now())
	moved.RequireContent(t, harness.WorkloadSize, content)
	heal()
	waitUntilNoMoveIsOpen(t, f.a, f.b)
	waitUntilStandbyHasPresent(t, f.a)
	for _, cluster := range []*harness.Cluster{f.a, f.b} {
		standbys := listStandbys(t, cluster)
		require.Len(t, standbys, 1)
		require.Equal(t, []any{"b", "a", "following", 0}, []any{standbys[0].SourceCluster, standbys[0].StandbyCluster, standbys[0].State, standbys[0].GuardCount})
	}
	require.Less(t, f.countLinkBytes(t, "a"), coldBytes/8)

	f.a.Run(t, "cluster", "gc")
	f.destroyCluster(t, "b")
	promoteStandbys(t, f.a, "data", "--source-is-stopped")
	returned := f.a.AttachVolume(t, "data")
	workload.RequirePrefix(t, returned, time.Now())
	returned.RequireContent(t, harness.WorkloadSize, content)
}
