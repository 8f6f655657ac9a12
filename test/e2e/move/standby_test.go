package move_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

// standbyStatus is an element of the output of `varve standby list`.
type standbyStatus struct {
	Name           string    `json:"name"`
	SourceCluster  string    `json:"source_cluster"`
	StandbyCluster string    `json:"standby_cluster"`
	State          string    `json:"state"`
	RecoveryTime   time.Time `json:"recovery_time"`
	LagSeconds     float64   `json:"lag_seconds"`
	GuardCount     int       `json:"guard_count"`
}

func listStandbys(t *testing.T, cluster *harness.Cluster) (standbys []standbyStatus) {
	cluster.RunJSON(t, &standbys, "standby", "list")
	return standbys
}

func waitForStandby(t *testing.T, cluster *harness.Cluster, description string, condition func(standbyStatus) bool) (status standbyStatus) {
	harness.WaitUntil(t, "the standby "+description, func() bool {
		status = listStandbys(t, cluster)[0]
		return condition(status)
	})
	return status
}

func waitUntilStandbyHasPresent(t *testing.T, cluster *harness.Cluster) time.Time {
	now := time.Now()
	return waitForStandby(t, cluster, "has the present", func(s standbyStatus) bool { return s.RecoveryTime.After(now) }).RecoveryTime
}

func cloneStandby(t *testing.T, cluster *harness.Cluster, name, newName string, instant time.Time) harness.Attachment {
	cluster.Run(t, "standby", "clone", name, newName, "--at", harness.FormatTime(instant))
	return cluster.AttachVolume(t, newName)
}

func TestStandbySurvivesFaultsAndTheLossOfItsSource(t *testing.T) {
	f := startFixture(t, "--clusters", "a,b", "--wan-rtt", "30ms")
	attachment, content := createFilledVolume(t, f.a, "files", 4*mebibyte)
	contentsByTime := map[time.Time][]byte{time.Now(): content}
	overwrite := func() {
		content = harness.GenerateBytes(mebibyte)
		attachment.WriteBytes(t, 0, content)
		contentsByTime[time.Now()] = content
	}
	overwrite()

	f.a.CreateVolume(t, "taken", mebibyte)
	f.b.CreateVolume(t, "taken", mebibyte)
	require.Contains(t, f.a.RequireFailure(t, 1, "standby", "create", "taken", "--to", "b"), `cluster "b" has a volume "taken"`)
	require.Contains(t, f.a.RequireFailure(t, 1, "standby", "create", "files", "--to", "c"), `"c" is not a peer`)
	require.Empty(t, listStandbys(t, f.a))

	var created []standbyStatus
	start := time.Now()
	f.a.RunJSON(t, &created, "standby", "create", "files", "--to", "b", "--wait")
	require.Equal(t, []string{"files", "a", "b", "following"}, []string{created[0].Name, created[0].SourceCluster, created[0].StandbyCluster, created[0].State})
	require.True(t, created[0].RecoveryTime.After(start))
	require.Contains(t, f.b.RequireFailure(t, 1, "standby", "clone", "files", "future", "--at", harness.FormatTime(start.Add(time.Hour))), "has history from")
	overwrite()
	waitUntilStandbyHasPresent(t, f.b)

	heal := f.cutLink(t)
	overwrite()
	interrupted := waitForStandby(t, f.a, "is interrupted", func(s standbyStatus) bool { return s.State == "interrupted" })
	require.False(t, interrupted.RecoveryTime.IsZero())
	require.Greater(t, interrupted.LagSeconds, 2.0)
	f.a.Run(t, "cluster", "gc")
	f.a.KillNodes(t, "b-0", "b-1", "b-2", "b-3", "b-4")
	heal()
	overwrite()
	f.a.StartAllNodes(t)
	f.b.Run(t, "cluster", "gc")
	waitUntilStandbyHasPresent(t, f.b)

	database := f.a.CreateAndAttachVolume(t, "database", harness.WorkloadSize)
	f.a.Run(t, "standby", "create", "database", "--to", "b", "--wait")
	workload := harness.StartWorkload(t, database, 1)
	workload.WaitForWrites(t, 200)
	middle := time.Now()
	waitUntilStandbyHasPresent(t, f.b)
	f.destroyCluster(t, "a")
	_ = workload.Stop(t) // Its last requests fail.

	harness.WaitUntil(t, "the status warns", func() bool {
		return strings.Contains(f.b.Run(t, "cluster", "status"), "2 standbys do not follow their source")
	})
	harness.WaitUntil(t, "the failure is exported", func() bool { return sumMetric(t, "varve_cluster_failed_standbys", f.a.GetNode(t, "b-0")) == 2 })
	last := listStandbys(t, f.b)
	require.Zero(t, last[0].GuardCount+last[1].GuardCount)
	f.b.Run(t, "cluster", "gc")
	f.b.Run(t, "standby", "clone", "database", "drill")
	workload.RequirePrefix(t, f.b.AttachVolume(t, "drill"), last[0].RecoveryTime)
	for instant, expected := range contentsByTime {
		cloneStandby(t, f.b, "files", fmt.Sprint("files-", instant.UnixNano()), instant).RequireContent(t, 0, expected)
	}
	require.Contains(t, f.b.RequireFailure(t, 2, "standby", "promote", "database"), "--accept-loss")
	instant := promoteStandbys(t, f.b, "database", "files", "--source-is-stopped")
	require.Equal(t, slices.MinFunc([]time.Time{last[0].RecoveryTime, last[1].RecoveryTime}, time.Time.Compare), instant)
	require.Equal(t, instant, promoteStandbys(t, f.b, "files", "database"))
	f.b.Run(t, "standby", "delete", "database", "files")
	require.Empty(t, listStandbys(t, f.b))
	f.b.Run(t, "cluster", "gc")
	workload.RequirePrefix(t, f.b.AttachVolume(t, "database"), instant)
	workload.RequirePrefix(t, attachClone(t, f.b, "database", "middle", harness.FormatTime(middle)), middle)
}

