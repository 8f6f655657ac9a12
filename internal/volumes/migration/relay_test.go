package migration

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// Whichever node has the link, another one serves the commands, or runs a shard, a step or the restore.
func TestOneNodeWithALinkCompletesMovesAndCatalogRestores(t *testing.T) {
	for connectedIndex := range 3 {
		t.Run(fmt.Sprintf("n%d", connectedIndex), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFleet(t)
				for index := range 3 {
					if index != connectedIndex {
						f.nodesWithoutLink.Store(fmt.Sprintf("a-n%d", index), true)
						f.nodesWithoutLink.Store(fmt.Sprintf("b-n%d", index), true)
					}
				}
				a, b := f.startCluster(&testCluster{name: "a"}), f.startCluster(&testCluster{name: "b"})
				f.pairClusters(a, b)
				model := f.createVolume(a)
				model.writeAndSnapshot(a)
				backup := a.createBackup()
				require.NoError(t, moveVolume(f.ctx, a.Service, "b"))
				f.waitUntilSettled()
				a.crashAndRestore(backup)
				f.waitUntilSettled()

				owners, renamed := model.listCopies()
				require.Len(t, owners, 1)
				require.Empty(t, renamed)
				require.Same(t, b, owners[0].cluster)
				model.requireExactHistory(owners[0], 1)
			})
		})
	}
}

func TestNodeWithoutALinkReachesAPeerWithTwoSilentAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		f.nodesWithoutLink.Store("a-n0", true)
		a, b := f.startCluster(&testCluster{name: "a"}), f.startCluster(&testCluster{name: "b"})
		f.pairClusters(a, b)
		_, err := a.Registry.UpdatePeer(f.ctx, "b", func(peer *registry.Peer) error {
			f.listeners.Store("silent-1", bufconn.Listen(1))
			f.listeners.Store("silent-2", bufconn.Listen(1))
			peer.Addresses = []string{"silent-1", "silent-2"}
			for range 14 { // The search for a relay probes only three addresses.
				peer.Addresses = append(peer.Addresses, "b")
			}
			return nil
		})
		require.NoError(t, err)
		f.createVolume(a)
		require.NoError(t, moveVolume(f.ctx, a.Service, "b"))
	})
}
