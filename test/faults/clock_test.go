package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

const (
	// stepMargin is the distance from a step, and from the faults around it, beyond which no instant may be refused.
	stepMargin = 10 * time.Second
	// stepLag exceeds the time in which a healthy node follows a step. It shapes the faults; no check depends on it.
	stepLag = 4 * time.Second
)

// stepSizes has a prime length, so that consecutive seeds combine each size with each other choice.
var stepSizes = []time.Duration{
	-3 * time.Second, time.Hour, -20 * time.Second, 3 * time.Second, -3 * time.Hour, 20 * time.Second,
	-7 * time.Second, 5 * time.Minute, -5 * time.Minute, 7 * time.Second, 9 * time.Hour,
}

// clockScenario is one cluster of TestClockSteps.
type clockScenario struct {
	*timelineChecker
	faultRandom *rand.Rand
	volumes     []*timelineVolume
	faults      []writerFault
	// ambiguousRanges hold all instants that may be refused, and checkedRanges those that are sampled.
	ambiguousRanges, checkedRanges []clock.Interval
	stepCount                      int
}

// writerFault affects the writer of volumes during a step. The first volume waits for it, and the others may fail over.
type writerFault struct {
	node    *testbed.Node
	volumes []*timelineVolume
	// inject runs before the step, if it is set.
	inject   func(*clockScenario, writerFault) (heal func())
	isKilled bool
}

// TestClockSteps requires that every past state is exact in cluster time, or is refused and close to a step of most voters' clocks.
// A cluster sees at most two such steps, because after many, nearly every instant could be refused.
func TestClockSteps(t *testing.T) {
	t.Parallel()
	for index := 0; index < *clusterCount || isWithinMinDuration(); index++ {
		seed := *firstSeed + uint64(index)
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s := startClockScenario(t, seed)
			s.stepMinority()
			size := stepSizes[seed%uint64(len(stepSizes))]
			first := s.stepMajority(size, nil)
			switch variant := selectSize(0, seed%4); variant {
			case 1:
				s.stepMajority(-size, &first)
			case 2:
				s.stepMajority(size, nil)
			case 3:
				s.advancePastAmbiguity()
				s.cluster.Clock.AdvanceTime(25 * time.Hour) // An opposite step is no longer a correction.
				s.runWithoutSteps()
				s.stepMajority(-size, nil)
			}
			s.advancePastAmbiguity()
			s.checkAllRanges()
			s.cluster.KillNodes(s.cluster.Nodes...)
			s.cluster.StartNodes(s.cluster.Nodes...)
			s.waitForRecovery()
			s.cluster.CLI.Run(t, "cluster", "gc")
			s.checkAllRanges()
			t.Logf("result: %d clock steps, %d exact states, %d refusals", s.stepCount, s.exactCount.Load(), s.refusedCount.Load())
		})
	}
}

func startClockScenario(t *testing.T, seed uint64) *clockScenario {
	cluster := testbed.StartCluster(t, testbed.Options{NodeCount: selectSize(8, 10), HasClockOffsets: true})
	s := &clockScenario{timelineChecker: newTimelineChecker(t, cluster, seed), faultRandom: rand.New(rand.NewPCG(seed, 0))}
	s.mayRefuse = func(instant clock.Timestamp, refusal error) bool {
		isNearStep := slices.ContainsFunc(s.ambiguousRanges, func(instants clock.Interval) bool { return containsInstant(instants, instant) })
		return isNearStep && (strings.Contains(refusal.Error(), "ambiguous") || strings.Contains(refusal.Error(), "in the future"))
	}
	s.addWriter("healthy", writerFault{node: cluster.Nodes[0]})
	s.addWriter("paused", writerFault{node: cluster.Nodes[5], inject: (*clockScenario).pauseWriter})
	s.addWriter("killed", writerFault{node: cluster.Nodes[6], isKilled: true})
	if testbed.HasNamespaces() {
		s.addWriter("isolated", writerFault{node: cluster.Nodes[7], inject: (*clockScenario).isolateWriter})
		if *isFullSize {
			s.addWriter("isolated-killed", writerFault{node: cluster.Nodes[8], inject: (*clockScenario).isolateWriter, isKilled: true})
		}
	}
	start := cluster.Clock.Read()
	waitForWrites(s.volumes, 2)
	s.checkedRanges = append(s.checkedRanges, cluster.Clock.GetBounds(start, cluster.Clock.Read()))
	cluster.Clock.AdvanceTime(24 * time.Hour) // No step back reaches these first writes.
	s.waitForRecovery()
	return s
}

