package handover

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/membership/membershiptest"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

var testMove = registry.Move{Proposal: registry.Proposal{ID: 7, Name: "db"}, Direction: registry.Incoming, Peer: "west"}

type testCluster struct {
	t       *testing.T
	network *transporttest.Network
	members *membershiptest.View
	stores  []*Store
}

func runWithNodes(t *testing.T, nodeCount int, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The bubble must outlive the calls that a save leaves running.
		c := &testCluster{t: t, network: transporttest.NewNetwork(t), members: membershiptest.NewView()}
		for range nodeCount {
			c.addNode(vfs.NewCrashableMem())
		}
		test(t, c)
	})
}

func (c *testCluster) addNode(disk vfs.FS) *Store {
	name := id.Node(fmt.Sprint("n", len(c.stores)))
	c.members.SetNode(membershiptest.NewNode(name))
	store, err := Open(Config{Self: name, Endpoint: c.network.AddEndpoint(name), Members: c.members, FS: disk, Directory: "/records", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(c.t, err)
	c.stores = append(c.stores, store)
	return store
}

// startRepair reports testMove as expired while isExpired is true.
func (c *testCluster) startRepair(isExpired *atomic.Bool) {
	for _, store := range c.stores {
		go func() {
			_ = store.Run(c.t.Context(), func(_ context.Context, moveIDs []id.Move) ([]id.Move, error) { // It returns nil.
				if isExpired.Load() {
					return moveIDs, nil
				}
				return nil, nil
			})
		}()
		time.Sleep(time.Minute) // The nodes scrub at different times.
	}
}

func (c *testCluster) countHolders() (count int) {
	for _, store := range c.stores {
		records, err := store.ListRecords(c.t.Context())
		require.NoError(c.t, err)
		count += len(records)
	}
	return count
}

func TestSaveNeedsThreeSyncedCopies(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, c *testCluster) {
		manifest := registry.NewManifest(catalog.Volume{Name: "db"}, make([]catalog.Snapshot, 20_000))
		for _, name := range []id.Node{"n2", "n3", "n4"} {
			c.network.Isolate(name)
		}
		require.ErrorContains(t, c.stores[0].SaveIntent(t.Context(), testMove, manifest), "2 nodes have stored")
		c.network.Heal()
		c.network.Isolate("n3")
		c.network.Isolate("n4")
		time.Sleep(time.Minute)
		require.NoError(t, c.stores[0].SaveIntent(t.Context(), testMove, manifest))
		require.NoError(t, c.stores[0].SaveOutcome(t.Context(), testMove, StageImported))

		for _, holder := range c.stores[:3] {
			restarted := c.addNode(holder.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
			records, err := restarted.ListRecords(t.Context())
			require.NoError(t, err)
			require.Equal(t, []Record{{Move: testMove, Stage: StageImported}}, records)
			_, loaded, err := restarted.GetIntent(t.Context(), testMove.ID)
			require.NoError(t, err)
			require.Len(t, loaded.Snapshots, len(manifest.Snapshots))
		}
	})
}

func TestFetchNeedsEveryNodeThatIsNotDestroyed(t *testing.T) {
	runWithNodes(t, 3, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.stores[0].SaveOutcome(t.Context(), testMove, StageAborted))
		added := c.addNode(vfs.NewMem())
		c.network.Isolate("n1")
		c.members.SetUp("n1", false)
		require.ErrorContains(t, added.FetchFromAllNodes(t.Context()), "node n1")
		c.members.SetState("n1", membership.Destroyed)
		require.NoError(t, added.FetchFromAllNodes(t.Context()))
		require.Equal(t, 4, c.countHolders())
	})
}

func TestTwoFetchesReplaceAnyNumberOfDeletedRecords(t *testing.T) {
	runWithNodes(t, 3, func(t *testing.T, c *testCluster) {
		const moveCount = 10
		for index := range id.Move(moveCount) {
			move := testMove
			move.ID += index
			require.NoError(t, c.stores[0].SaveOutcome(t.Context(), move, StageReleased))
		}
		for _, store := range c.stores[:2] {
			require.NoError(t, store.config.FS.RemoveAll(store.files.directory))
		}
		_ = c.stores[0].FetchFromAllNodes(t.Context()) // It fails if it asks the second node for a deleted record.
		require.NoError(t, c.stores[0].FetchFromAllNodes(t.Context()))
		records, err := c.stores[0].ListRecords(t.Context())
		require.NoError(t, err)
		require.Len(t, records, moveCount)
	})
}

func TestDrainLeavesThreeOtherCopies(t *testing.T) {
	runWithNodes(t, 3, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.stores[0].SaveOutcome(t.Context(), testMove, StageAborted))
		c.network.Isolate("n1")
		c.network.Isolate("n2")
		c.addNode(vfs.NewMem())
		c.addNode(vfs.NewMem())
		require.Error(t, c.stores[3].Drain(t.Context(), "n0"))
		c.addNode(vfs.NewMem())
		require.NoError(t, c.stores[3].Drain(t.Context(), "n0"))
		require.Equal(t, 6, c.countHolders())
	})
}