func promoteStandbys(t *testing.T, cluster *harness.Cluster, arguments ...string) time.Time {
	var result struct {
		PromotedTo time.Time `json:"promoted_to"`
	}
	cluster.RunJSON(t, &result, append([]string{"standby", "promote", "--accept-loss"}, arguments...)...)
	return result.PromotedTo
}

func TestPromotionFencesARunningSourceForGood(t *testing.T) {
	f := startFixture(t, "--clusters", "a,b", "--wan-rtt", "30ms")
	f.a.CreateVolume(t, "data", 2*harness.WorkloadSize, "--label", "tier=gold")
	attachment, content := f.a.AttachVolume(t, "data"), harness.GenerateBytes(harness.WorkloadSize)
	attachment.WriteBytes(t, harness.WorkloadSize, content)
	backupPath := filepath.Join(t.TempDir(), "backup")
	f.a.Run(t, "cluster", "backup", "--out", backupPath)
	f.a.Run(t, "standby", "create", "--selector", "tier=gold", "--to", "b", "--wait")
	workload := harness.StartWorkload(t, attachment, 1)
	workload.WaitForWrites(t, 100)
	promoteStandbys(t, f.b, "--selector", "tier=gold")
	require.Error(t, workload.Stop(t))
	require.Contains(t, f.a.RequireFailure(t, 1, "volume", "attach", "data"), "not found")
	promoted := f.b.AttachVolume(t, "data")
	workload.RequirePrefix(t, promoted, time.Now())

	// The backup has neither the grant nor the fence.
	for _, node := range f.a.StopAllNodes(t) {
		if node.Cluster == "a" {
			f.a.Run(t, "cluster", "restore", "--no-peers", backupPath, "--data-dir", node.DataDirectory)
		}
	}
	f.a.StartAllNodes(t)
	harness.WaitUntil(t, "the peer has answered", func() bool { return tryCollectGarbage(t, f.a) })
	require.Contains(t, f.a.RequireFailure(t, 1, "volume", "attach", "data"), "not found")

	f.b.Run(t, "standby", "create", "data", "--to", "a", "--wait")
	promoteStandbys(t, f.a, "data")
	returned := f.a.AttachVolume(t, "data")
	workload.RequirePrefix(t, returned, time.Now())
	returned.RequireContent(t, harness.WorkloadSize, content)
}

func TestStandbyPullsAgainWhatItsClusterHasLost(t *testing.T) {
	f := startFixture(t, "--clusters", "a,b")
	_, content := createFilledVolume(t, f.a, "data", 4*mebibyte)
	f.a.Run(t, "standby", "create", "data", "--to", "b", "--wait")
	names := []string{"b-2", "b-3", "b-4"}
	f.a.KillNodes(t, names...)
	for _, name := range names {
		poolDirectory := filepath.Join(f.a.GetNode(t, name).DataDirectory, "pool")
		require.DirExists(t, poolDirectory)
		require.NoError(t, os.RemoveAll(poolDirectory))
		f.a.StartNode(t, name)
	}
	harness.WaitUntil(t, "a scrub finds no lost block", func() bool { return f.b.Execute(t, "cluster", "scrub").ExitStatus == 0 })
	f.destroyCluster(t, "a")
	f.b.Run(t, "standby", "clone", "data", "drill")
	f.b.AttachVolume(t, "drill").RequireContent(t, 0, content)
}
