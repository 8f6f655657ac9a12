package placement

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/membership/membershiptest"
)

const testDownTimeout = time.Minute

type controllerFixture struct {
	t       *testing.T
	catalog *catalog.Catalog
	members *membershiptest.View
	tables  *Cache

	requiredBytes atomic.Uint64
	// clockOffset is cluster time minus the controllers' wall clock.
	clockOffset atomic.Int64
}

// runControllers runs test in fake time, with one controller for each name.
func runControllers(t *testing.T, names []id.Node, test func(*testing.T, *controllerFixture)) {
	synctest.Test(t, func(t *testing.T) {
		fixture := &controllerFixture{t: t, catalog: catalogtest.New(t), members: membershiptest.NewView()}
		for _, name := range names {
			fixture.members.SetNode(membershiptest.NewNode(name))
		}
		ctx, cancel := context.WithCancel(t.Context())
		var group errgroup.Group
		for _, name := range names {
			tables := NewCache(CacheConfig{Catalog: fixture.catalog})
			controller := NewController(ControllerConfig{
				Self: name, Catalog: fixture.catalog, Members: fixture.members, Tables: tables,
				PartitionCount: 16, InitialNodeCount: 5,
				GetDownTimeout: func() time.Duration { return testDownTimeout }, GetRequiredCapacity: fixture.requiredBytes.Load,
				ReadClusterTime: func() time.Time { return time.Now().Add(time.Duration(fixture.clockOffset.Load())) },
			})
			group.Go(func() error { return tables.Run(ctx) })
			group.Go(func() error { return controller.Run(ctx) })
			fixture.tables = tables
		}
		test(t, fixture)
		cancel()
		require.NoError(t, group.Wait())
	})
}

func (f *controllerFixture) getTableAfter(duration time.Duration) *Table {
	time.Sleep(duration)
	synctest.Wait()
	return f.tables.GetTable()
}

func (f *controllerFixture) releaseNode(author, former id.Node, table *Table) {
	require.NoError(f.t, PublishRelease(f.t.Context(), f.catalog, author, Release{
		Version:    table.Version,
		Partitions: map[id.Node]SortedSet[id.Partition]{former: table.ListPartitions(former)},
	}))
}

var fiveNames = []id.Node{"a", "b", "c", "d", "e"}

func TestFirstTableIsImmediateWithAllInitialNodes(t *testing.T) {
	runControllers(t, fiveNames, func(t *testing.T, f *controllerFixture) {
		require.Len(t, f.getTableAfter(0).GetNodes(), 5)
		require.EqualValues(t, 1, f.getTableAfter(time.Hour).Version)
	})
}

func TestFirstTableWaitsForMissingInitialNodes(t *testing.T) {
	runControllers(t, fiveNames[:3], func(t *testing.T, f *controllerFixture) {
		require.Nil(t, f.getTableAfter(time.Second))
		require.Len(t, f.getTableAfter(initialNodeTimeout).GetNodes(), 3)
		f.members.SetNode(membershiptest.NewNode("d"))
		f.members.SetUp("d", false)
		require.Len(t, f.getTableAfter(time.Second).GetNodes(), 3)
	})
}

func TestRebootDoesNotChangeTable(t *testing.T) {
	runControllers(t, fiveNames, func(t *testing.T, f *controllerFixture) {
		f.getTableAfter(0)
		f.members.SetUp("a", false)
		f.getTableAfter(testDownTimeout - time.Second)
		restarted := membershiptest.NewNode("a")
		restarted.CapacityBytes -= 1 << 30
		f.members.SetNode(restarted)
		require.EqualValues(t, 1, f.getTableAfter(time.Hour).Version)
	})
}

func (f *controllerFixture) doubleCapacity(name id.Node) {
	restarted := membershiptest.NewNode(name)
	restarted.CapacityBytes *= 2
	f.members.SetNode(restarted)
}

func TestNewCapacitiesAtAColdStartMoveNoPartition(t *testing.T) {
	runControllers(t, fiveNames, func(t *testing.T, f *controllerFixture) {
		first := f.getTableAfter(0)
		f.doubleCapacity("a")
		f.getTableAfter(capacityDelay / 2) // The other nodes count as up until their leases expire.
		for _, name := range fiveNames[1:] {
			f.members.SetUp(name, false)
		}
		for _, name := range fiveNames[1:] {
			require.EqualValues(t, 1, f.getTableAfter(capacityDelay).Version)
			f.doubleCapacity(name)
		}
		table := f.getTableAfter(time.Second)
		require.EqualValues(t, 2, table.Version)
		for partition := range id.Partition(table.GetPartitionCount()) {
			require.ElementsMatch(t, first.ListHolders(partition)[:OwnerCount], table.ListHolders(partition)[:OwnerCount])
		}
	})
}

