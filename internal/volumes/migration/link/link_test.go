package link

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

var catalogMethod = transport.Method{Code: 1, Name: "test.catalog"}

// testCluster is one node with a catalog of its own.
type testCluster struct {
	*Link
	name, address string
	authority     pki.Authority
}

// startClusters starts clusters of one name and one authority.
func startClusters(t *testing.T, name string, catalogIDs ...id.Catalog) (clusters []*testCluster) {
	authority, err := pki.NewAuthority(name)
	require.NoError(t, err)
	credential, err := authority.Issue(pki.RoleNode, name, time.Hour)
	require.NoError(t, err)
	config, err := credential.NewServerConfig()
	require.NoError(t, err)
	for _, catalogID := range catalogIDs {
		metadata := catalogtest.New(t)
		_, err := metadata.Transact(t.Context(), catalog.NewCollection[id.Catalog](metadata, "identity").PutRecord("catalog", catalogID))
		require.NoError(t, err)
		port, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		mux := transport.NewMux(port, config, nil)
		t.Cleanup(func() { _ = mux.Close() })
		cluster := &testCluster{New(registry.New(metadata), transport.DialTCP, func() bool { return true }, nil), name, port.Addr().String(), authority}
		Handle(cluster.Link, catalogMethod, func(context.Context, string, int) (id.Catalog, error) { return catalogID, nil })
		listener := mux.Listen(pki.ServiceMove, pki.RolePeer)
		go func() { _ = cluster.Serve(t.Context(), listener) }()
		clusters = append(clusters, cluster)
	}
	return clusters
}

func (c *testCluster) addPeer(t *testing.T, other *testCluster) {
	credential, err := other.authority.Issue(pki.RolePeer, c.name, time.Hour)
	require.NoError(t, err)
	_, err = c.registry.UpdatePeer(t.Context(), other.name, func(peer *registry.Peer) error {
		peer.Name, peer.Credential, peer.Addresses = other.name, credential, append([]string{other.address}, peer.Addresses...)
		return nil
	})
	require.NoError(t, err)
}

func (c *testCluster) callPeer(t *testing.T, name string) (id.Catalog, error) {
	return Call[id.Catalog](t.Context(), c.Link, Route{Peer: name}, catalogMethod, 0)
}

func TestNodeOfAnotherCatalogOrAuthorityDoesNotAnswerForThePeer(t *testing.T) {
	local, remotes := startClusters(t, "a", "local")[0], startClusters(t, "b", "paired", "reimaged")
	paired, reimaged := remotes[0], remotes[1]
	unrelated := startClusters(t, "b", "paired")[0]
	unrelated.authority = paired.authority // Only its address changes hands.
	local.addPeer(t, paired)
	paired.addPeer(t, local)
	_, err := local.callPeer(t, "b")
	require.NoError(t, err)

	for _, wrong := range []*testCluster{reimaged, unrelated} {
		local.addPeer(t, wrong)
		_, err = local.callPeer(t, "b")
		require.ErrorIs(t, err, transport.ErrUnreachable)
		require.NotErrorIs(t, err, registry.ErrNotPaired)
		actual, err := local.callPeer(t, "b")
		require.NoError(t, err)
		require.EqualValues(t, "paired", actual)
	}

	reimaged.addPeer(t, local)
	_, err = reimaged.callPeer(t, "a")
	require.ErrorContains(t, err, "was paired with catalog paired")
}

func TestOpenConnectionOfAFormerPeerIsRefusedAfterItsNameIsPairedAgain(t *testing.T) {
	local, remotes := startClusters(t, "a", "local")[0], startClusters(t, "b", "former", "replacement")
	for _, remote := range remotes {
		require.NoError(t, local.registry.RemovePeer(t.Context(), "b"))
		local.addPeer(t, remote)
		remote.addPeer(t, local)
		for range 2 { // The first call records the catalog ID, and the second opens the lasting connection.
			_, err := remote.callPeer(t, "a")
			require.NoError(t, err)
		}
	}
	_, err := remotes[0].callPeer(t, "a")
	require.ErrorIs(t, err, registry.ErrNotPaired)
}