func (s *clockScenario) addWriter(name string, fault writerFault) {
	writeIntervals := []time.Duration{20 * time.Millisecond, 20 * time.Millisecond, 700 * time.Millisecond}
	for index, writeInterval := range writeIntervals[:selectSize(2, 3)] {
		fault.volumes = append(fault.volumes, startTimelineVolume(s.t, s.cluster, fmt.Sprintf("%s-%d", name, index), fault.node, writeInterval))
	}
	s.faults, s.volumes = append(s.faults, fault), append(s.volumes, fault.volumes...)
}

func (s *clockScenario) pauseWriter(fault writerFault) (heal func()) {
	return pauseNodes(s.cluster, fault.node)
}

// isolateWriter cuts the writer off from all voters, or from three that leave its first volume a quorum of its log.
func (s *clockScenario) isolateWriter(fault writerFault) (heal func()) {
	logNodes := s.cluster.CLI.ShowVolume(s.t, fault.volumes[0].name).LogNodes
	var voters []*testbed.Node
	for _, voter := range s.cluster.ListVoters() {
		if slices.Contains(logNodes, voter.Name) {
			voters = append(voters, voter)
		} else {
			voters = slices.Insert(voters, 0, voter)
		}
	}
	voters = voters[:selectElement(s.faultRandom, []int{3, 3, len(voters)})]
	s.cluster.Logf("cutting %s off from %v", fault.node, voters)
	return testbed.PartitionNodes(s.t, []*testbed.Node{fault.node}, voters)
}

func (s *clockScenario) stepWallClocks(size time.Duration, nodes ...*testbed.Node) {
	s.stepCount++
	s.cluster.Clock.StepWallClocks(size, nodes...)
}

func (s *clockScenario) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(s.faultRandom.Int64N(int64(limit))))
}

// stepMinority steps the clocks of one and then two voters, and corrects them. The other nodes' clocks stay wrong.
func (s *clockScenario) stepMinority() {
	start, voters := s.cluster.Clock.Read(), shuffleNodes(s.faultRandom, s.cluster.ListVoters())
	firstSize := selectElement(s.faultRandom, stepSizes)
	selectSimilarSize := func() time.Duration {
		return selectElement(s.faultRandom, []time.Duration{firstSize, firstSize, selectElement(s.faultRandom, stepSizes)})
	}
	for _, node := range s.cluster.ListOtherNodes(voters...) {
		s.stepWallClocks(selectSimilarSize(), node)
	}
	secondSize := selectSimilarSize()
	s.stepWallClocks(firstSize, voters[0])
	time.Sleep(stepLag)
	s.runStepUnderFaults(voters, func() { s.stepWallClocks(secondSize, voters[1]) })
	s.stepWallClocks(-firstSize, voters[0])
	s.stepWallClocks(-secondSize, voters[1])
	s.checkedRanges = append(s.checkedRanges, s.cluster.Clock.GetBounds(start, s.cluster.Clock.Read()))
	s.checkAllRanges()
}

