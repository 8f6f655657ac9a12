package voter

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// replaceDestroyedVoter returns the index of the spare node that is promoted, and the time until then.
// copyDurations has the time that each spare node needs to catch up.
func replaceDestroyedVoter(t *testing.T, copyDurations []time.Duration) (spareIndex int, elapsed time.Duration) {
	const voterCount = 5
	nodes, spareIndexes := make([]membership.Node, voterCount+len(copyDurations)), map[id.Node]int{}
	for index := range nodes {
		nodes[index] = membership.Node{Name: id.Node(fmt.Sprint(index)), Address: fmt.Sprint(index), Up: true}
		spareIndexes[nodes[index].Name] = index - voterCount
	}
	nodes[0].Up, nodes[0].State = false, membership.Destroyed
	input := newPlanInput(nodes, voterCount)
	var copyEnd time.Time
	for start := input.now; ; input.now = input.now.Add(manageInterval) {
		require.Less(t, input.now.Sub(start), time.Hour, "no learner was promoted")
		members := input.current.Members
		if input.now.After(copyEnd) {
			members[len(members)-1].Process.Boot = 1
		}
		next := input.planChange()
		input.learners.recordPlan(input.current, next, input.now)
		switch next.kind {
		case addLearner:
			next.member.IsLearner = true
			input.addStartedMember(next.member)
			input.current.Members[len(members)].Process.Boot = 0
			copyEnd = input.now.Add(copyDurations[spareIndexes[next.member.Process.Node]])
		case removeMember:
			input.current.Members = slices.DeleteFunc(members, func(m member) bool { return m == next.member })
		case promoteLearner:
			return spareIndexes[next.member.Process.Node], input.now.Sub(start)
		case noChange:
		}
	}
}

func TestLearnerThatNeverCatchesUpBlocksNoReplacement(t *testing.T) {
	const never = 24 * time.Hour
	for name, testCase := range map[string]struct {
		copyDurations    []time.Duration
		expectedIndex    int
		expectedDuration time.Duration
	}{
		"two stalled nodes":      {[]time.Duration{never, never, time.Second}, 2, 3 * time.Minute},
		"all copies are slow":    {[]time.Duration{150 * time.Second, 150 * time.Second}, 0, 330 * time.Second},
		"the only node is slow":  {[]time.Duration{10 * time.Minute}, 0, 10 * time.Minute},
		"the first node is fast": {[]time.Duration{time.Second, never}, 0, time.Second},
	} {
		spareIndex, elapsed := replaceDestroyedVoter(t, testCase.copyDurations)
		require.Equal(t, testCase.expectedIndex, spareIndex, name)
		require.InDelta(t, testCase.expectedDuration.Seconds(), elapsed.Seconds(), 5, name)
	}
}
