package repair

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

func TestRepairLeavesSpaceForWritesAlsoAfterTheMissingNodesAreDestroyed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{PartitionCount: 256, DownTimeout: time.Second, ConfigureStore: func(_ id.Node, config *blockstore.Config) {
			config.CapacityBytes = 16 << 20
		}})
		for seed := uint64(1); f.GetNode("n0").Store.GetUsage().AvailableBytes > 5<<20; seed++ {
			f.putBlocks(seed, 100)
		}
		missingNames, remainingNames := []id.Node{"n3", "n4"}, []id.Node{"n0", "n1", "n2"}
		for _, name := range missingNames {
			f.killNode(name)
		}
		time.Sleep(time.Minute)
		for _, name := range remainingNames {
			usage := f.GetNode(name).Store.GetUsage()
			require.False(t, usage.Full, name)
			require.Less(t, usage.AvailableBytes, usage.ReserveBytes, name)
		}
		f.putBlocks(1000, 20)

		for _, name := range missingNames {
			f.Members.SetState(name, membership.Destroyed)
		}
		time.Sleep(fullRetryInterval / 3)
		for _, name := range remainingNames {
			require.False(t, f.GetNode(name).Store.GetUsage().Full, name)
		}
		require.False(t, f.getStatus().Healthy)
		require.Regexp(t, `repair on 3 nodes lacks space for about [\d.]+ MiB of copies.*kept for writes; add nodes or disks`, f.getStatus().Warnings[0])
		attemptTime := f.findLastAttempt("n0")
		time.Sleep(fullRetryInterval / 2)
		require.Equal(t, attemptTime, f.findLastAttempt("n0"), "a full owner has repeated a comparison")
		f.putBlocks(1001, 20)

		f.StartNode("n5", nil)
		f.StartNode("n6", nil)
		f.waitUntilConverged()
	})
}

func TestPoolWithAFullOwnerBecomesHealthyAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		capacityBytes := uint64(16 << 20)
		f := newFixture(t, pooltest.ClusterOptions{ConfigureStore: func(name id.Node, config *blockstore.Config) {
			if name == "n1" {
				config.CapacityBytes = capacityBytes
			}
		}})
		for seed := range 2 * capacityBytes / (100 * block.Size) {
			f.putBlocks(1+seed, 100)
		}
		blocks := f.putBlocks(1000, 100)
		require.True(t, f.GetNode("n1").Store.GetUsage().Full)
		f.waitUntilHealthy()

		f.StartNode("n2", f.killNode("n2"))
		time.Sleep(time.Minute)
		f.requireThreeCopies(blocks)
		status := f.getStatus()
		require.True(t, status.Healthy, status.Problems)

		capacityBytes *= 2
		f.StartNode("n1", f.killNode("n1"))
		f.waitUntilConverged()
	})
}

// newFullNodesFixture returns blocks that were put after the nodes in fullNames had become full.
func newFullNodesFixture(t *testing.T, fullNames ...id.Node) (*fixture, []block.Block) {
	f := newFixture(t, pooltest.ClusterOptions{PartitionCount: 16, DownTimeout: 10 * time.Second, ConfigureStore: func(name id.Node, config *blockstore.Config) {
		if slices.Contains(fullNames, name) {
			config.CapacityBytes = 4 << 20
		}
	}})
	for seed := range uint64(25) {
		f.putBlocks(1+seed, 100)
	}
	for _, name := range fullNames {
		require.True(t, f.GetNode(name).Store.GetUsage().Full)
	}
	return f, f.putBlocks(1000, 200)
}

