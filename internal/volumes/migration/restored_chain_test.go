package migration

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// runWithThreeClusters pairs a, b and c, which do not hydrate, and backs them up while a has the volume.
func runWithThreeClusters(t *testing.T, run func(*scenarioRun)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		for _, name := range []string{"a", "b", "c"} {
			f.startCluster(&testCluster{name: name, isHydrationDisabled: true})
		}
		for index, c := range f.clusters {
			f.pairClusters(c, f.clusters[(index+1)%len(f.clusters)])
		}
		r := &scenarioRun{volumeModel: f.createVolume(f.clusters[0]), owner: f.clusters[0], backups: map[*testCluster]catalog.Backup{}}
		r.writeAndSnapshot(r.owner)
		r.createBackups()
		run(r)
	})
}

func (r *scenarioRun) createBackups() {
	for _, c := range r.clusters {
		r.backups[c] = c.createBackup()
	}
}

func (r *scenarioRun) moveAlongRoute(route string) {
	for _, name := range route {
		r.writeAndSnapshot(r.owner)
		require.NoError(r.t, moveVolume(r.ctx, r.owner.Service, string(name)))
		r.owner = r.getCluster(name)
	}
}

func (r *scenarioRun) restoreGroups(groups ...string) {
	for _, names := range groups {
		r.restartClusters(names)
		time.Sleep(20 * time.Second)
	}
}

func (r *scenarioRun) enableHydration(names string) {
	for _, name := range names {
		r.getCluster(name).isHydrationDisabled = false
	}
	r.restoreGroups("")
}

func (r *scenarioRun) requireEveryWrite() {
	r.enableHydration("abc")
	r.waitUntilSettled()
	for _, c := range r.clusters {
		warning := c.describeRecovery()
		require.Empty(r.t, warning, "cluster %s", c.name)
	}
	r.requireNoLeftovers()
	require.Equal(r.t, []string{r.owner.name, volumeName}, []string{r.getOnlyCopy().cluster.name, r.getOnlyCopy().record.Name})
	r.requireExactHistory(r.getOnlyCopy(), r.getLastWriteNumber())
}

func TestRepeatedRestoresKeepAReturnedVolume(t *testing.T) {
	runWithThreeClusters(t, func(r *scenarioRun) {
		r.moveAlongRoute("babaca")
		r.restoreGroups("ab", "ac")
		r.requireEveryWrite()
	})
}

func TestReopenedMoveDoesNotBlockALaterArrival(t *testing.T) {
	runWithThreeClusters(t, func(r *scenarioRun) {
		r.moveAlongRoute("bcbcbac")
		r.restoreGroups("bc")
		require.NoError(r.t, moveVolume(r.ctx, r.owner.Service, "a"))
	})
}

func TestRestoredChainHydratesTheSnapshotsThatMovedOn(t *testing.T) {
	runWithThreeClusters(t, func(r *scenarioRun) {
		r.moveAlongRoute("bc")
		r.restoreGroups("a", "b")
		_, err := r.getCluster('b').Catalog.ReleaseBackups(r.ctx, math.MaxInt64)
		require.NoError(r.t, err)
		r.enableHydration("b")
		r.collectGarbage()
		r.requireEveryWrite()
	})
}

func TestRestoreRemovesTheSnapshotsOfACompletedAdoptedMove(t *testing.T) {
	runWithThreeClusters(t, func(r *scenarioRun) {
		r.moveAlongRoute("b")
		r.restoreGroups("a")
		r.createBackups()
		r.enableHydration("b")
		r.restoreGroups("a")
		r.requireEveryWrite()
	})
}

func TestLostArrivalDeniesItsNameToAnOlderCopy(t *testing.T) {
	for route, restoredNames := range map[string]string{"b": "ab", "ba": "a"} {
		t.Run(route, func(t *testing.T) {
			runWithThreeClusters(t, func(r *scenarioRun) {
				r.moveAlongRoute(route)
				r.enableHydration("abc")
				moves, err := r.owner.Registry.ListMoves(r.ctx, true)
				require.NoError(r.t, err)
				for _, move := range moves {
					if move.Volume == r.getOnlyCopy().record.ID {
						r.owner.deleteHash(move.Root)
					}
				}
				r.restoreGroups(restoredNames)
				r.waitUntilSettled()
				owners, renamed := r.listCopies()
				require.Equal(r.t, []int{0, 1}, []int{len(owners), len(renamed)})
				r.requireExactHistory(renamed[0], 1)
			})
		})
	}
}

