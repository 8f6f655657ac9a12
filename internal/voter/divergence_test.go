package voter

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/testenv"
)

// startFormerVoters replaces voter 2, and voters 3 and 4 while they are down, and creates a volume. After a stop
// of all nodes, it starts voters 0 and 1 on earlier disks, 2 on an empty one, and 3 and 4 on their own.
func startFormerVoters(t *testing.T) *testCluster {
	c := startCluster(t, 5, 8, time.Hour)
	c.waitUntilRedundant()
	c.killNodes(0, 1)
	revertDisks := c.copyDisks(0, 1)
	c.startNodes(0, 1)
	c.waitUntilUp(0, 1)
	c.waitUntilRedundant()
	c.killNodes(3, 4)
	for _, index := range []int{2, 3, 4} {
		require.NoError(t, c.agent.SetState(c.ctx, c.settings[index].Name, membership.Draining))
	}
	c.waitForVoters(0, 1, 5, 6, 7)
	c.waitUntilRedundant()
	c.createVolume("later")
	c.killNodes(0, 1, 2, 5, 6, 7)
	c.stopObserver()
	c.eraseDisks(2, 8)
	revertDisks()
	c.startNodes(0, 1, 2, 3, 4)
	c.startObserver()
	return c
}

func TestKnownIssueFormerVotersAndOlderDisksStartAnOlderCatalog(t *testing.T) {
	t.Parallel()
	c := startFormerVoters(t)
	ctx, cancel := context.WithTimeout(c.ctx, testTimeout)
	defer cancel()
	var violation error
	if volumes, err := c.catalog.ListVolumes(ctx); err == nil && len(volumes) == 0 {
		violation = errors.New("the catalog answers without a committed volume")
	}
	testenv.ExpectFailure(t, violation)
}

func TestVoterKeepsAReplicaThatTheRunningCatalogLacks(t *testing.T) {
	t.Parallel()
	c := startFormerVoters(t)
	position := c.readLogPosition(5)
	c.commitCounters(int(position.Index)) // The configuration with the higher index counts as newer.
	c.startNodes(5)
	c.waitUntil("the voter reports the older catalog", func() bool { return strings.Contains(c.fetchNodeReport(5).StartFailure, "older disks") })
	c.waitUntil("the status names the voter", func() bool {
		return strings.Contains(strings.Join(c.service.GetStatus(c.ctx).Problems, ""), "lacks commits that node n-5 has")
	})
	c.killNodes(5)
	require.Equal(t, position, c.readLogPosition(5))
}