func TestSparesReplaceLostCopiesOfBlocksThatAFullOwnerRefused(t *testing.T) {
	for name, loseCopies := range map[string]func(*fixture, []block.Block){
		"empty disk": func(f *fixture, _ []block.Block) {
			f.killNode("n2")
			f.StartNode("n2", vfs.NewCrashableMem())
		},
		"dead node": func(f *fixture, _ []block.Block) { f.killNode("n2") },
		"corrupt copies": func(f *fixture, blocks []block.Block) {
			for _, stored := range blocks {
				if slices.Contains(f.ListCopies(stored.Hash), "n2") {
					f.corruptCopy("n2", stored.Hash)
				}
			}
			result, err := f.GetNode("n2").Store.Scrub(f.ctx)
			require.NoError(f.t, err)
			require.NotZero(f.t, result.CorruptCount)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, blocks := newFullNodesFixture(t, "n1")
				loseCopies(f, blocks)
				require.Eventually(t, func() bool { return f.getStatus().Healthy }, testTimeout, minRetryDelay)
				f.requireThreeCopies(blocks)
				time.Sleep(2 * maxRetryDelay)
				f.requireThreeCopies(blocks)
				for _, stored := range blocks {
					for _, holderName := range f.ListCopies(stored.Hash) {
						require.NoError(t, f.GetNode(holderName).Store.Verify(stored.Hash))
					}
				}
			})
		})
	}
}

func TestPoolStaysUnhealthyWhileNoHolderHasSpaceForTheThirdCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, blocks := newFullNodesFixture(t, "n1", "n3")
		disk := f.killNode("n2")
		for range 60 {
			time.Sleep(time.Second)
			require.False(t, f.getStatus().Healthy)
		}
		f.StartNode("n2", disk)
		f.waitUntilHealthy()
		f.requireThreeCopies(blocks)
	})
}

func TestDelegationKeepsTheHighestStamp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stamp = id.Generation(7)
		f, blocks := newFullNodesFixture(t, "n1")
		f.storeBlocks("n2", blocks, stamp)
		f.StartNode("n2", f.killNode("n2"))
		f.waitUntilHealthy()
		for _, stored := range blocks {
			current := slices.DeleteFunc(f.ListCopies(stored.Hash), func(name id.Node) bool {
				entry, err := f.GetNode(name).Store.GetEntry(stored.Hash)
				return err != nil || entry.Stamp != stamp
			})
			require.GreaterOrEqual(t, len(current), placement.OwnerCount)
		}
	})
}

func TestFullOwnerReleasesADeadHolderAfterASlowRepair(t *testing.T) {
	for name, drainsSpare := range map[string]bool{"last event": false, "before another delisting": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var fullName id.Node
				f := newFixture(t, pooltest.ClusterOptions{NodeCount: 7, PartitionCount: 1, ConfigureStore: func(name id.Node, config *blockstore.Config) {
					if name == fullName {
						config.CapacityBytes = 4 << 20
					}
				}})
				holders := f.ListNodes()[0].Tables.GetTable().ListHolders(0)
				fullName = holders[0]
				f.StartNode(fullName, f.killNode(fullName))
				f.waitUntilConverged()
				var blocks []block.Block
				for seed := range uint64(12) {
					blocks = append(blocks, f.putBlocks(1+seed, 100)...)
				}
				require.True(t, f.GetNode(fullName).Store.GetUsage().Full)

				f.killNode(holders[1])
				f.Members.SetState(holders[1], membership.Destroyed)
				f.Network.SetDelay(fullName, holders[2], 50*time.Millisecond)
				if drainsSpare {
					f.Network.SetDelay(holders[2], holders[3], 4*time.Second) // This owner finishes after the spare is delisted.
					f.Members.SetState(holders[4], membership.Draining)
				}
				time.Sleep(30 * time.Second)
				f.Network.Heal()
				require.Eventually(t, func() bool { return f.getStatus().Healthy }, testTimeout, time.Second)
				f.requireThreeCopies(blocks)
			})
		})
	}
}

// findLastAttempt returns the end of the last task on a partition that name owns.
func (f *fixture) findLastAttempt(name id.Node) (last time.Time) {
	b := f.getService(name).backlog
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for partition, item := range b.items {
		if findHolder(b.view.listHolders(partition), name).role == roleOwner && item.attemptTime.After(last) {
			last = item.attemptTime
		}
	}
	return last
}
