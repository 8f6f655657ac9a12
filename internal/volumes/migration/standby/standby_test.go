package standby

import (
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

func TestStandbyFollowsThroughRestoresCollectionsAndCrashes(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		first := f.writeBlocks(300)
		f.writeBlocks(10)
		f.createStandby()
		f.createStandby()
		f.waitForPresent()
		for _, c := range []*testCluster{f.source, f.standby} {
			f.writeBlocks(20)
			c.collectGarbage()
			restart := c.crashNodes()
			time.Sleep(time.Minute)
			restart()
			f.writeBlocks(20)
			f.waitForPresent()
		}
		_, err := f.source.Volumes.Restore(f.ctx, volume.RestoreRequest{Name: volumeName, To: volume.Instant{Time: first}, Force: true})
		require.NoError(t, err)
		f.contents[f.source.readTime()] = f.contents[first]
		time.Sleep(10 * time.Second)
		info := f.waitForState(Following)
		require.Less(t, info.Lag, 1500*time.Millisecond, "a detached volume advances too")
		require.Zero(t, info.GuardCount)
		for _, pin := range append(f.source.listPins(), f.standby.listPins()...) {
			require.True(t, pin.Purpose != catalog.PinStandbySource && pin.GCHold == nil, "the fast path keeps %+v", pin)
		}
		defer f.source.crashNodes()()
		f.requireHistory()
	})
}

func TestCollectionDuringACopyDeletesNoStoredBlock(t *testing.T) {
	for name, isFirstCopy := range map[string]bool{"slow path": true, "fast path": false} {
		t.Run(name, func(t *testing.T) {
			runWithClusters(t, time.Hour, version.MaxCluster, func(_ *testing.T, f *fixture) {
				firstBatchCheck := int64(3) // The checks before it are those of the creation and of the attempt.
				if !isFirstCopy {
					f.createStandby()
					f.waitForPresent()
					firstBatchCheck = 2
				}
				var checkCount atomic.Int64
				f.standby.onSpaceCheck.Store(new(func() bool {
					if checkCount.Add(1) == firstBatchCheck {
						time.Sleep(3 * time.Second) // The other batch is stored meanwhile.
						f.standby.collectGarbage()
					}
					return false
				}))
				if f.writeBlocks(batchSize + 100); isFirstCopy {
					f.createStandby()
				}
				f.waitForPresent()
				f.requireHistory()
			})
		})
	}
}

func TestRetentionTrimsMakeNoGuardAndFreeTheStandby(t *testing.T) {
	runWithClusters(t, 20*time.Second, version.MaxCluster, func(t *testing.T, f *fixture) {
		f.createStandby()
		first := f.writeBlocks(1)
		for range 12 {
			time.Sleep(5 * time.Second)
			f.writeBlocks(4)
			require.NoError(t, f.source.Volumes.ApplyRetention(f.ctx))
			require.Zero(t, f.waitForPresent().GuardCount)
		}
		_, err := f.standby.Clone(f.ctx, volumeName, "expired", first)
		require.ErrorIs(t, err, volume.ErrTimeOutOfRange)
		f.standby.collectGarbage()
		require.Empty(t, f.standby.nodes.ListCopies(block.ComputeHash(f.contents[first])))
	})
}

func TestSourceCannotShortenTheStandby(t *testing.T) {
	for name, attack := range map[string]func(*fixture, clock.Timestamp){
		"expiry": func(f *fixture, first clock.Timestamp) {
			expiry := catalog.VolumeExpiry{Times: clock.OpenInterval{From: first - 1, To: f.source.readTime()}}
			_, err := f.source.Volumes.Expire(f.ctx, volume.ExpireRequest{Name: volumeName, Expiry: expiry})
			require.NoError(f.t, err)
		},
		"shorter retention": func(f *fixture, _ clock.Timestamp) {
			_, err := f.source.Volumes.SetRetention(f.ctx, volumeName, time.Minute, true)
			require.NoError(f.t, err)
			for range 4 {
				time.Sleep(20 * time.Second)
				require.NoError(f.t, f.source.Volumes.ApplyRetention(f.ctx))
			}
		},
		"forged ambiguity": func(f *fixture, first clock.Timestamp) {
			f.editSourceRecord(func(record *catalog.Volume) { record.AddAmbiguousTimes(clock.Interval{Earliest: first, Latest: first}) })
		},
		"forged root": func(f *fixture, _ clock.Timestamp) { f.forgeRoot() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithClusters(t, 5*time.Minute, version.MaxCluster, func(t *testing.T, f *fixture) {
				first := f.writeBlocks(10)
				f.writeBlocks(10)
				f.createStandby()
				time.Sleep(20 * time.Second)
				attack(f, first)
				require.Equal(t, 1, f.waitForPresent().GuardCount)

				require.NoError(t, f.source.Volumes.Delete(f.ctx, volume.DeleteRequest{Name: volumeName, Force: true}))
				_, err := f.source.Volumes.Purge(f.ctx, volumeName)
				require.NoError(t, err)
				require.Contains(t, f.waitForState(Stopped).Problem, "was deleted")
				f.requireHistory()
			})
		})
	}
}

