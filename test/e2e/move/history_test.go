package move_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestHistorySurvivesDestroyedSource(t *testing.T) {
	f := startFixture(t, "--clusters", "a,b")
	workload := harness.StartWorkload(t, f.a.CreateAndAttachVolume(t, "orders", 1<<40), 1)
	var instants []time.Time
	for range 3 {
		workload.WaitForWrites(t, 500)
		instants = append(instants, time.Now())
	}
	f.a.Run(t, "snapshot", "create", "orders", "first", "--at", harness.FormatTime(instants[0]))
	f.a.Run(t, "volume", "label", "orders", "team=shop")
	before := f.a.ShowVolume(t, "orders")

	var moved harness.Volume
	f.a.RunJSON(t, &moved, "volume", "move", "orders", "--to", "b", "--warm", "2s")
	require.Equal(t, before.SizeBytes, moved.SizeBytes)
	require.Equal(t, before.EarliestTime, moved.EarliestTime)
	require.Empty(t, moved.AttachedNode)
	require.Contains(t, f.a.RequireFailure(t, 1, "volume", "attach", "orders", "--force"), "not found")
	attachment := f.b.AttachVolume(t, "orders")
	require.Greater(t, attachment.Epoch, before.Epoch)
	workload.RequirePrefix(t, attachment, time.Now())
	require.Error(t, workload.Stop(t))

	waitUntilHydrated(t, f.b, "orders")
	f.destroyCluster(t, "a")
	f.b.Run(t, "cluster", "gc")
	f.b.Run(t, "cluster", "scrub")
	for index, instant := range instants {
		workload.RequirePrefix(t, attachClone(t, f.b, "orders", fmt.Sprintf("clone-%d", index), harness.FormatTime(instant)), instant)
	}
	workload.RequirePrefix(t, attachClone(t, f.b, "orders", "from-snapshot", "first"), instants[0])
	require.Contains(t, f.b.Run(t, "volume", "show", "orders"), "team=shop")
	require.Contains(t, f.b.Run(t, "volume", "history", "orders"), "from cluster a to cluster b")
}

func TestOperationsBeforeHydration(t *testing.T) {
	const size = 8 * mebibyte
	f := startFixture(t, "--clusters", "a,b,c")
	all := []*harness.Cluster{f.a, f.b, f.c}
	collectEverywhere := func() {
		for _, cluster := range all {
			cluster.Run(t, "cluster", "gc")
		}
	}
	attachment, snapshotted := createFilledVolume(t, f.a, "orders", size)
	f.a.Run(t, "snapshot", "create", "orders", "first")
	var contents [][]byte
	var instants []string
	overwrite := func(attachment harness.Attachment) {
		contents = append(contents, harness.GenerateBytes(size))
		attachment.WriteBytes(t, 0, contents[len(contents)-1])
		instants = append(instants, harness.FormatTime(time.Now()))
	}
	overwrite(attachment)
	overwrite(attachment)

	// Each check reads only a part, so that the rest has to come from hydration.
	releaseHydration := f.holdPoint(t, defect.PointMoveHydrating)
	f.a.Run(t, "volume", "move", "orders", "--to", "b", "--warm", "0s")
	var scrub struct {
		RemoteBlockCount int `json:"remote_block_count"`
	}
	f.b.RunJSON(t, &scrub, "cluster", "scrub")
	require.GreaterOrEqual(t, scrub.RemoteBlockCount, 3*size/block.Size)
	require.Equal(t, string(contents[1][size-block.Size:]), f.b.Run(t, "block", "get", block.ComputeHash(contents[1][size-block.Size:]).String()))
	collectEverywhere()
	attachClone(t, f.b, "orders", "kept", "first").RequireContent(t, 0, snapshotted[:mebibyte])
	f.b.Run(t, "snapshot", "delete", "orders", "first")
	f.b.Run(t, "volume", "restore", "orders", "--to", instants[0])
	attachment = f.b.AttachVolume(t, "orders")
	attachment.RequireContent(t, 0, contents[0][:mebibyte])
	overwrite(attachment)

	for index, hop := range []struct {
		from, to *harness.Cluster
		name     string
	}{{f.b, f.a, "a"}, {f.a, f.b, "b"}, {f.b, f.c, "c"}} {
		hop.from.Run(t, "volume", "move", "orders", "--to", hop.name, "--warm", "0s")
		collectEverywhere()
		require.False(t, hop.to.ShowVolume(t, "orders").Hydrated)
		for version, instant := range instants {
			hop.to.Run(t, "volume", "restore", "orders", "--to", instant, "--force")
			hop.to.AttachVolume(t, "orders").RequireContent(t, 0, contents[version][:(index+2)*mebibyte])
		}
	}
	require.False(t, f.b.ShowVolume(t, "kept").Hydrated)

	releaseHydration()
	collectEverywhere()
	waitUntilNoMoveIsOpen(t, all...)
	collectEverywhere()
	require.Less(t, f.a.GetStatus(t).UniqueBytes, uint64(mebibyte))
	require.Less(t, f.b.GetStatus(t).UniqueBytes, uint64(size+mebibyte))
	f.destroyCluster(t, "a")
	require.True(t, f.b.ShowVolume(t, "kept").Hydrated)
	f.b.AttachVolume(t, "kept").RequireContent(t, 0, snapshotted)
	f.b.Run(t, "cluster", "scrub")
	f.destroyCluster(t, "b")
	f.c.Run(t, "cluster", "scrub")
	for version, instant := range instants {
		attachClone(t, f.c, "orders", fmt.Sprintf("clone-%d", version), instant).RequireContent(t, 0, contents[version])
	}
}