// stepMajority steps the clocks of three to five voters, and those of the others after the recovery.
// It returns the instants that may be refused. These include corrected, if set, and all between the two steps.
func (s *clockScenario) stepMajority(size time.Duration, corrected *clock.Interval) clock.Interval {
	start, voters, count := s.cluster.Clock.Read(), shuffleNodes(s.faultRandom, s.cluster.ListVoters()), 3+s.faultRandom.IntN(3)
	s.ambiguousRanges = append(s.ambiguousRanges, clock.Interval{Earliest: start.Time.Add(min(size, 0) - stepMargin), Latest: maxTimestamp})
	ambiguous := &s.ambiguousRanges[len(s.ambiguousRanges)-1]
	var minLatest clock.Timestamp
	if corrected != nil {
		ambiguous.Earliest, minLatest = min(ambiguous.Earliest, corrected.Earliest), corrected.Latest
	}
	optionalVoters := voters
	if count == 3 {
		optionalVoters = voters[count:] // Without one of these three, no node could observe the step.
	}
	s.runStepUnderFaults(optionalVoters, func() { s.stepWallClocks(size, voters[:count]...) })
	ambiguous.Latest = max(s.cluster.Clock.GetBounds(start, s.cluster.Clock.Read()).Latest.Add(stepMargin), minLatest)
	s.cluster.Logf("the instants from %s to %s may be refused", ambiguous.Earliest, ambiguous.Latest)
	s.cluster.Clock.StepWallClocks(size, voters[count:]...)
	s.checkedRanges = append(s.checkedRanges, *ambiguous,
		clock.Interval{Earliest: ambiguous.Earliest.Add(-time.Second), Latest: ambiguous.Earliest},
		clock.Interval{Earliest: ambiguous.Latest, Latest: ambiguous.Latest.Add(time.Second)})
	s.runWithoutSteps()
	return *ambiguous
}

// runStepUnderFaults calls step while some writers are paused or cut off, kills others soon after it, and waits for the recovery.
// Sometimes one of optionalVoters is down too.
func (s *clockScenario) runStepUnderFaults(optionalVoters []*testbed.Node, step func()) {
	var heals []func()
	var faultyNodes, killedNodes []*testbed.Node
	for _, fault := range s.faults {
		if fault.inject != nil {
			heals, faultyNodes = append(heals, fault.inject(s, fault)), append(faultyNodes, fault.node)
		}
		if fault.isKilled {
			killedNodes = append(killedNodes, fault.node)
		}
	}
	var downVoters []*testbed.Node
	if voter := selectElement(s.faultRandom, optionalVoters); *isFullSize && s.faultRandom.IntN(2) == 0 {
		downVoters = append(downVoters, voter)
		s.killNode(voter)
	}
	s.servingNodes = s.cluster.ListOtherNodes(slices.Concat(faultyNodes, killedNodes, downVoters)...)
	s.sleepUpTo(time.Second)
	before := s.cluster.Clock.Read()
	step()
	after := s.cluster.Clock.Read()
	// getRanges returns the recent instants by the new clocks, and by those of a node that has not followed the step.
	getRanges := func() []clock.Interval {
		elapsed := time.Since(after.MachineTime)
		return []clock.Interval{
			{Earliest: after.Time.Add(-stepLag), Latest: after.Time.Add(elapsed)}, {Earliest: before.Time.Add(-stepLag), Latest: before.Time.Add(elapsed)},
		}
	}
	// These requests may have to wait for the end of the faults. They make a writer publish, so the other volumes get none.
	var requests errgroup.Group
	defer requests.Wait() //nolint:errcheck // The test has failed if it has not yet waited.
	requests.Go(func() (err error) {
		for _, method := range []accessMethod{accessByClone, accessByRestore, accessByView, accessByRestore} {
			if time.Sleep(time.Duration(s.random.Int64N(int64(time.Second)))); err == nil && s.random.IntN(2) == 0 {
				_, err = s.tryInstant(s.volumes[0], s.selectInstant(selectElement(s.random, getRanges())), method)
			}
		}
		return err
	})
	for _, node := range killedNodes {
		s.sleepUpTo(stepLag)
		s.killNode(node)
	}
	for _, fault := range s.faults {
		for _, v := range fault.volumes[1:] {
			if s.faultRandom.IntN(3) > 0 {
				v.startFailover(selectElement(s.faultRandom, s.servingNodes))
			}
		}
	}
	s.cluster.Clock.WaitUntilFollowed(s.servingNodes...)
	s.sleepUpTo(selectSize(stepLag, 4*stepLag))
	s.cluster.StartNodes(killedNodes...)
	for _, heal := range slices.Backward(heals) {
		heal()
	}
	s.cluster.Logf("healed all writers")
	for _, voter := range downVoters {
		time.Sleep(stepLag)
		s.cluster.StartNodes(voter)
	}
	require.NoError(s.t, requests.Wait())
	s.servingNodes = faultyNodes[:1] // It was paused, and may answer before it has followed the step.
	s.checkRanges(s.volumes[:1], 1, getRanges()[1], getRanges()[0])
	s.waitForRecovery()
	s.checkedRanges = append(s.checkedRanges, getRanges()...)
	for _, fault := range s.faults {
		for _, v := range fault.volumes[1:] {
			v.startFailover(fault.node)
		}
	}
	waitForWrites(s.volumes, 1)
}

