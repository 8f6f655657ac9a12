package voter

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/varve-storage/varve/internal/catalog"
)

func TestPruningKeepsTheRegistrationsOfMembers(t *testing.T) {
	all := registrationMap{}
	for index := range 3 * maxNonMemberCount {
		all[newMember(index).ID] = registration{Epoch: int64(index + 1), Process: newMember(index).Process}
	}
	require.Equal(t, all, pruneRegistrations(all, configuration{}), "the members of a new catalog are not known yet")
	pruned := pruneRegistrations(all, configuration{Members: []member{newMember(0)}})
	require.Len(t, pruned, maxNonMemberCount+1)
	require.Contains(t, pruned, newMember(0).ID)
	require.Contains(t, pruned, newMember(len(all)-1).ID)
}

func TestColdStartWaitsUntilEveryMemberHasFencedASilentProcess(t *testing.T) {
	reports := make([]report, 5)
	for index := range reports {
		reports[index].Phase, reports[index].Log = PhaseWaiting, &logPosition{MemberID: newMember(index).ID}
		reports[0].State.Configuration = configuration{Index: 1, Members: append(reports[0].State.Configuration.Members, newMember(index))}
	}
	result, last := newSurvey(reports...), newMember(4)
	addRegistration := func(endpoint string, added registration) coldStart {
		r := result.reports[endpoint]
		r.State.Registrations = mergeRegistrations(r.State.Registrations, registrationMap{last.ID: added})
		result.addReport(r)
		return result.planColdStart(nil)
	}
	plan := addRegistration("1", registration{Epoch: 2, Process: catalog.Member{Node: last.Process.Node, Boot: cloneBoot}})
	require.Equal(t, map[catalog.Member][]types.ID{last.Process: {last.ID}}, plan.dueRegistrations)
	for endpoint := range result.reports {
		require.Empty(t, plan.starters)
		plan = addRegistration(endpoint, registration{Epoch: 3, Process: last.Process})
	}
	require.Len(t, plan.starters, 3)
}
