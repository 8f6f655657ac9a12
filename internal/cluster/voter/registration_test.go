package voter

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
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

func TestColdStartSkipsTheTermOfARunningMember(t *testing.T) {
	result := newSurvey(report{Phase: PhaseWaiting, Log: &logPosition{CurrentTerm: 3}}, report{Phase: PhaseRunning, Term: 7})
	require.EqualValues(t, 8, result.findUnusedTerm())
}

// newOfflineService returns the process of newMember(index), without a member or a listener.
func newOfflineService(t *testing.T, index int) *Service {
	s := &Service{config: Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, memberID: newMember(index).ID}
	s.config.Self.Name, s.config.GetDirectoryCatalogID = newMember(index).Process.Node, func() id.Catalog { return "" }
	s.registrationsContext, s.cancelRegistrationsContext = context.WithCancel(t.Context())
	return s
}

func TestOpenRaftResponseFailsAtBothEndsAfterARegistration(t *testing.T) {
	t.Parallel()
	sender, receiver := newOfflineService(t, 0), newOfflineService(t, 1)
	clone, writeResult := catalog.Member{Node: sender.config.Self.Name, Boot: cloneBoot}, make(chan error, 1)
	running := &server{etcd: &etcdserver.EtcdServer{}, peerHandler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "12")
		sender.registerProcess(newMember(2).ID, clone)
		_, err := io.WriteString(writer, "3")
		writeResult <- err
	})}
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { sender.serveRaft(running, writer, request) }))
	defer listener.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, listener.URL, nil)
	require.NoError(t, err)
	response, err := (&raftRoundTripper{receiver, running, listener.Client().Transport}).RoundTrip(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	require.Error(t, <-writeResult, "a message has preceded a registration that its sender knew")

	_, err = response.Body.Read(make([]byte, 1))
	require.NoError(t, err)
	receiver.registerProcess(sender.memberID, clone)
	_, err = response.Body.Read(make([]byte, 1))
	require.ErrorIs(t, err, errFenced)
}

func TestFencedProcessRegistersAgainOnlyAfterItsBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, own := newOfflineService(t, 0), newMember(0)
		s.setPhase(PhaseWaiting, 0)
		plan := coldStart{dueRegistrations: map[catalog.Member][]types.ID{own.Process: {own.ID}}}
		s.registerForColdStart(plan)
		s.registerProcess(own.ID, catalog.Member{Node: own.Process.Node, Boot: cloneBoot})
		s.registerForColdStart(plan)
		require.ErrorIs(t, s.checkRegistered(own.ID, own.Process), errFenced)
		time.Sleep(fencedBackoff)
		s.registerForColdStart(plan)
		require.NoError(t, s.checkRegistered(own.ID, own.Process))
	})
}
