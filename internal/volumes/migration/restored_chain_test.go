package migration

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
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
	time.Sleep(time.Second) // The nodes record the moves in the background.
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
		warning, err := c.DescribeRestoreWait(r.ctx)
		require.NoError(r.t, err)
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

func TestRestoreRecoversAChainThroughASourceOfRelease020(t *testing.T) {
	runWithThreeClusters(t, func(r *scenarioRun) {
		r.moveAlongRoute("bc")
		r.getCluster('b').lacksChainedReopen = true
		r.restoreGroups("bc")
		r.requireEveryWrite()
	})
}

func TestRestoreRefusesASourceOfRelease020ThatLacksBlocks(t *testing.T) {
	runWithThreeClusters(t, func(r *scenarioRun) {
		r.moveAlongRoute("b")
		r.writeBlock(r.owner) // The next write leaves this block only in the history, which no warm-up copies.
		r.moveAlongRoute("c")
		r.getCluster('b').lacksChainedReopen = true
		r.getCluster('b').deleteBlock(3)
		r.restoreGroups("bc")
		r.enableHydration("abc")
		r.waitUntilSettled()
		r.requireNoLeftovers()
		require.NotEqual(r.t, volumeName, r.getOnlyCopy().record.Name)
		r.requireExactHistory(r.getOnlyCopy(), 2)
	})
}

// Release 0.2.0 has no records of moves on its nodes, so b learns of the import that a has lost too only from c.
func TestRestoreOfAllClustersRecoversAChainThroughRelease020(t *testing.T) {
	runWithThreeClusters(t, func(r *scenarioRun) {
		b := r.getCluster('b')
		r.moveAlongRoute("bc")
		b.lacksChainedReopen = true
		for _, c := range r.clusters {
			c.crashNodes()
		}
		for _, disk := range b.disks {
			require.NoError(r.t, disk.RemoveAll("/membership/moves"))
		}
		for _, c := range r.clusters {
			c.restoreCatalog(r.backups[c])
		}
		for _, c := range r.clusters {
			c.isHydrationDisabled = false
			c.startNodes()
		}
		r.waitUntilSettled()
		r.requireEveryWrite()
	})
}

// restoreChainThroughRelease020 moves the volume through b, which runs release 0.2.0, and restores all clusters.
// editSourceDisk gets each disk of the stopped cluster a, and the last state of its catalog.
func (r *scenarioRun) restoreChainThroughRelease020(editSourceDisk func(disk vfs.FS, replica catalog.Backup)) {
	a, b := r.getCluster('a'), r.getCluster('b')
	r.moveAlongRoute("bc")
	b.lacksChainedReopen = true
	replica := a.createBackup()
	for _, c := range r.clusters {
		c.crashNodes()
	}
	for _, disk := range a.disks {
		editSourceDisk(disk, replica)
	}
	for _, disk := range b.disks {
		require.NoError(r.t, disk.RemoveAll("/membership/moves"))
	}
	for _, c := range r.clusters {
		c.restoreCatalog(r.backups[c])
	}
	for _, c := range r.clusters {
		c.isHydrationDisabled = false
		c.startNodes()
		time.Sleep(reconcileInterval / 4) // Cluster b then releases a before the next attempt of c to verify the blocks.
	}
	r.waitUntilSettled()
}

