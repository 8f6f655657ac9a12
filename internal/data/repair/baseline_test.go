package repair

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// baselineFixture has one volume that a baseline covers.
type baselineFixture struct {
	*fixture
	volume     catalog.Volume
	writeCount int
}

func newBaselineFixture(t *testing.T, options pooltest.ClusterOptions, blockCount int) *baselineFixture {
	f := &baselineFixture{fixture: newFixture(t, options)}
	var err error
	f.volume, err = f.Catalog.CreateVolume(f.ctx, catalog.Volume{Name: "data"})
	require.NoError(t, err)
	f.writeBlocks(blockCount)
	time.Sleep(2 * minBaselineInterval)
	// The tests end before the next poll can renew the baseline.
	time.Sleep(baselinePollInterval - time.Since(f.getService("n0").startTime)%baselinePollInterval + time.Millisecond)
	current, err := f.getService("n0").readBaseline(f.ctx)
	require.NoError(t, err)
	require.NotNil(t, current)
	require.Equal(t, f.volume.Root, current.VolumeRoots[f.volume.ID])
	return f
}

func (f *baselineFixture) writeBlocks(count int) []block.Block {
	client, blocks := f.ListNodes()[0].Client, generateShortBlocks(f.writeCount, count)
	_, err := client.Put(f.ctx, blocks, pool.PutOptions{})
	require.NoError(f.t, err)
	change := timeindex.Change{SizeBytes: 1 << 30}
	for _, written := range blocks {
		f.writeCount++
		change.Entries = append(change.Entries, timeindex.Entry{
			Sequence: id.Sequence(f.writeCount), Time: clock.Timestamp(f.writeCount), Block: block.Index(f.writeCount), Hash: written.Hash,
		})
	}
	index, err := timeindex.NewStore(timeindex.Config{}).Open(f.ctx, client, f.volume.Root)
	require.NoError(f.t, err)
	defer index.Close()
	update, err := index.Prepare(f.ctx, change)
	require.NoError(f.t, err)
	f.volume.Root = update.Root
	require.NoError(f.t, f.setRoot(f.ctx, f.volume, update.Root))
	return blocks
}

func (f *baselineFixture) crashNodes(names ...id.Node) {
	var disks []*vfs.MemFS
	for _, name := range names {
		disks = append(disks, f.CrashNode(name))
	}
	for index, name := range names {
		f.StartNode(name, disks[index])
	}
}

// revertBlock restarts the nodes that have hash from disk images that lack only that block.
func (f *baselineFixture) revertBlock(hash block.Hash) {
	f.dropCopies(hash)
	f.crashNodes(f.listOwners(hash)...)
}

// dropCopies durably deletes hash on all running nodes. A comparison between two deletions would restore
// the first copy, so they follow synctest.Wait and precede EraseGarbage, during which the time can advance.
func (f *baselineFixture) dropCopies(hash block.Hash) {
	synctest.Wait()
	names := f.ListCopies(hash)
	for _, name := range names {
		_, err := f.GetNode(name).Store.DropIfStampAtMost([]blockstore.Entry{{Hash: hash, Stamp: math.MaxUint64}})
		require.NoError(f.t, err)
	}
	for _, name := range names {
		require.NoError(f.t, f.GetNode(name).Store.EraseGarbage(f.ctx)) // It makes the deletion durable.
	}
	require.Empty(f.t, f.ListCopies(hash))
}

// beginSweep takes the steps of a cycle whose mark is too short for a new baseline.
func (f *baselineFixture) beginSweep() {
	require.NoError(f.t, f.Catalog.AnnounceSweep(f.ctx))
	require.NoError(f.t, f.getService("n0").PrepareSweep(f.ctx))
}

func (f *baselineFixture) countLookups() (count uint64) {
	for _, node := range f.ListNodes() {
		count += f.getService(node.Name).lookupCount.Load()
	}
	return count
}

