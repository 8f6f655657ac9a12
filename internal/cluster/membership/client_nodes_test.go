package membership_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

func startClients(t *testing.T, observer *testAgent, count int) (clients []*testAgent) {
	for index := range count {
		name := fmt.Sprint("client-", index)
		clients = append(clients, startAgentOfNode(t, observer.store.NewClient(), membership.Node{Name: id.Node(name), Address: name, IsClientOnly: true}, t.TempDir()))
	}
	return clients
}

func TestVanishedClientsLeaveNoRecordUnlessTheyHaveAttachments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer, _ := startPair(t)
		metadata, clients := catalog.New(observer.store), startClients(t, observer, subjectCount)
		_, err := metadata.CreateVolume(t.Context(), catalog.Volume{ID: 1, Name: "db", Attachment: &catalog.Attachment{Node: "client-1"}})
		require.NoError(t, err)
		for _, client := range clients[1:] {
			client.stop()
		}
		time.Sleep(4 * time.Minute)
		require.Len(t, observer.GetSnapshot().ListClientNodes(), subjectCount)
		time.Sleep(2 * time.Minute)
		remaining := observer.GetSnapshot().ListClientNodes()
		require.Len(t, remaining, 2)
		require.Equal(t, []any{id.Node("client-0"), id.Node("client-1"), membership.Active}, []any{remaining[0].Name, remaining[1].Name, remaining[1].State})
		records, err := catalog.NewCollection[any](metadata, catalog.MemberCollection).List(t.Context(), "")
		require.NoError(t, err)
		for _, record := range records {
			require.NotRegexp(t, `client-(\d\d|[2-9])`, record.Key)
		}
	})
}

func TestFailedClientsDoNotExtendTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer, subject := startPair(t)
		setUnavailableFor(append(startClients(t, observer, subjectCount), subject), true, detectionTime)
		require.Equal(t, 1, observer.countDownNodes())
	})
}

// An older node would ignore the field, and give the client blocks and logs.
func TestClientWaitsForClusterVersion3(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer := startAgentOfNode(t, startMonitoredStore(t), membership.Node{Name: "observer", MaxClusterVersion: version.Cluster2}, t.TempDir())
		startClients(t, observer, 1)
		time.Sleep(time.Minute)
		require.Len(t, observer.GetSnapshot().ListAllNodes(), 1)
		observer.stop()
		synctest.Wait()
		upgraded := startAgent(t, observer.store.NewClient(), "observer", "", t.TempDir())
		time.Sleep(time.Minute)
		require.Len(t, upgraded.GetSnapshot().ListClientNodes(), 1)
	})
}