func TestNewCapacityOfOneNodeAppliesAfterItsDelay(t *testing.T) {
	runControllers(t, fiveNames, func(t *testing.T, f *controllerFixture) {
		f.getTableAfter(0)
		f.doubleCapacity("a")
		require.EqualValues(t, 2, f.getTableAfter(capacityDelay).Version)
	})
}

func TestDownNodeIsDelistedOnlyWhenAllOwnersReleaseIt(t *testing.T) {
	runControllers(t, fiveNames, func(t *testing.T, f *controllerFixture) {
		f.getTableAfter(0)
		f.members.SetUp("a", false)
		table := f.getTableAfter(testDownTimeout + time.Second)
		require.Equal(t, 16, table.CountFormerHolders())
		for _, author := range fiveNames[1:4] {
			f.releaseNode(author, "a", table)
		}
		table = f.getTableAfter(time.Minute)
		for partition := range id.Partition(16) {
			holders := table.ListHolders(partition)
			require.Equal(t, slices.Contains(holders[:OwnerCount], "e"), slices.Contains(holders, "a"))
		}
	})
}

func TestDrainingNodeIsDelistedByItsOwnCurrentRelease(t *testing.T) {
	runControllers(t, fiveNames, func(t *testing.T, f *controllerFixture) {
		f.releaseNode("a", "a", f.getTableAfter(0))
		f.members.SetState("a", membership.Draining)
		table := f.getTableAfter(time.Hour)
		require.Len(t, table.ListPartitions("a"), 16, "a release under an older table must not count")
		f.releaseNode("a", "a", table)
		_, isListed := f.getTableAfter(time.Minute).FindNode("a")
		require.False(t, isListed)
	})
}

func TestTableKeepsThreeNodes(t *testing.T) {
	runControllers(t, fiveNames, func(t *testing.T, f *controllerFixture) {
		f.getTableAfter(0)
		f.members.SetUp("a", false)
		f.members.SetUp("b", false)
		f.members.SetState("c", membership.Draining)
		require.ElementsMatch(t, []id.Node{"c", "d", "e"}, f.getTableAfter(time.Hour).ListHolders(0)[:OwnerCount])
	})
}

func TestCacheAdoptsOnlyNewerTablesAfterItsFirst(t *testing.T) {
	nodes := makeNodes(4, 1, 1)
	first := makeTable(t, 4, nodes[:3])
	second := reassignTable(t, first, nodes)
	cache := NewCache(CacheConfig{})
	cache.AdoptTable(first)
	require.Nil(t, cache.GetTable())
	cache.storeIfNewer(first)
	cache.AdoptTable(second)
	cache.AdoptTable(first)
	require.Same(t, second, cache.GetTable())
}

func TestFirstTableWaitsWhileNodesKeepJoining(t *testing.T) {
	members := membershiptest.NewView()
	controller := NewController(ControllerConfig{Members: members, PartitionCount: 16, InitialNodeCount: 5, JoinTimeoutPerNode: 50 * time.Millisecond})
	now, deadline := time.Now(), time.Time{}
	for _, node := range makeNodes(40, 1, 1) {
		members.SetNode(membershiptest.NewNode(node.Name))
		table, due, err := controller.planFirstTable(now)
		require.NoError(t, err)
		require.Nil(t, table)
		now, deadline = now.Add(200*time.Millisecond), due
	}
	table, _, err := controller.planFirstTable(deadline)
	require.NoError(t, err)
	require.Len(t, table.GetNodes(), 40)
}

func TestMaintenanceEndsInClusterTime(t *testing.T) {
	for _, offset := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
		runControllers(t, fiveNames, func(t *testing.T, f *controllerFixture) {
			f.clockOffset.Store(int64(offset))
			f.getTableAfter(0)
			node := membershiptest.NewNode("a")
			node.MaintenanceEnd = time.Now().Add(offset + time.Hour)
			f.members.SetNode(node)
			f.members.SetUp("a", false)
			require.EqualValues(t, 1, f.getTableAfter(time.Hour-time.Second).Version)
			require.EqualValues(t, 2, f.getTableAfter(2*time.Second).Version)
		})
	}
}