func TestCrashesOfAllNodesCheckOnlyTheNewBlocks(t *testing.T) {
	t.Parallel()
	for _, blockCount := range []int{3000, 30_000} {
		synctest.Test(t, func(t *testing.T) {
			f := newBaselineFixture(t, pooltest.ClusterOptions{}, blockCount)
			f.writeBlocks(200)
			f.crashNodes("n0", "n1", "n2", "n3", "n4")
			f.waitUntilHealthy()
			t.Logf("%d lookups with %d blocks", f.countLookups(), blockCount)
			require.InDelta(t, 350, f.countLookups(), 150)
		})
	}
}

func TestBaselineHidesNoBlockThatRecentDiskImagesLack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newBaselineFixture(t, pooltest.ClusterOptions{NodeCount: 3, PartitionCount: 1}, 1000)
		images := map[id.Node]*vfs.MemFS{}
		for _, name := range f.listOwners(block.Hash{}) {
			images[name] = f.GetNode(name).Disk.CrashClone(vfs.CrashCloneCfg{})
		}
		f.writeBlocks(10)
		for name := range images {
			f.CrashNode(name)
		}
		for name, image := range images {
			f.StartNode(name, image)
		}
		f.requireOneLostBlock() // The root page, without which the walk finds no other.
	})
}

func TestBaselineHidesNoDataBlockBelowIntactIndexPages(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newBaselineFixture(t, pooltest.ClusterOptions{}, 1000)
		f.revertBlock(f.writeBlocks(10)[3].Hash)
		f.requireOneLostBlock()
	})
}

func TestSweepOfACycleThatStartedBeforeTheBaselineHidesNoLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newBaselineFixture(t, pooltest.ClusterOptions{NodeCount: 3, PartitionCount: 1}, 1000)
		// The cycle reads its roots while the volume has another one, and deletes the root of the baseline.
		f.beginSweep()
		f.revertBlock(f.volume.Root) // The volume has recreated that root, and the new copies are lost.
		f.requireOneLostBlock()
	})
}

func TestOnlyTheSweepOfACollectionEndsAnOlderBaseline(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		markDuration          time.Duration
		hasSweep, expectsWalk bool
	}{{time.Second, false, false}, {time.Second, true, true}, {2 * baselinePollInterval, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			f := newBaselineFixture(t, pooltest.ClusterOptions{}, 1000)
			state, err := f.Catalog.RaiseGeneration(f.ctx)
			require.NoError(t, err)
			_, err = f.Catalog.RaiseFloor(f.ctx, state.Generation)
			require.NoError(t, err)
			if time.Sleep(test.markDuration); test.hasSweep {
				require.NoError(t, f.getService("n0").PrepareSweep(f.ctx))
			}
			f.crashNodes("n0", "n1", "n2", "n3", "n4")
			f.waitUntilHealthy()
			require.Equal(t, test.expectsWalk, f.countLookups() > 1000, "%+v", test)
		})
	}
}

func TestBaselineOfRootsThatPrecedeASweepIsNotStoredAfterIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newBaselineFixture(t, pooltest.ClusterOptions{}, 10)
		s := f.getService("n0")
		renewBaseline := func(betweenSteps func()) error {
			gcRevision, err := f.Catalog.GetGCRevision(f.ctx)
			require.NoError(t, err)
			betweenSteps()
			view := s.backlog.getView()
			return s.renewBaseline(f.ctx, view, &baseline{TableVersion: view.table.Version, GCRevision: gcRevision}, baseline{}, s.diskLosses.getSet().revision)
		}
		require.NoError(t, renewBaseline(func() {}))
		require.ErrorContains(t, renewBaseline(f.beginSweep), "a collection has started")
		current, err := s.readBaseline(f.ctx)
		require.NoError(t, err)
		require.Nil(t, current)
	})
}