func TestRestoreWithAReplicaKeepsTheSnapshotsOfAChain(t *testing.T) {
	for name, hasRecords := range map[string]bool{"current release": true, "release 0.2.0": false} {
		t.Run(name, func(t *testing.T) {
			runWithThreeClusters(t, func(r *scenarioRun) {
				a := r.getCluster('a')
				r.restoreChainThroughRelease020(func(disk vfs.FS, replica catalog.Backup) {
					if !hasRecords {
						require.NoError(r.t, disk.RemoveAll("/membership/moves"))
					}
					known, err := registry.OpenKnownPeers(catalog.CacheFile{FS: disk, Path: knownPeersPath}, a.Logger)
					require.NoError(r.t, errors.Join(err, known.AddMovesOfReplica(r.backups[a], replica)))
				})
				r.requireEveryWrite()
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

// restoreChainWithoutRecords is restoreChainThroughRelease020 for a first source that ran release 0.2.0 too.
func (r *scenarioRun) restoreChainWithoutRecords() {
	r.restoreChainThroughRelease020(func(disk vfs.FS, _ catalog.Backup) { require.NoError(r.t, disk.RemoveAll("/membership/moves")) })
}

// listLostSnapshots requires that the others are exact, and that the status warns if and only if one is lost.
func (r *scenarioRun) listLostSnapshots() (lostNumbers []int) {
	for expected := 1; expected <= r.getLastWriteNumber(); expected++ {
		actual, err := r.readWriteNumber(r.getOnlyCopy(), volume.Instant{Snapshot: fmt.Sprint(expected)})
		if errors.Is(err, volume.ErrNotFound) {
			lostNumbers = append(lostNumbers, expected)
			continue
		}
		require.NoError(r.t, err)
		require.Equal(r.t, expected, actual)
	}
	warning, err := r.owner.DescribeRestoreWait(r.ctx)
	require.NoError(r.t, err)
	require.Equal(r.t, len(lostNumbers) > 0, strings.Contains(warning, "could not recover"), "lost snapshots %v, warning %q", lostNumbers, warning)
	return lostNumbers
}

func TestRestoredChainKeepsMoreSnapshotsThanOneRecordHolds(t *testing.T) {
	const addedCount = 2048
	runWithThreeClusters(t, func(r *scenarioRun) {
		r.writeAndExpire()
		newest, err := r.owner.Catalog.GetSnapshot(r.ctx, r.getOnlyCopy().record.ID, fmt.Sprint(r.getLastWriteNumber()))
		require.NoError(r.t, err)
		for index := range addedCount {
			newest.Name = fmt.Sprint("copy-", index)
			require.NoError(r.t, r.owner.Catalog.CreateSnapshot(r.ctx, newest))
		}
		r.restoreChainThroughRelease020(func(vfs.FS, catalog.Backup) {})
		require.Empty(r.t, r.listLostSnapshots())
	})
}

func TestRestoredChainRebuildsTheSnapshotsOfAnUnrecordedDeparture(t *testing.T) {
	runWithThreeClusters(t, func(r *scenarioRun) {
		r.restoreChainWithoutRecords()
		r.requireEveryWrite()
		require.Empty(r.t, r.listLostSnapshots())
	})
}

func TestRestoredChainRenamesASnapshotThatItRebuildsWithAnotherRoot(t *testing.T) {
	runWithThreeClusters(t, func(r *scenarioRun) {
		r.writeAndSnapshot(r.owner)
		// After a clock step, a snapshot of the present need not be the state at its time.
		require.NoError(r.t, r.owner.Catalog.UpdateSnapshot(r.ctx, r.getOnlyCopy().record.ID, "2", func(snapshot *catalog.Snapshot) error {
			snapshot.Time = r.instants[1]
			return nil
		}))
		r.restoreChainWithoutRecords()
		require.Equal(r.t, []int{2}, r.listLostSnapshots())
		r.requireNoLeftovers()
		snapshots, err := r.owner.Volumes.ListSnapshots(r.ctx, volumeName)
		require.NoError(r.t, err)
		snapshots = slices.DeleteFunc(snapshots, func(snapshot volume.Snapshot) bool { return !strings.HasPrefix(snapshot.Name, "2-") })
		require.Len(r.t, snapshots, 1)
		writeNumber, err := r.readWriteNumber(r.getOnlyCopy(), volume.Instant{Snapshot: snapshots[0].Name})
		require.NoError(r.t, err)
		require.Equal(r.t, 1, writeNumber)
	})
}

func TestKnownIssueRestoredChainLosesSnapshotsOfAnUnrecordedDeparture(t *testing.T) {
	runWithThreeClusters(t, func(r *scenarioRun) {
		r.writeAndExpire()
		r.restoreChainWithoutRecords()
		var violation error
		if lostNumbers := r.listLostSnapshots(); len(lostNumbers) > 0 {
			require.Equal(r.t, []int{2}, lostNumbers)
			violation = fmt.Errorf("volume %q lacks the snapshot of an expired instant", volumeName)
		}
		testenv.ExpectFailure(r.t, violation)
	})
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
		require.NoError(r.t, a.RemovePeer(r.ctx, "b"))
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