// forgeRoot gives the source's volume a history with other content at every instant.
func (f *fixture) forgeRoot() {
	content := make([]byte, block.Size)
	_, _ = rand.Read(content) // It never fails.
	root, _, err := f.source.Index.StoreBlocks(f.ctx, f.source.pool, []block.Block{block.New(content)})
	require.NoError(f.t, err)
	f.editSourceRecord(func(record *catalog.Volume) { record.Root = root })
}

func TestGuardsAreBoundedAndExpire(t *testing.T) {
	runWithClusters(t, 3*time.Minute, version.MaxCluster, func(t *testing.T, f *fixture) {
		f.writeBlocks(10)
		f.createStandby()
		for range maxGuardCount + 1 {
			f.waitForPresent()
			f.forgeRoot()
		}
		require.Equal(t, maxGuardCount, f.waitForState(Blocked).GuardCount)
		f.requireHistory()
		f.waitForState(Following)
		f.waitForStandby("has no guard", func(info Info) bool { return info.GuardCount == 0 })
		require.Len(t, f.standby.listPins(), 1)
	})
}

func TestInvalidHeadsAndAFullPoolBlockTheStandbyAndLoseNothing(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		f.writeBlocks(10)
		f.createStandby()
		f.waitForPresent()
		f.standby.onSpaceCheck.Store(new(func() bool { return true }))
		f.writeBlocks(10)
		require.Contains(t, f.waitForState(Blocked).Problem, `block pool is full, or nearly so, in cluster "b"`)
		f.standby.onSpaceCheck.Store(nil)
		f.waitForPresent()

		malformed := block.New([]byte{2, 1, 0xff})
		_, err := f.source.pool.Put(f.ctx, []block.Block{malformed}, pool.PutOptions{})
		require.NoError(t, err)
		for expected, edit := range map[string]func(*catalog.Volume){
			"corrupt index page": func(record *catalog.Volume) { record.Root = malformed.Hash },
			"retention 1ns":      func(record *catalog.Volume) { record.Retention, record.Hold = 1, true },
			"check the clocks":   func(record *catalog.Volume) { record.PublishedTime = f.source.readTime().Add(time.Hour) },
		} {
			var original catalog.Volume
			f.editSourceRecord(func(record *catalog.Volume) {
				original = *record
				edit(record)
			})
			require.Contains(t, f.waitForStandby("fails", func(info Info) bool { return info.Problem != "" }).Problem, expected)
			f.requireHistory()
			f.editSourceRecord(func(record *catalog.Volume) { *record = original })
			require.Zero(t, f.waitForPresent().GuardCount)
		}
	})
}

func TestRefusedCreationLeavesNoRecord(t *testing.T) {
	runWithClusters(t, time.Hour, version.Cluster2, func(t *testing.T, f *fixture) {
		requireRefusal := func(peer string, expected error, text string) {
			err := f.source.Create(f.ctx, volumeName, peer)
			require.ErrorIs(t, err, expected)
			require.ErrorContains(t, err, text)
			infos, err := f.source.List(f.ctx, "")
			require.NoError(t, err)
			require.Empty(t, infos)
		}
		requireRefusal("c", registry.ErrNotPaired, "varve cluster pair")
		requireRefusal("b", ErrRefused, `upgrade all nodes of cluster "b"`)
		_, err := f.standby.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(version.MaxCluster))
		require.NoError(t, err)
		f.standby.onSpaceCheck.Store(new(func() bool { return true }))
		requireRefusal("b", volume.ErrPoolFull, "add nodes or disks there")
		_, err = f.standby.Volumes.Create(f.ctx, volume.CreateRequest{Name: volumeName, SizeBytes: 1})
		require.NoError(t, err)
		requireRefusal("b", volume.ErrExists, `cluster "b" has a volume "data"`)
		defer f.standby.crashNodes()()
		requireRefusal("b", ErrPeerUnavailable, "check the link")
	})
}

