package membership_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// versionedNode keeps the saved cluster version across the processes of one node.
type versionedNode struct {
	*membership.Agent
	name         id.Node
	savedVersion atomic.Uint32
	// stop ends the process and returns the result of its agent.
	stop func() error
}

func (n *versionedNode) startProcess(t *testing.T, metadata *catalog.Catalog, supported version.Cluster) {
	agent, err := membership.NewAgent(membership.AgentConfig{
		Self:    membership.Node{Name: n.name, Address: string(n.name), Boot: id.NewRandom[id.Boot](), MaxClusterVersion: supported},
		Catalog: metadata, FS: vfs.NewMem(), Directory: "/membership", Logger: slog.New(slog.DiscardHandler),
		ClusterVersion: version.Cluster(n.savedVersion.Load()),
		SaveClusterVersion: func(seen version.Cluster) error {
			n.savedVersion.Store(uint32(seen))
			return nil
		},
	})
	if n.Agent, n.stop = agent, func() error { return err }; err != nil {
		return
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- agent.Run(ctx) }()
	n.stop = func() error {
		cancel()
		return <-result
	}
	time.Sleep(time.Second)
}

func (n *versionedNode) restartProcess(t *testing.T, metadata *catalog.Catalog, supported version.Cluster) {
	require.NoError(t, n.stop())
	n.startProcess(t, metadata, supported)
}

func startVersionedPair(t *testing.T, supported version.Cluster) (metadata *catalog.Catalog, first, second *versionedNode) {
	metadata, first, second = catalogtest.New(t), &versionedNode{name: "first"}, &versionedNode{name: "second"}
	first.startProcess(t, metadata, supported)
	second.startProcess(t, metadata, supported)
	return metadata, first, second
}

func requireClusterVersion(t *testing.T, metadata *catalog.Catalog, observer *versionedNode, expected version.Cluster) {
	t.Helper()
	time.Sleep(time.Second)
	stored, err := metadata.GetClusterVersion(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, stored)
	require.Equal(t, expected, observer.GetSnapshot().GetClusterVersion())
}

func TestNewClusterStartsAtTheHighestVersionWithoutARecount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		metadata, first, _ := startVersionedPair(t, version.MaxCluster)
		requireClusterVersion(t, metadata, first, version.MaxCluster)
		stage, err := metadata.GetRecountStage(t.Context())
		require.NoError(t, err)
		require.Equal(t, catalog.RecountComplete, stage)
	})
}

func TestRollbackHoldsTheVersionBackAndIsRefusedAfterTheRise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		metadata, first, second := startVersionedPair(t, version.Cluster1)
		first.restartProcess(t, metadata, version.Cluster2)
		require.Equal(t, []id.Node{"second"}, second.GetSnapshot().ListNodesBelow(version.Cluster2))
		first.restartProcess(t, metadata, version.Cluster1)
		require.False(t, second.GetSnapshot().IsUpgradingTo(version.Cluster2))
		second.restartProcess(t, metadata, version.Cluster2)
		requireClusterVersion(t, metadata, second, version.Cluster1)

		first.restartProcess(t, metadata, version.Cluster2)
		requireClusterVersion(t, metadata, second, version.Cluster2)
		first.restartProcess(t, metadata, version.Cluster1)
		require.ErrorIs(t, first.stop(), membership.ErrUnsupportedVersion)
		first.savedVersion.Store(0) // An empty disk.
		first.startProcess(t, metadata, version.Cluster1)
		require.ErrorIs(t, first.stop(), membership.ErrUnsupportedVersion)
		require.Empty(t, second.GetSnapshot().ListNodesBelow(version.Cluster2))
	})
}

func TestVersionRisesWhenTheLastOlderNodeIsDestroyedOrRemoved(t *testing.T) {
	for name, remove := range map[string]func(context.Context, *versionedNode) error{
		"destroyed": func(ctx context.Context, n *versionedNode) error {
			return n.SetState(ctx, "second", membership.Destroyed)
		},
		"removed": func(ctx context.Context, n *versionedNode) error { return n.RemoveNode(ctx, "second") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				metadata, first, second := startVersionedPair(t, version.Cluster1)
				require.NoError(t, second.stop())
				first.restartProcess(t, metadata, version.Cluster2)
				requireClusterVersion(t, metadata, first, version.Cluster1)
				require.NoError(t, remove(t.Context(), first))
				requireClusterVersion(t, metadata, first, version.Cluster2)
			})
		})
	}
}

func TestCatalogFromAnOlderBackupRegainsItsVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		metadata, first, second := startVersionedPair(t, version.Cluster1)
		require.NoError(t, second.stop())
		first.savedVersion.Store(uint32(version.Cluster2)) // The version rose after the backup.
		first.restartProcess(t, metadata, version.Cluster2)
		requireClusterVersion(t, metadata, first, version.Cluster2)

		// The same restore while the node runs.
		require.NoError(t, catalog.NewCollection[any](metadata, catalog.MemberCollection).Delete(t.Context(), catalog.ClusterVersionKey))
		requireClusterVersion(t, metadata, first, version.Cluster2)
	})
}
