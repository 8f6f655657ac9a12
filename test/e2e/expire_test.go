package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestExpireCommandDropsNoMoreThanRequested(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	cluster.CreateVolume(t, "db", 1<<20, "--label", "team=shop")
	cluster.Run(t, "snapshot", "create", "db", "good")
	cluster.Run(t, "volume", "attach", "db")
	cluster.CreateVolume(t, "newer", 1<<20, "--label", "team=shop")
	newMapCommand := func() []string {
		return []string{"volume", "map", "db", "--offset", "0", "--at", harness.FormatTime(time.Now())}
	}
	mapDropped := newMapCommand()
	expire := []string{"volume", "expire", "--selector", "team=shop", "--from", "good", "--to", "0s ago"}
	require.Contains(t, cluster.RequireFailure(t, 1, expire...), "no volume was changed")
	require.Contains(t, cluster.RequireFailure(t, 1, "volume", "expire", "newer", "--from", "1h ago", "--to", "0s ago", "--skip-newer"), "no selected volume existed")
	expire = append(expire, "--skip-newer")
	cluster.Run(t, append(expire, "--dry-run")...)
	cluster.Run(t, mapDropped...)

	var volumes []harness.Volume
	cluster.RunJSON(t, &volumes, expire...)
	require.Len(t, volumes, 1)
	require.Contains(t, cluster.RequireFailure(t, 1, mapDropped...), "is expired")
	mapKept := newMapCommand()
	var repeated harness.Volume
	cluster.RunJSON(t, &repeated, "volume", "expire", "db", "--from", "good", "--to", "0s ago")
	require.NotEmpty(t, repeated.AttachedNode)
	cluster.Run(t, mapKept...)
}

func TestExpireCommandReusesOnlyItsOwnRange(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	cluster.CreateVolume(t, "db", 1<<20)
	cluster.CreateVolume(t, "other", 1<<20)
	cluster.Run(t, "snapshot", "create", "db", "good")
	cluster.Run(t, "snapshot", "create", "db", "first")
	cluster.Run(t, "volume", "expire", "db", "--from", "good", "--to", "0s ago")
	dropped := harness.FormatTime(time.Now())
	cluster.Run(t, "snapshot", "create", "db", "second") // Cluster time is after dropped when this returns.
	expireBoth := []string{"volume", "expire", "db", "other", "--from", "good", "--to", "0s ago"}
	cluster.Run(t, expireBoth...)
	require.Contains(t, cluster.RequireFailure(t, 1, "volume", "map", "other", "--offset", "0", "--at", dropped), "is expired")

	cluster.Run(t, "volume", "expire", "db", "other", "--from", "first", "--to", "second")
	kept := harness.FormatTime(time.Now())
	cluster.Run(t, expireBoth...)
	cluster.Run(t, "volume", "map", "other", "--offset", "0", "--at", kept)
}
