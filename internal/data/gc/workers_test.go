package gc

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
)

func TestPartlyConnectedNodeMarksNoShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for range 20 {
			f.createVolume(f.generateBlocks(50))
		}
		for _, peer := range []id.Node{"n1", "n2", "n3"} {
			f.Network.Cut("n4", peer)
		}
		f.Members.UpdateNode("n4", func(node *membership.Node) { node.IsPartlyConnected = true })
		time.Sleep(time.Second)
		for _, problem := range f.runCycle().Problems {
			require.Contains(t, problem, "node n4 keeps its garbage")
		}
	})
}

func TestCollectionLeavesACoordinatorThatBecomesPartlyConnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.createVolume(f.generateBlocks(50))
		coordinator := f.Members.GetSnapshot().SelectCoordinator(coordinatorKey)
		peers := slices.DeleteFunc([]id.Node{"n0", "n1", "n2", "n3", "n4"}, func(name id.Node) bool { return name == coordinator })
		for _, peer := range peers[1:] {
			f.Network.Cut(coordinator, peer)
		}
		time.AfterFunc(requestedFloorDelay/2, func() {
			f.Members.UpdateNode(coordinator, func(node *membership.Node) { node.IsPartlyConnected = true })
		})
		report, err := f.getCollector(peers[0]).Collect(f.ctx, "")
		require.NoError(t, err)
		for _, problem := range report.Problems {
			require.Contains(t, problem, "node "+string(coordinator)+" keeps its garbage")
		}
	})
}

func TestSweepEndsOnANodeThatMissedTheEndOfTheCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newCycle()
		f.runSteps(c.raiseGeneration, c.raiseFloor, c.readRoots, c.beginSessions, c.markShards)
		_, err := callNode[sweepResponse](f.ctx, c.config, "n4", sweepMethod, c.sessions["n4"])
		require.NoError(t, err)
		f.Network.Cut("n0", "n4")
		f.runSteps(c.sweepNodes)
		time.Sleep(time.Minute)
		require.True(t, f.getCollector("n4").IsSweeping())
		f.runCycle()
		time.Sleep(time.Minute)
		require.False(t, f.getCollector("n4").IsSweeping())
	})
}

// delayedReader makes each get of a walk take delay.
type delayedReader struct {
	pool.Reader
	delay time.Duration
}

func (r delayedReader) GetMany(ctx context.Context, hashes []block.Hash, options pool.GetOptions, deliver func(int, []byte)) error {
	if err := retry.Sleep(ctx, r.delay); err != nil {
		return err
	}
	return r.Reader.GetMany(ctx, hashes, options, deliver)
}

func TestAutomaticCycleCompletesWhileThePreferredCoordinatorFlaps(t *testing.T) {
	for name, toggleFault := range map[string]func(*membership.Node){
		"partly connected": func(node *membership.Node) { node.IsPartlyConnected = !node.IsPartlyConnected },
		"down":             func(node *membership.Node) { node.Up, node.DownSince = !node.Up, time.Now() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const flapInterval = 10 * time.Second
				f := newFixture(t, func(config *Config) {
					config.Interval, config.Pool = flapInterval/2, delayedReader{config.Pool, 3 * flapInterval}
				})
				blocks, garbage := f.generateBlocks(20), f.generateBlocks(20)
				f.createVolume(blocks)
				f.putBlocks(garbage)
				preferred := f.Members.GetSnapshot().SelectCoordinator(coordinatorKey)
				for range 20 {
					time.Sleep(flapInterval)
					f.Members.UpdateNode(preferred, toggleFault)
				}
				for _, deleted := range garbage {
					require.Subset(t, []id.Node{preferred}, f.ListCopies(deleted.Hash))
				}
				require.NoError(t, f.checkCopies(blocks))
			})
		})
	}
}

func TestAutomaticCycleReplacesTheHungCycleOfASubstitute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, func(config *Config) { config.Interval = DefaultInterval })
		blocks, garbage := f.generateBlocks(20), f.generateBlocks(20)
		f.createVolume(blocks)
		f.putBlocks(garbage)
		name := id.Node("n0")
		if f.Members.GetSnapshot().SelectCoordinator(coordinatorKey) == name {
			name = "n1"
		}
		substitute := f.getCollector(name).coordinator
		go func() { // The end of the test cancels this cycle.
			_, _ = substitute.runCycle(t.Context(), &cycle{config: substitute.config, floorDelay: MaxIdleInterval})
		}()
		time.Sleep(minSubstituteTimeout + DefaultInterval)
		require.True(t, substitute.isRunning.Load())
		for _, deleted := range garbage {
			require.Empty(t, f.ListCopies(deleted.Hash))
		}
		require.NoError(t, f.checkCopies(blocks))
	})
}
