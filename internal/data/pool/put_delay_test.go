package pool_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	pacedNodeCount = 20
	pacingDuration = 25 * time.Second
)

// pacingFixture is a cluster in simulated time that records the calls of its stores.
type pacingFixture struct {
	*fixture
	flow        *scheduling.Flow
	mutex       sync.Mutex
	storeTimes  []time.Time
	hasPutEnded atomic.Bool
}

func runWithPacing(t *testing.T, nodeCount int, test func(*testing.T, *pacingFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &pacingFixture{fixture: newFixture(t, pooltest.ClusterOptions{NodeCount: nodeCount, PartitionCount: 64}), flow: scheduling.NewScheduler(nil).NewFlow(scheduling.ClassDestage)}
		f.hooks.Store(&storeHooks{beforePut: func(id.Node) error {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.storeTimes = append(f.storeTimes, time.Now())
			return nil
		}})
		test(t, f)
	})
}

// startPuts starts one put per element of senders. The result waits for three copies of each block.
func (f *pacingFixture) startPuts(duration time.Duration, blockCount int, senders ...id.Node) (waitForCopies func()) {
	options := pool.PutOptions{Flow: f.flow, MaxDelay: duration}
	blocks := pooltest.GenerateBlocks(1, blockCount*len(senders))
	var puts errgroup.Group
	for index, sender := range senders {
		puts.Go(func() error {
			_, err := f.GetNode(sender).Client.Put(f.ctx, blocks[index*blockCount:][:blockCount], options)
			f.hasPutEnded.Store(true)
			return err
		})
	}
	return func() {
		require.NoError(f.t, puts.Wait())
		for _, stored := range blocks {
			require.GreaterOrEqual(f.t, len(f.ListCopies(stored.Hash)), 3)
		}
	}
}

func TestPacedPutsShareOneMessagePerPeer(t *testing.T) {
	runWithPacing(t, pacedNodeCount, func(t *testing.T, f *pacingFixture) {
		start := time.Now()
		f.startPuts(pacingDuration, 50, "n0", "n0", "n0", "n0")()
		require.Len(t, f.storeTimes, pacedNodeCount)
		require.Equal(t, 2*(pacedNodeCount-1), f.GetNode("n0").Endpoint.CountConnections(), "connections for puts and gets")
		require.Greater(t, f.storeTimes[pacedNodeCount-1].Sub(f.storeTimes[0]), 750*time.Millisecond, "the messages are spread")
		require.Zero(t, f.countSpareCopies(pooltest.GenerateBlocks(1, 200)), "a message that waits to be sent is not hedged")
		require.Less(t, time.Since(start), pacingDuration)
	})
}

func TestPacedPutsOfDifferentSendersShareSyncs(t *testing.T) {
	runWithPacing(t, pacedNodeCount, func(t *testing.T, f *pacingFixture) {
		var senders []id.Node
		for _, node := range f.ListNodes() {
			senders = append(senders, node.Name)
		}
		f.startPuts(time.Second, 30, senders...)()
		require.Less(t, len(f.storeTimes), pacedNodeCount*pacedNodeCount/4)
	})
}

func TestExpeditedPutDoesNotWait(t *testing.T) {
	// The larger put fills its messages, so the one for n7 is already in flight and keeps the hedge delay of its lane.
	for blockCount, maxDuration := range map[int]time.Duration{200: 100 * time.Millisecond, 1000: 2 * time.Second} {
		runWithPacing(t, pacedNodeCount, func(t *testing.T, f *pacingFixture) {
			f.Network.Isolate("n7")
			waitForCopies := f.startPuts(pacingDuration, blockCount, "n0")
			time.Sleep(100 * time.Millisecond)
			start := time.Now()
			defer f.flow.Expedite()()
			waitForCopies()
			require.Less(t, time.Since(start), maxDuration, "put of %d blocks", blockCount)
		})
	}
}

func TestPacedPutCompletesDespiteFaults(t *testing.T) {
	for name, injectFault := range map[string]func(*pacingFixture){
		"crash":        func(f *pacingFixture) { f.CrashNode("n7") },
		"partition":    func(f *pacingFixture) { f.Network.Isolate("n7") },
		"table change": func(f *pacingFixture) { f.Members.SetState("n7", membership.Draining) },
		"empty disk": func(f *pacingFixture) {
			for initial := f.GetNode("n7").Store.GetUsage().StoredBytes; f.GetNode("n7").Store.GetUsage().StoredBytes == initial; {
				require.NoError(f.t, retry.Sleep(f.ctx, 10*time.Millisecond))
			}
			f.CrashNode("n7")
			f.StartNode("n7", nil)
			if f.hasPutEnded.Load() {
				f.t.Skip("a put ended before the restart of n7, so only repair could replace its copies")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPacing(t, pacedNodeCount, func(_ *testing.T, f *pacingFixture) {
				waitForCopies := f.startPuts(pacingDuration, 200, "n0", "n1")
				synctest.Wait()
				injectFault(f)
				waitForCopies()
			})
		})
	}
}

func TestSmallClusterWaitsOnlyForSharedSyncs(t *testing.T) {
	runWithPacing(t, 5, func(t *testing.T, f *pacingFixture) {
		start := time.Now()
		f.startPuts(pacingDuration, 50, "n0", "n1", "n2")()
		require.Less(t, time.Since(start), 300*time.Millisecond)
		require.Len(t, f.storeTimes, 5)
	})
}

func TestDeferrablePutOutlastsShortStallWithoutSpares(t *testing.T) {
	runWithPacing(t, 5, func(t *testing.T, f *pacingFixture) {
		f.delayPuts(func(name id.Node) time.Duration { return map[id.Node]time.Duration{"n3": time.Second}[name] })
		f.startPuts(0, 200, "n0")()
		require.Zero(t, f.countSpareCopies(pooltest.GenerateBlocks(1, 200)))
	})
}

func TestPacedPutDoesNotCountItsSendDelayAsLatency(t *testing.T) {
	runWithPacing(t, pacedNodeCount, func(t *testing.T, f *pacingFixture) {
		f.Network.Isolate("n7")
		waitForCopies := f.startPuts(pacingDuration, 200, "n0")
		time.Sleep(3 * time.Second)
		synctest.Wait()
		require.Zero(t, f.countSpareCopies(pooltest.GenerateBlocks(1, 200)))
		waitForCopies()
	})
}