func (s *clockScenario) killNode(node *testbed.Node) {
	s.cluster.KillNodes(node)
	s.cluster.Logf("killed %s", node)
	s.cluster.Clock.SetMonotonicOffset(node, time.Duration(s.faultRandom.Int64N(int64(time.Hour))))
}

func (s *clockScenario) waitForRecovery() {
	status := s.cluster.WaitUntilHealthy()
	for _, voter := range s.cluster.ListVoters() {
		require.True(s.t, voter.FindStatus(status).Voter, "node %s is no longer a voter, so the test's cluster time is wrong", voter)
	}
	s.servingNodes = s.cluster.Nodes
	s.cluster.Clock.WaitUntilFollowed(s.cluster.Nodes...)
	waitForWrites(s.volumes, 1)
}

// runWithoutSteps lets the writes continue beyond the margin of the last step.
func (s *clockScenario) runWithoutSteps() {
	time.Sleep(stepMargin)
	start := s.cluster.Clock.Read()
	waitForWrites(s.volumes, 3)
	s.checkedRanges = append(s.checkedRanges, s.cluster.Clock.GetBounds(start, s.cluster.Clock.Read()))
}

// advancePastAmbiguity lets the instants pass that a step back has moved to the future.
// After a long advance, it waits for the nodes to save the time: a restart would take the unsaved advance for a correction of the step.
func (s *clockScenario) advancePastAmbiguity() {
	before := s.cluster.Clock.Read().Time
	for _, instants := range s.checkedRanges {
		if remaining := instants.Latest.Sub(s.cluster.Clock.Read().Time); remaining > 0 {
			s.cluster.Clock.AdvanceTime(remaining)
		}
	}
	if s.cluster.Clock.Read().Time.Sub(before) > time.Minute {
		s.runWithoutSteps()
	}
	start := s.cluster.Clock.Read()
	waitForWrites(s.volumes, 2)
	s.checkedRanges = append(s.checkedRanges, s.cluster.Clock.GetBounds(start, s.cluster.Clock.Read()))
}

func (s *clockScenario) checkAllRanges() {
	s.checkRanges(s.volumes, selectSize(1, 2), s.checkedRanges...)
}

// TestInstantJustAfterStepBackIsRefused asks every node before it has followed the step, and while it stores it.
func TestInstantJustAfterStepBackIsRefused(t *testing.T) {
	t.Parallel()
	cluster := testbed.StartCluster(t, testbed.Options{HasClockOffsets: true})
	clients := newTimelineChecker(t, cluster, *firstSeed).clients
	for round := range selectSize(3, 20) {
		name := fmt.Sprintf("volume-%d", round)
		connection := cluster.CLI.CreateAndAttachVolume(t, name, block.Size).Dial(t)
		cluster.Clock.AdvanceTime(2 * time.Hour)
		require.NoError(t, connection.Write(harness.NewContext(t), 0, harness.GenerateBytes(block.Size)))
		cluster.CLI.Run(t, "snapshot", "create", name, "published")
		time.Sleep(stepLag) // Nodes probe the voters more often after a start or a step.
		cluster.Clock.StepWallClocks(-time.Hour, cluster.Nodes...)
		require.NoError(t, connection.Write(harness.NewContext(t), 0, harness.GenerateBytes(block.Size)))
		request := &varvev1.MapOffsetRequest{Name: name, At: newInstant(cluster.Clock.Read().Time)}
		var requests errgroup.Group
		for _, node := range cluster.Nodes {
			api, ctx := clients[node], harness.NewContext(t)
			requests.Go(func() error {
				for start := time.Now(); time.Since(start) < time.Second; {
					if _, err := api.MapOffset(ctx, request); status.Code(err) != codes.OutOfRange {
						return errors.Join(fmt.Errorf("node %s did not refuse an instant of %s that has passed twice", node, name), err)
					}
				}
				return nil
			})
		}
		require.NoError(t, requests.Wait())
		cluster.Clock.WaitUntilFollowed(cluster.Nodes...)
	}
}
