package voter

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func newMember(index int) member {
	return member{ID: types.ID(index + 1), Address: fmt.Sprint(index), Process: catalog.Member{Node: id.Node(fmt.Sprint("n-", index))}}
}

// buildRegistrations registers the processes of five voters, and that of the first for a learner too.
func buildRegistrations() registrationMap {
	registrations := registrationMap{}
	for index := range 6 {
		registrations[newMember(index).ID] = registration{Epoch: 1, Process: newMember(index % 5).Process}
	}
	return registrations
}

func newSurvey(reports ...report) *survey {
	result := &survey{reports: map[string]report{}}
	for index, r := range reports {
		r.Address, r.Process.Node = fmt.Sprint(index), id.Node(fmt.Sprint("n-", index))
		r.endpoint, r.HasFreshJoinFile = r.Address, true
		r.State.Registrations = buildRegistrations()
		if r.Phase != PhaseUnreachable {
			result.addReport(r)
		}
	}
	return result
}

func TestColdStartFormsMinimalQuorumWithMostCompleteLog(t *testing.T) {
	var state storedState
	for index := range 5 {
		state.Configuration.Members = append(state.Configuration.Members, newMember(index))
	}
	state.Configuration.Index = 1
	phases := append(slices.Repeat([]Phase{PhaseWaiting}, 12), PhaseRunning, PhaseJoining, PhaseStarting, PhaseUnreachable)
	rapid.Check(t, func(t *rapid.T) {
		reports, counts := make([]report, 5), map[Phase]int{}
		for index := range reports {
			position := &logPosition{MemberID: newMember(index).ID, Term: rapid.Uint64Max(2).Draw(t, "term"), Index: rapid.Uint64Max(3).Draw(t, "index")}
			reports[index] = report{Phase: rapid.SampledFrom(phases).Draw(t, "phase"), State: state, Log: position}
			counts[reports[index].Phase]++
		}
		result := newSurvey(reports...)
		plan := result.planColdStart(nil)
		if silentCount := counts[PhaseStarting] + counts[PhaseUnreachable]; silentCount > 0 {
			require.Empty(t, plan.starters)
			require.Len(t, plan.waitingFor, silentCount)
			return
		}
		require.Len(t, plan.starters, max(0, 3-counts[PhaseRunning]-counts[PhaseJoining]))
		for address, other := range result.reports {
			if other.Phase != PhaseWaiting || slices.Contains(plan.starters, address) {
				continue
			}
			for _, starter := range plan.starters {
				position := result.reports[starter].Log
				require.GreaterOrEqual(t, cmp.Or(cmp.Compare(position.Term, other.Log.Term), cmp.Compare(position.Index, other.Log.Index)), 0)
			}
		}
	})
}

func TestCreationRequiresAgreementOfAllInitialVoters(t *testing.T) {
	voters := []string{"0", "1", "2"}
	empty, staged := report{Phase: PhaseWaiting}, report{Phase: PhaseWaiting, State: storedState{SeedDigest: "digest"}}
	require.Equal(t, voters, newSurvey(empty, empty, empty).planColdStart(voters).starters)
	require.Equal(t, voters, newSurvey(staged, staged, staged).planColdStart(voters).starters)
	for expected, result := range map[string]*survey{
		"2":   newSurvey(empty, empty, report{Phase: PhaseUnreachable}),
		"n-1": newSurvey(staged, empty, staged),
	} {
		plan := result.planColdStart(voters)
		require.Empty(t, plan.starters)
		require.Equal(t, []string{expected}, plan.waitingFor)
	}
}

func TestMemberNameRoundTrip(t *testing.T) {
	process := catalog.Member{Node: "rack-1.node-7", Boot: 1<<63 + 5}
	require.Equal(t, process, parseMemberName(formatMemberName(process)))
	require.Zero(t, parseMemberName("no-boot-id"))
}

func TestColdStartReplacesFailedStarterUnlessItsLogIsNeeded(t *testing.T) {
	state := storedState{Configuration: configuration{Index: 1}}
	for index := range 5 {
		state.Configuration.Members = append(state.Configuration.Members, newMember(index))
	}
	rapid.Check(t, func(t *rapid.T) {
		reports, runningCount := make([]report, 5), rapid.IntRange(0, 2).Draw(t, "running_count")
		failed := rapid.IntRange(runningCount, 4).Draw(t, "failed")
		var highestOther, highestInQuorum uint64
		for index := range reports {
			reports[index] = report{Phase: PhaseWaiting, State: state, Log: &logPosition{MemberID: newMember(index).ID, Index: rapid.Uint64Max(3).Draw(t, "index")}}
			if index < runningCount {
				reports[index].Phase, highestInQuorum = PhaseRunning, max(highestInQuorum, reports[index].Log.Index)
			}
			if index != failed {
				highestOther = max(highestOther, reports[index].Log.Index)
			}
		}
		reports[failed].StartFailure = "read-only file system"
		result := newSurvey(reports...)
		plan := result.planColdStart(nil)
		require.Len(t, plan.starters, 3-runningCount)
		for _, starter := range plan.starters {
			highestInQuorum = max(highestInQuorum, result.reports[starter].Log.Index)
		}
		require.Equal(t, max(highestOther, reports[failed].Log.Index), highestInQuorum)
		isNeeded := reports[failed].Log.Index > highestOther
		require.Equal(t, isNeeded, slices.Contains(plan.starters, fmt.Sprint(failed)))
		require.Equal(t, isNeeded, len(plan.waitingFor) == 1)
	})
}

func TestRestoreNamesTheVotersOfAnEarlierRelease(t *testing.T) {
	current, earlier := report{Phase: PhaseWaiting, State: storedState{SeedDigest: "v2:ab"}}, report{Phase: PhaseWaiting, State: storedState{SeedDigest: "ab"}}
	plan := newSurvey(current, earlier, current).planColdStart([]string{"0", "1", "2"})
	require.Empty(t, plan.starters)
	require.Contains(t, plan.message, "needs one release on all voters; stop n-1, upgrade")
}
