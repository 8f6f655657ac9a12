package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/tools/verify"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

const outageRetention = 5 * time.Second

var outageFaults = []struct {
	name   string
	inject func(*testbed.Cluster, ...*testbed.Node) (heal func())
}{
	{"kill", func(cluster *testbed.Cluster, nodes ...*testbed.Node) func() {
		cluster.KillNodes(nodes...)
		return func() { cluster.StartNodes(nodes...) }
	}},
	{"pause", pauseNodes},
	{"partition", (*testbed.Cluster).IsolateNodes},
}

func pauseNodes(cluster *testbed.Cluster, nodes ...*testbed.Node) (heal func()) {
	cluster.SignalNodes(syscall.SIGSTOP, nodes...)
	return func() { cluster.SignalNodes(syscall.SIGCONT, nodes...) }
}

// outage is one round of TestCommandsCompleteWhileNodesStayDown.
type outage struct {
	*timelineChecker
	peer         *testbed.Cluster
	peerNodes    []*testbed.Node // Those that do not fail.
	commands     errgroup.Group
	commandCount atomic.Int64
}

// orphanedVolume is a volume whose writer fails.
type orphanedVolume struct {
	*timelineVolume
	takeover  verify.Kind
	isLeaving atomic.Bool
}

// TestCommandsCompleteWhileNodesStayDown heals a fault of up to two nodes of each cluster only after all commands and I/O on the
// others have completed. No request is repeated after a timeout, so one that waits for a failed node fails the test.
func TestCommandsCompleteWhileNodesStayDown(t *testing.T) {
	t.Parallel()
	cluster, peer := testbed.StartCluster(t, testbed.Options{NodeCount: []int{7, 5}[*firstSeed%2]}), testbed.StartCluster(t, testbed.Options{Name: "b"})
	cluster.CLI.Run(t, "cluster", "pair", "--peer-config", peer.CLI.ConfigPath)
	checker, faults := newTimelineChecker(t, cluster, *firstSeed), outageFaults
	checker.mayRefuse = func(instant clock.Timestamp, _ error) bool {
		return instant < cluster.Clock.Read().Time.Add(-outageRetention)
	}
	if !testbed.HasNamespaces() {
		faults = faults[:2]
	}
	for round := 0; round < selectSize(1, len(faults)) || isWithinMinDuration(); round++ {
		fault := faults[(int(*firstSeed)+round)%len(faults)]
		targets := shuffleNodes(checker.random, cluster.Nodes)[:[]int{2, 2, 2, 1}[round%4]]
		peerTargets := shuffleNodes(checker.random, peer.Nodes)[:[]int{2, 0, 1, 2}[round%4]]
		checker.servingNodes = cluster.ListOtherNodes(targets...)
		o := &outage{timelineChecker: checker, peer: peer, peerNodes: peer.ListOtherNodes(peerTargets...)}
		var heal, healPeer func()
		o.runRound(round, targets, func() {
			cluster.Logf("fault %d: %s %v %v", round+1, fault.name, targets, peerTargets)
			heal, healPeer = fault.inject(cluster, targets...), fault.inject(peer, peerTargets...)
		})
		heal()
		healPeer()
		cluster.RequireCleanScrub()
		peer.RequireCleanScrub()
		t.Logf("result: %d commands", o.commandCount.Load())
	}
}

func (o *outage) runRound(round int, targets []*testbed.Node, injectFault func()) {
	config := o.cluster.NewWorkloadConfig(o.servingNodes...)
	config.Clusters = append(config.Clusters, o.peer.NewWorkloadConfig(o.peerNodes...).Clusters...)
	config.Seed, config.Actions, config.Retention, config.AttemptTimeout = o.random.Uint64(), verify.ListActions(), outageRetention, harness.Timeout
	workload := o.cluster.StartWorkload(config)

	running, stop := context.WithCancel(o.t.Context())
	defer stop()
	o.t.Cleanup(func() { _ = o.commands.Wait() }) // The test has failed if it has not yet waited.
	o.repeatCommand(running, func(ctx context.Context, api *client.Client) error {
		_, err := api.CollectGarbage(ctx, &varvev1.CollectGarbageRequest{})
		return describeFailure(err, "collection", "all volumes")
	})
	var volumes []*orphanedVolume
	takeovers := []verify.Kind{verify.KindAttach, verify.KindRestore, verify.KindMove}
	for index, takeover := range slices.Repeat(takeovers, selectSize(1, 3)) {
		name := fmt.Sprintf("%s-%d-%d", takeover, round, index)
		v := &orphanedVolume{timelineVolume: startTimelineVolume(o.t, o.cluster, name, targets[index%len(targets)], 10*time.Millisecond), takeover: takeover}
		o.cluster.CLI.Run(o.t, "volume", "set-retention", name, "--retention", outageRetention.String())
		waitForWrites([]*timelineVolume{v.timelineVolume}, 1)
		volumes = append(volumes, v)
	}
	// Reads of the past make the writer publish. The other volumes have longer logs at the fault.
	earlyCount := len(volumes) / 2
	for _, v := range volumes[:earlyCount] {
		o.startPastReads(running, v)
	}
	time.Sleep(selectSize(time.Second, outageRetention))
	injectFault()
	for _, v := range volumes[earlyCount:] {
		o.startPastReads(running, v)
	}
	var takeoverGroup errgroup.Group
	for _, v := range volumes {
		checker := o.forkChecker()
		takeoverGroup.Go(func() error { return describeFailure(o.takeOverVolume(v, checker), string(v.takeover), v.name) })
	}
	require.NoError(o.t, takeoverGroup.Wait())
	// The longest outages outlast the delay after which partitions get new owners.
	time.Sleep(selectSize(outageRetention, selectElement(o.random, []time.Duration{outageRetention, outageRetention, 45 * time.Second})))
	stop()
	require.NoError(o.t, o.commands.Wait())
	workload.RequirePromises()
	workload.RequireNoTimeout()
	for _, v := range volumes {
		owner := o.cluster
		if v.takeover == verify.KindMove {
			owner = o.peer
			harness.WaitUntil(o.t, v.name+" is hydrated", func() bool { return owner.CLI.ShowVolume(o.t, v.name).Hydrated })
		}
		owner.CLI.Run(o.t, "volume", "delete", v.name, "--force")
	}
}

