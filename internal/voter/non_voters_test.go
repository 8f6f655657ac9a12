package voter

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/testenv"
)

// waitUntilViewsAreSaved returns once the cached views of the nodes at indexes have all nodes as up.
func (c *testCluster) waitUntilViewsAreSaved(indexes ...int) {
	for _, index := range indexes {
		c.waitUntil(fmt.Sprintf("node %d has saved its view", index), func() bool {
			agent, err := membership.NewAgent(membership.AgentConfig{Catalog: c.catalog, Directory: c.settings[index].Directory})
			return err == nil && len(slices.DeleteFunc(agent.GetSnapshot().ListNodes(), func(node membership.Node) bool { return !node.WasUp })) == len(c.settings)
		})
	}
}

func TestColdStartWithALostReplicaWaitsForThreeSilentNonVoters(t *testing.T) {
	t.Parallel()
	for name, releaseStart := range map[string]func(*testCluster){
		"declaration": func(c *testCluster) {
			require.NoError(c.t, c.service.DeclareDestroyed(c.ctx, c.settings[5].Name, membership.NewSnapshot(nil)))
		},
		"start at another address": func(c *testCluster) {
			c.settings[5].Address = testenv.AllocateAddresses(c.t, 1)[0]
			c.startNodes(5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 5, 8, time.Hour)
			c.createVolume("before")
			c.waitUntilViewsAreSaved(1, 2, 3, 4)
			c.killNodes(c.listIndexes()...)
			c.eraseDisks(0)
			c.startNodes(0, 1, 2, 3, 4)
			c.waitUntilBlockedBy(5, 6, 7)
			releaseStart(c)
			c.requireVolumes("before")
		})
	}
}

func TestNonVotersAreAwaitedOnlyIfTheyCanHideAConfiguration(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ silentCount, downCount, intactCount, emptyCount, expectedCount int }{
		{silentCount: 2, downCount: 3},
		{silentCount: 3, expectedCount: 3},
		{silentCount: 3, intactCount: 3, emptyCount: 3, expectedCount: 3},
		{silentCount: 130, intactCount: 265},
	} {
		var nodes []membership.Node
		states := map[id.Node]storedState{}
		addNodes := func(count int, wasUp bool, state *storedState) {
			for range count {
				name := id.Node(fmt.Sprint(len(nodes)))
				if nodes = append(nodes, membership.Node{Name: name, WasUp: wasUp}); state != nil {
					states[name] = *state
				}
			}
		}
		addNodes(test.silentCount, true, nil)
		addNodes(test.downCount, false, nil)
		addNodes(test.intactCount, true, &storedState{Configuration: configuration{Members: []member{{}}}})
		addNodes(test.emptyCount, true, &storedState{})
		require.Len(t, new(survey).listAwaitedNonVoters(nodes, states), test.expectedCount, "%+v", test)
	}
}