func TestOnlyTheStandbyClusterDropsHistory(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		first := f.writeBlocks(1)
		f.createStandby()
		f.waitForPresent()
		require.NoError(t, f.source.StopFeed(f.ctx, volumeName))
		f.waitForState(Stopped)
		f.requireHistory()
		f.writeBlocks(1)
		f.createStandby()
		f.waitForPresent()
		f.requireHistory()

		require.NoError(t, f.source.StopFeed(f.ctx, volumeName))
		require.NoError(t, f.source.Volumes.Delete(f.ctx, volume.DeleteRequest{Name: volumeName, Force: true}))
		_, err := f.source.Volumes.Purge(f.ctx, volumeName)
		require.NoError(t, err)
		_, err = f.source.Volumes.Create(f.ctx, volume.CreateRequest{Name: volumeName, SizeBytes: 1})
		require.NoError(t, err)
		require.ErrorContains(t, f.source.Create(f.ctx, volumeName, "b"), "has a standby of another volume")

		require.NoError(t, f.standby.Volumes.SetClusterHold(f.ctx, true))
		require.ErrorIs(t, f.standby.Delete(f.ctx, volumeName), volume.ErrHeld)
		require.NoError(t, f.standby.Volumes.SetClusterHold(f.ctx, false))
		_, err = f.standby.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(version.Cluster3))
		require.NoError(t, err)
		_, err = f.standby.Volumes.LockCluster(f.ctx, time.Second)
		require.NoError(t, err)
		_, err = f.standby.Volumes.UnlockCluster(f.ctx)
		require.NoError(t, err)
		require.ErrorIs(t, f.standby.Delete(f.ctx, volumeName), volume.ErrLocked)
		time.Sleep(2 * time.Second)
		require.NoError(t, f.standby.Delete(f.ctx, volumeName))
		f.standby.collectGarbage()
		require.Empty(t, f.standby.nodes.ListCopies(block.ComputeHash(f.contents[first])))

		f.createStandby()
		f.waitForPresent()
		require.NoError(t, f.standby.Delete(f.ctx, volumeName))
		infos, err := f.source.List(f.ctx, "")
		require.NoError(t, err)
		require.Empty(t, infos)
	})
}

func TestStandbyCopiesAVolumeWithABlockOfUnknownContent(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		index, err := f.source.Index.Open(f.ctx, f.source.pool, block.Hash{})
		require.NoError(t, err)
		update, err := index.Prepare(f.ctx, timeindex.Change{SizeBytes: block.Size, Entries: []timeindex.Entry{{Hash: tail.LostBlockHash}}})
		require.NoError(t, err)
		f.editSourceRecord(func(record *catalog.Volume) { record.Root = update.Root })
		f.createStandby()
		f.waitForPresent()
	})
}

func TestForgedDataBlockOfAnotherLengthIsUnreadable(t *testing.T) {
	runWithClusters(t, time.Hour, version.MaxCluster, func(t *testing.T, f *fixture) {
		root, _, err := f.source.Index.StoreBlocks(f.ctx, f.source.pool, []block.Block{block.New([]byte("short")), block.New(make([]byte, 2*block.Size))})
		require.NoError(t, err)
		f.editSourceRecord(func(record *catalog.Volume) { record.Root = root })
		f.createStandby()
		f.waitForPresent()
		_, err = f.standby.Clone(f.ctx, volumeName, "drill", 0)
		require.NoError(t, err)
		backend := f.standby.attachVolume("drill")
		for index := range block.Index(2) { // The first would return what the buffer held before.
			require.ErrorContains(t, blockio.Read(f.ctx, backend, index.Offset(), make([]byte, block.Size)), "is not 4096 bytes long")
		}
	})
}