func describeFailure(err error, command, volumeName string) error {
	if err != nil {
		return fmt.Errorf("%s of %s: %w", command, volumeName, err)
	}
	return nil
}

// repeatCommand runs command on one node again and again. The end of running does not interrupt it.
func (o *outage) repeatCommand(running context.Context, command func(context.Context, *client.Client) error) {
	api := o.clients[selectElement(o.random, o.servingNodes)]
	o.commands.Go(func() (err error) {
		for err == nil && running.Err() == nil {
			err = command(harness.NewContext(o.t), api)
			o.commandCount.Add(1)
			_ = retry.Sleep(running, rand.N(400*time.Millisecond)) // The loop checks running.
		}
		return err
	})
}

func (o *outage) startPastReads(running context.Context, v *orphanedVolume) {
	repeatRead := func(name string, read func(context.Context, *client.Client) error) {
		o.repeatCommand(running, func(ctx context.Context, api *client.Client) error {
			err := read(ctx, api)
			if v.isLeaving.Load() && status.Code(err) != codes.DeadlineExceeded && !errors.Is(err, context.DeadlineExceeded) {
				return nil
			}
			return describeFailure(err, name, v.name)
		})
	}
	checker := o.forkChecker()
	repeatRead("clone", func(context.Context, *client.Client) error {
		now := o.cluster.Clock.Read().Time
		recent := clock.Interval{Earliest: max(now.Add(-time.Second), v.listChanges()[0].inFlight.Latest), Latest: now}
		_, err := checker.tryInstant(v.timelineVolume, checker.selectInstant(recent), accessByClone)
		return err
	})
	repeatRead("map", func(ctx context.Context, api *client.Client) error {
		_, err := api.MapOffset(ctx, &varvev1.MapOffsetRequest{Name: v.name})
		return err
	})
	repeatRead("snapshot", func(ctx context.Context, api *client.Client) error {
		_, err := api.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: v.name, Name: "present"})
		if err == nil {
			_, err = api.DeleteSnapshot(ctx, &varvev1.DeleteSnapshotRequest{Volume: v.name, Name: "present"})
		}
		return err
	})
}

// takeOverVolume fences the failed writer, and checks the content through a new one, which then writes.
func (o *outage) takeOverVolume(v *orphanedVolume, checker *timelineChecker) error {
	v.stopWrites()
	time.Sleep(selectElement(checker.random, []time.Duration{0, time.Duration(checker.random.Int64N(int64(outageRetention)))}))
	v.node = selectElement(checker.random, checker.servingNodes)
	ctx, now := harness.NewContext(v.t), checker.cluster.Clock.Read().Time
	var err error
	switch v.takeover {
	case verify.KindRestore:
		_, err = checker.tryInstant(v.timelineVolume, now, accessByRestore)
	case verify.KindMove:
		v.isLeaving.Store(true)
		_, err = checker.clients[v.node].MoveVolumes(ctx, &varvev1.PrepareMoveRequest{Names: []string{v.name}, Peer: "b", WarmTime: durationpb.New(time.Second)}, nil)
		v.cluster, v.node = o.peer, o.peerNodes[0]
	}
	if err != nil {
		return err
	}
	defer v.closeConnection()
	changes := v.listChanges()
	last := changes[len(changes)-1]
	expected := []blockVersions{last.result}
	if last.inFlight.Latest == maxTimestamp {
		expected = append(expected, changes[len(changes)-2].result)
	}
	if err := v.ensureConnection(ctx, expected...); err != nil {
		return err
	}
	return v.connection.Write(ctx, (timelineBlockCount-1)*block.Size, v.generateBlock(1)) // It repeats the first write.
}
