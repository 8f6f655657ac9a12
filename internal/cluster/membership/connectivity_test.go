package membership_test

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport/transporttest"
)

func TestPartlyConnectedNodeStaysUpButOwnsNothing(t *testing.T) {
	allNodes := []id.Node{"n0", "n1", "n2", "n3", "n4"}
	for name, test := range map[string]struct {
		cuts                 [][2]id.Node
		expectedCoordinators []id.Node
	}{
		"one node":  {[][2]id.Node{{"n4", "n1"}, {"n4", "n2"}, {"n4", "n3"}}, allNodes[:4]},
		"one link":  {[][2]id.Node{{"n3", "n4"}}, allNodes[:3]},
		"clients":   {[][2]id.Node{{"client-0", "n1"}, {"client-1", "n1"}, {"client-0", "n2"}}, allNodes},
		"all nodes": {[][2]id.Node{{"n0", "n1"}, {"n1", "n2"}, {"n2", "n3"}, {"n3", "n4"}, {"n4", "n0"}}, allNodes},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Minute) }) // The bubble must outlive the timers of the connections.
				store, network := startMonitoredStore(t), transporttest.NewNetwork(t)
				var agent *membership.Agent
				for index, node := range append([]id.Node{"client-0", "client-1"}, allNodes...) {
					started, err := membership.NewAgent(membership.AgentConfig{
						Self:    membership.Node{Name: node, Address: fmt.Sprint("host-", index), Boot: id.NewRandom[id.Boot](), Directory: id.NewRandom[id.Directory](), IsClientOnly: index < 2},
						Catalog: catalog.New(store.NewClient()), Directory: t.TempDir(), Endpoint: network.AddEndpoint(node), Logger: slog.New(slog.DiscardHandler),
					})
					require.NoError(t, err)
					result := make(chan error, 1)
					go func() { result <- started.Run(t.Context()) }()
					t.Cleanup(func() { require.NoError(t, <-result) })
					agent = started
				}
				requireCoordinators(t, agent, allNodes)
				for _, cut := range test.cuts {
					network.Cut(cut[0], cut[1])
				}
				requireCoordinators(t, agent, test.expectedCoordinators)
				network.Heal()
				requireCoordinators(t, agent, allNodes)
			})
		})
	}
}

func requireCoordinators(t *testing.T, agent *membership.Agent, expected []id.Node) {
	time.Sleep(30 * time.Second)
	var coordinators []id.Node
	for key := range uint64(1000) {
		coordinators = append(coordinators, agent.GetSnapshot().SelectCoordinator(key))
	}
	slices.Sort(coordinators)
	require.Equal(t, expected, slices.Compact(coordinators))
	require.False(t, slices.ContainsFunc(agent.GetSnapshot().ListNodes(), func(node membership.Node) bool { return !node.Up }))
}

func TestNodeOwnsNothingWhileItsClockIsUnsynchronized(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The bubble must outlive the timers of the connections.
		store, network := startMonitoredStore(t), transporttest.NewNetwork(t)
		var isSynchronized atomic.Bool
		var agent *membership.Agent
		for _, node := range []id.Node{"n0", "n1"} {
			started, err := membership.NewAgent(membership.AgentConfig{
				Self:    membership.Node{Name: node, Address: string(node), Boot: id.NewRandom[id.Boot](), Directory: id.NewRandom[id.Directory]()},
				Catalog: catalog.New(store.NewClient()), Directory: t.TempDir(), Endpoint: network.AddEndpoint(node), Logger: slog.New(slog.DiscardHandler),
				IsClockSynchronized: func() bool { return node == "n1" || isSynchronized.Load() },
			})
			require.NoError(t, err)
			result := make(chan error, 1)
			go func() { result <- started.Run(t.Context()) }()
			t.Cleanup(func() { require.NoError(t, <-result) })
			agent = started
		}
		requireCoordinators(t, agent, []id.Node{"n1"})
		isSynchronized.Store(true)
		requireCoordinators(t, agent, []id.Node{"n0", "n1"})
	})
}