func TestBaselineOutlastsEventsThatLeaveEachPartitionAnOwner(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]func(*baselineFixture){
		"lost disks": func(f *baselineFixture) { f.wipeNodes("n4", "n5") },
		"new node":   func(f *baselineFixture) { f.StartNode("n6", nil) },
		"destroyed node": func(f *baselineFixture) {
			f.killNode("n5")
			f.Members.SetState("n5", membership.Destroyed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newBaselineFixture(t, pooltest.ClusterOptions{NodeCount: 6, PartitionCount: 8}, 1000)
				f.writeBlocks(10)
				event(f)
				time.Sleep(100 * time.Millisecond) // The table changes.
				f.crashNodes("n0", "n1", "n2", "n3")
				f.waitUntilConverged()
				f.requireOnlyOnOwners(generateShortBlocks(0, 1010), 0)
				require.InDelta(t, 55, f.countLookups(), 45)
			})
		})
	}
}

func TestBaselineHidesNoOldBlockOfAPartitionWithoutAContinuousOwner(t *testing.T) {
	t.Parallel()
	drainNodes := func(f *baselineFixture, names ...id.Node) {
		for _, name := range names {
			f.Members.SetState(name, membership.Draining)
		}
		f.waitUntilConverged()
	}
	// Each function precedes the start of all owners from images that lack the block.
	for name, replaceOwners := range map[string]func(*baselineFixture, []id.Node){
		"drained": func(f *baselineFixture, owners []id.Node) { drainNodes(f, owners...) },
		"drained or wiped": func(f *baselineFixture, owners []id.Node) {
			drainNodes(f, owners[1:]...)
			f.wipeNodes(owners[0])
			f.getService(owners[0]).config.BaselineBlockCount = math.MaxUint64
			f.waitUntilConverged()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newBaselineFixture(t, pooltest.ClusterOptions{NodeCount: 6, PartitionCount: 8}, 1000)
				synctest.Wait()
				for _, node := range f.ListNodes() { // A new baseline would make those images outdated.
					f.getService(node.Name).config.BaselineBlockCount = math.MaxUint64
				}
				hash := generateShortBlocks(3, 1)[0].Hash
				replaceOwners(f, f.listOwners(hash))
				f.revertBlock(hash)
				f.requireOneLostBlock()
			})
		})
	}
}

func TestOnlyPartitionsWithThreeLossesAreAtRisk(t *testing.T) {
	var nodes []placement.Node
	for index := range 20 {
		nodes = append(nodes, placement.Node{Name: id.Node(fmt.Sprint("n", index)), CapacityBytes: 1})
	}
	table, err := placement.NewTable(64, nodes)
	require.NoError(t, err)
	holders := table.ListHolders(7)
	atRisk := listPartitionsAtRisk(table, holders[2:], nil)
	require.Contains(t, atRisk, id.Partition(7))
	require.Less(t, len(atRisk), 5)
	require.Equal(t, table.ListPartitions(holders[0]), listPartitionsAtRisk(table, []id.Node{holders[0], holders[1], "delisted"}, slices.Clone(holders[1:2])))
}

func TestCrashesAreCheckedBeforeTheReplacementOfANodeThatStaysDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newBaselineFixture(t, pooltest.ClusterOptions{NodeCount: 6, DownTimeout: 30 * time.Second}, 3000)
		blocks := f.writeBlocks(200)
		f.killNode("n5")
		f.crashNodes("n0", "n1", "n2", "n3", "n4")
		time.Sleep(30 * time.Second)
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 0)
		require.Less(t, f.countLookups(), uint64(1500))
	})
}

func TestEarlyCheckKeepsANodeThatHasTheLastCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newBaselineFixture(t, pooltest.ClusterOptions{NodeCount: 6, DownTimeout: 30 * time.Second}, 1000)
		blocks := f.writeBlocks(10)
		absent := f.listOwners(blocks[3].Hash)[0]
		disk := f.killNode(absent)
		f.dropCopies(blocks[3].Hash)
		f.crashNodes(slices.DeleteFunc([]id.Node{"n0", "n1", "n2", "n3", "n4", "n5"}, func(name id.Node) bool { return name == absent })...)
		f.requireUnhealthyFor(time.Minute)
		f.StartNode(absent, disk)
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 0)
	})
}