func TestRecordsSpreadAreRepairedAndExpire(t *testing.T) {
	runWithNodes(t, 12, func(t *testing.T, c *testCluster) {
		var isExpired atomic.Bool
		c.startRepair(&isExpired)
		require.NoError(t, c.stores[0].SaveOutcome(t.Context(), testMove, StageReleased))
		time.Sleep(10 * time.Minute)
		require.Equal(t, 12, c.countHolders())

		path := filepath.Join(c.stores[0].files.directory, partKey{Move: testMove.ID, Stage: StageReleased}.formatFileName())
		require.NoError(t, fileio.ReplaceFile(c.stores[0].config.FS, path, make([]byte, 100)))
		require.NoError(t, c.stores[1].config.FS.Remove(path))
		time.Sleep(scrubInterval)
		require.Equal(t, 12, c.countHolders())

		isExpired.Store(true)
		time.Sleep(scrubInterval + time.Minute)
		require.Zero(t, c.countHolders())
	})
}

func TestRecordOfAnEarlierReleaseIsConverted(t *testing.T) {
	runWithNodes(t, 0, func(t *testing.T, c *testCluster) {
		disk, move := vfs.NewMem(), testMove
		move.State, move.ImportedAt = registry.Completed, 1
		require.NoError(t, disk.MkdirAll("/records/moves", 0o700))
		stored := map[string]any{"Move": move, "Manifest": registry.Manifest{Volume: catalog.Volume{Name: "db"}}, "Revision": 9}
		require.NoError(t, catalog.CacheFile{FS: disk, Path: "/records/moves/0000000000000007.move"}.Save(stored))

		store := c.addNode(disk)
		records, err := store.ListRecords(t.Context())
		require.NoError(t, err)
		require.Equal(t, []Record{{Move: move, Stage: StageReleased}}, records)
		_, manifest, err := store.GetIntent(t.Context(), move.ID)
		require.NoError(t, err)
		require.Equal(t, "db", manifest.Volume.Name)
	})
}

func TestRecordThatNoNodeCanReadIsNotAbsent(t *testing.T) {
	runWithNodes(t, 3, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.stores[0].SaveOutcome(t.Context(), testMove, StageImported))
		for _, store := range c.stores {
			require.NoError(t, store.config.FS.Rename(store.files.directory, "/unreadable"))
		}
		added := c.addNode(vfs.NewMem())
		for range 3 {
			require.ErrorIs(t, added.FetchFromAllNodes(t.Context()), ErrUnreadable)
			_, err := c.stores[0].ListRecords(t.Context())
			require.ErrorIs(t, err, ErrUnreadable)
		}

		require.NoError(t, c.stores[1].config.FS.Rename("/unreadable", c.stores[1].files.directory))
		for _, store := range c.stores {
			_ = store.FetchFromAllNodes(t.Context()) // It fails if it asks a node without a readable copy first.
			require.NoError(t, store.FetchFromAllNodes(t.Context()))
		}
		require.Equal(t, 4, c.countHolders())
	})
}

func TestRecordsWithFewerThanThreeCopiesAreCounted(t *testing.T) {
	runWithNodes(t, 7, func(t *testing.T, c *testCluster) {
		var isExpired atomic.Bool
		requireCount := func(expected int) {
			t.Helper()
			count, err := c.stores[0].CountDegradedRecords(t.Context(), func(_ context.Context, moveIDs []id.Move) ([]id.Move, error) {
				if isExpired.Load() {
					return moveIDs, nil
				}
				return nil, nil
			})
			require.NoError(t, err)
			require.Equal(t, expected, count)
		}
		// Both records share a bucket, and no three nodes have the same ones.
		keys := []partKey{{Move: 1, Stage: stageEvent}, {Move: 1 + bucketCount, Stage: stageEvent}}
		for index, holders := range [][]*Store{c.stores[1:4], c.stores[3:6]} {
			for _, holder := range holders {
				require.NoError(t, holder.files.savePart(t.Context(), part{Key: keys[index]}))
			}
		}
		requireCount(0)
		c.stores[1].files.addKey(keys[0], false)
		requireCount(1)
		down := membershiptest.NewNode("n5")
		down.Up = false
		c.members.SetNode(down)
		requireCount(2)
		isExpired.Store(true)
		requireCount(0)
		isExpired.Store(false)
		c.startRepair(&isExpired)
		requireCount(0)
	})
}

func TestOnlyAnUnreadablePermanentEventBlocksARestore(t *testing.T) {
	for stage, isBlocking := range map[Stage]bool{stageEvent: true, stageTransientEvent: false, stageEventCanceled: false} {
		runWithNodes(t, 3, func(t *testing.T, c *testCluster) {
			key := partKey{Move: 1, Stage: stage}
			c.stores[1].files.addKey(key, true) // The file does not exist.
			err := c.stores[0].FetchFromAllNodes(t.Context())
			require.Equal(t, isBlocking, errors.Is(err, ErrUnreadable), "stage %d: %v", stage, err)
			require.Equal(t, stage == stageEventCanceled, c.stores[0].files.hasPart(key))
			_, err = NewEventLog[string](catalogtest.New(t), "event").ListLost(t.Context(), c.stores[1])
			require.Equal(t, isBlocking, errors.Is(err, ErrUnreadable), "stage %d: %v", stage, err)
		})
	}
}