// writeAndExpire adds a snapshot whose block is in no instant of the history.
func (r *scenarioRun) writeAndExpire() {
	r.writeAndSnapshot(r.owner)
	expiredNumber := r.getLastWriteNumber()
	r.writeAndSnapshot(r.owner)
	times := clock.OpenInterval{From: r.instants[expiredNumber-1], To: r.instants[expiredNumber+1]}
	_, err := r.owner.Volumes.Expire(r.ctx, volume.ExpireRequest{Name: volumeName, Expiry: catalog.VolumeExpiry{Times: times}})
	require.NoError(r.t, err)
}

func TestRestoreOfAllClustersKeepsEverySnapshotOfAChain(t *testing.T) {
	for _, losingCluster := range []string{"", "a", "b", "c"} {
		t.Run("records lost in "+losingCluster, func(t *testing.T) {
			runWithThreeClusters(t, func(r *scenarioRun) {
				r.writeAndExpire()
				r.moveAlongRoute("bc")
				r.losingCluster = losingCluster
				r.restoreGroups("abc")
				r.enableHydration("abc")
				r.waitUntilSettled()
				r.requireNoLeftovers()
				owners, _ := r.listCopies()
				require.Len(r.t, owners, 1)
				require.Empty(r.t, owners[0].cluster.describeRecovery())
				for expected := 1; expected <= r.getLastWriteNumber(); expected++ {
					actual, err := r.readWriteNumber(owners[0], volume.Instant{Snapshot: fmt.Sprint(expected)})
					require.NoError(r.t, err, "snapshot %d", expected)
					require.Equal(r.t, expected, actual)
				}
			})
		})
	}
}

func TestRestoreKeepsAnOlderCopyBesideAHydratingOwnerOnlyAfterALoss(t *testing.T) {
	for name, expectedRenamedCount := range map[string]int{"intact": 0, "lost block": 1} {
		t.Run(name, func(t *testing.T) {
			runWithThreeClusters(t, func(r *scenarioRun) {
				r.enableHydration("b")
				r.writeBlock(r.owner) // The next write leaves this block only in the history, which no warm-up copies.
				r.moveAlongRoute("b")
				r.waitUntilSettled()
				r.moveAlongRoute("c")
				if expectedRenamedCount > 0 {
					r.getCluster('b').deleteBlock(2)
				}
				for _, node := range r.getCluster('b').nodes.ListNodes() { // The merge of a then ends before b lists the first move again.
					r.nodesWithoutLink.Store("b-"+string(node.Name), true)
				}
				r.restoreGroups("ab")
				r.nodesWithoutLink.Clear()
				time.Sleep(time.Minute)
				owners, renamed := r.listCopies()
				require.Len(r.t, owners, 1)
				require.Len(r.t, renamed, expectedRenamedCount)
				if expectedRenamedCount == 0 {
					r.requireEveryWrite()
				}
			})
		})
	}
}

func TestRestoreKeepsACopyWhoseHydratingOwnerIsUnpaired(t *testing.T) {
	runWithThreeClusters(t, func(r *scenarioRun) {
		a, b, c := r.getCluster('a'), r.getCluster('b'), r.getCluster('c')
		r.moveAlongRoute("b")
		b.crashNodes()
		c.crashNodes()
		a.crashAndRestore(r.backups[a])
		require.NoError(r.t, a.Pairing.RemovePeer(r.ctx, "b"))
		b.startNodes()
		c.startNodes() // It forwards the claim of b.
		r.waitUntil("cluster a is confirmed", func() bool {
			restore, err := a.Catalog.GetRestore(r.ctx)
			return err == nil && !restore.IsUnconfirmed
		})
		owners, renamed := r.listCopies()
		require.Equal(r.t, []int{1, 1}, []int{len(owners), len(renamed)})
		r.requireExactHistory(renamed[0], 1)
	})
}