func TestBaselineWaitsUntilItsBlocksAreOnAllOwners(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newBaselineFixture(t, pooltest.ClusterOptions{}, 1000)
		previousRoot, spare := f.volume.Root, f.getService(f.GetNode("n0").ListHolders(block.Hash{})[placement.OwnerCount])
		f.writeBlocks(10)
		setDelay := func(delay time.Duration) {
			spare.backlog.mutex.Lock()
			defer spare.backlog.mutex.Unlock()
			spare.backlog.requestWork(0, false, 0).notBefore = time.Now().Add(delay)
			notify.Send(spare.backlog.hasWork)
		}
		readRoot := func() block.Hash {
			current, err := spare.readBaseline(f.ctx)
			require.NoError(t, err)
			return current.VolumeRoots[f.volume.ID]
		}
		setDelay(time.Hour)
		time.Sleep(2 * minBaselineInterval)
		require.Equal(t, previousRoot, readRoot())
		setDelay(0)
		time.Sleep(2 * minBaselineInterval)
		require.Equal(t, f.volume.Root, readRoot())
	})
}

func TestCrashDuringACheckDoesNotRepeatIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newBaselineFixture(t, pooltest.ClusterOptions{}, 1000)
		resolver := f.Members.GetSnapshot().SelectCoordinator(resolverKey)
		others := slices.DeleteFunc([]id.Node{"n0", "n1", "n2", "n3", "n4"}, func(name id.Node) bool { return name == resolver })
		var checkCount atomic.Int32
		f.getService(resolver).config.PublishDirectWrites = func(context.Context) error { // It precedes each check.
			if checkCount.Add(1) == 1 {
				f.crashNodes(others[0])
				time.Sleep(time.Second)
			}
			return nil
		}
		f.crashNodes(others...)
		time.Sleep(10 * time.Second)
		require.True(t, f.getStatus().Healthy)
		require.EqualValues(t, 1, checkCount.Load())
	})
}

func TestResolutionKeepsTheLossesThatFollowItsStart(t *testing.T) {
	t.Parallel()
	for clusterVersion, expected := range map[version.Cluster][]id.Node{version.Cluster2: {"a", "b", "c", "d"}, version.Cluster3: {"b", "d"}} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, pooltest.ClusterOptions{PartitionCount: 1})
			config := f.getService("n0").config
			config.Members = membership.NewPublisher(f.Members.GetSnapshot().WithClusterVersion(clusterVersion))
			losses := newDiskLosses(config, nil)
			losses.records = catalog.NewCollection[[]id.Node](config.Catalog, "unwatched-losses")
			losses.isStartChecked.Store(true)
			require.NoError(t, losses.addNodes(f.ctx, lossByCrash, "a", "b"))
			require.NoError(t, losses.addNodes(f.ctx, lossCertain, "c"))
			resolved, err := losses.fetchSet(f.ctx)
			require.NoError(t, err)
			require.Equal(t, []id.Node{"c"}, resolved.certain)
			require.NoError(t, losses.addNodes(f.ctx, lossByCrash, "b", "d"))
			require.NoError(t, losses.clearSet(f.ctx, resolved))
			remaining, err := losses.fetchSet(f.ctx)
			require.NoError(t, err)
			require.Equal(t, expected, remaining.nodes)

			require.NoError(t, losses.clearSet(f.ctx, remaining))
			cleared, err := losses.fetchSet(f.ctx)
			require.NoError(t, err)
			require.Empty(t, cleared.nodes)
			require.Greater(t, cleared.revision, remaining.revision)
		})
	}
}
