package voter

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const originalBoot, cloneBoot id.Boot = 2, 1

func startPartitionableCluster(t *testing.T) *testCluster {
	path := filepath.Join(t.TempDir(), "partition")
	c := newCluster(t, 5, 5, time.Hour)
	c.stopObserver()
	for index := range c.settings {
		c.settings[index].PartitionPath = path
	}
	c.startObserver()
	c.formCatalog()
	c.waitUntilRedundant()
	return c
}

// startCloneAtSameAddress returns once a clone of node 0 runs its member. No poll reaches the clone, and it never claims the name.
func (c *testCluster) startCloneAtSameAddress() (index int) {
	index = c.addClone(0, false)
	c.settings[index].Boot, c.settings[index].SkipsAgent = cloneBoot, true
	c.startNodes(index)
	c.waitUntilMemberRuns(c.settings[index].ListenAddress)
	return index
}

func (c *testCluster) waitUntilMemberRuns(address string) {
	c.t.Helper()
	c.waitUntil("a member runs at "+address, func() bool {
		reply := c.service.fetchReport(c.ctx, address)
		return reply != nil && reply.isRunning()
	})
}

func (c *testCluster) createVolumeThrough(index int, name string, timeout time.Duration) error {
	address := c.settings[index].Address
	client, err := connectClient(c.settings[index].Credential, catalog.ClientConfig{
		ListVoters: func() []string { return []string{address} }, GetCatalogID: c.service.GetCatalogID,
	})
	require.NoError(c.t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	_, err = catalog.New(client).CreateVolume(ctx, catalog.Volume{Name: name})
	return err
}

// requireOriginalRejoins ends the partition. Node 0 has the name, so it takes its member back.
func (c *testCluster) requireOriginalRejoins(clone int, expectedVolumes ...string) {
	c.setPartition(partition{})
	require.Equal(c.t, 1, c.waitForExit(clone))
	c.waitUntilRedundant()
	c.killNodes(3, 4)
	c.requireVolumes(expectedVolumes...)
}

// One follower has only the barrier of the clone's copy when it joins the original and node 1, which know of no clone.
func TestCloneAndPartitionedOriginalFormNoDisjointQuorums(t *testing.T) {
	t.Parallel()
	c := startPartitionableCluster(t)
	boots := []id.Boot{c.getNode(0).Boot, c.getNode(1).Boot}
	c.setPartition(partition{Isolated: boots, WithoutRaft: []id.Boot{cloneBoot}})
	clone := c.startCloneAtSameAddress()
	leader := c.findLeader()
	follower := c.listIndexes(0, 1, leader)[0]
	c.setPartition(partition{Isolated: append(boots, c.getNode(follower).Boot)})

	require.NoError(t, c.createVolumeThrough(leader, "with-clone", testTimeout))
	require.Error(t, c.createVolumeThrough(follower, "with-original", 8*electionTimeout), "both sides of the partition have committed")
	c.requireOriginalRejoins(clone, "with-clone")
}

// The original starts in a cold start, and exchanges its first Raft message after the clone has acknowledged further entries.
func TestCloneAndOriginalStartInOneColdStart(t *testing.T) {
	t.Parallel()
	c := startPartitionableCluster(t)
	c.killNodes(3, 4)
	c.createVolume("before")
	c.killNodes(0, 1, 2)
	c.settings[0].Boot = originalBoot
	c.setPartition(partition{WithoutRaft: []id.Boot{originalBoot}})
	c.startNodes(c.listIndexes()...)
	for index := range 3 {
		c.waitUntilMemberRuns(c.settings[index].Address)
	}

	c.setPartition(partition{Isolated: []id.Boot{originalBoot}})
	clone := c.startCloneAtSameAddress()
	require.NoError(t, c.createVolumeThrough(1, "with-clone", testTimeout))
	c.requireOriginalRejoins(clone, "before", "with-clone")
}
