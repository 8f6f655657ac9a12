package voter

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// delaySyncs adds delay to every sync of the running processes of some nodes.
func (c *testCluster) delaySyncs(delay time.Duration, indexes ...int) {
	for _, index := range indexes {
		c.attachTracer(index, "--trace", "fsync,fdatasync", "--inject", fmt.Sprintf("fsync,fdatasync:delay_exit=%dms", delay.Milliseconds()))
	}
}

// attachTracer runs strace with arguments on the process of the node at index.
func (c *testCluster) attachTracer(index int, arguments ...string) {
	testenv.RequireRoot(c.t)
	pid := c.processes[index].Process.Pid
	tracer := exec.CommandContext(c.ctx, testenv.RequireProgram(c.t, "strace"), append(arguments, "--follow-forks", "--attach", fmt.Sprint(pid))...)
	require.NoError(c.t, tracer.Start())
	c.t.Cleanup(func() { _ = tracer.Wait() }) // The end of the test kills the tracer.
	c.waitUntil("the tracer is attached", func() bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		return err == nil && !strings.Contains(string(status), "TracerPid:\t0\n")
	})
}

func TestLeaderIsReplacedAndRejoinsWhenSyncsExceedTheElectionTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 10*testTimeout)
	t.Cleanup(cancel)
	c.ctx = ctx
	leader := c.findLeader()
	c.delaySyncs(2*electionTimeout+heartbeatInterval, c.listIndexes(leader)...)
	c.killNodes(leader)
	c.createVolume("committed")
	c.startNodes(leader)
	for node := c.getNode(leader); !node.Up || node.Boot == c.staleBoots[leader]; node = c.getNode(leader) {
		require.NoError(t, c.ctx.Err())
		time.Sleep(heartbeatInterval)
	}
}

func TestLeaderWithHangingDiskMarksNoNodeDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, 0)
	leader := c.findLeader()
	c.delaySyncs(time.Hour, leader)
	c.createVolume("committed")
	c.waitUntil("another voter leads", func() bool { return c.findLeader() != leader })
	records := catalog.NewCollection[any](c.catalog, catalog.LivenessKeyPrefix)
	c.waitUntil("the liveness records are stable", func() bool {
		before, beforeErr := records.List(c.ctx, "")
		time.Sleep(10 * time.Second)
		after, afterErr := records.List(c.ctx, "")
		return beforeErr == nil && afterErr == nil && len(after) == len(c.settings) && reflect.DeepEqual(before, after)
	})
}

func TestVoterWithHangingDiskDoesNotCountAsRunning(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, 0)
	c.waitUntilRedundant()
	follower := c.listIndexes(c.findLeader())[0]
	c.delaySyncs(time.Hour, follower)
	c.createVolume("blocks-the-log")
	c.createVolume("is-never-applied")
	c.waitUntil("the status names the voter", func() bool {
		return strings.Contains(strings.Join(c.service.GetStatus(c.ctx).Problems, ""), "waits for "+string(c.settings[follower].Name))
	})
}

func TestColdStartCompletesWhenSyncsExceedTheElectionTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), 10*testTimeout)
	t.Cleanup(cancel)
	c.ctx = ctx
	c.createVolume("before")
	c.killNodes(0, 1, 2)
	for index := range 3 { // No member starts before the last node has answered.
		c.startNodes(index)
		c.delaySyncs(2*electionTimeout+heartbeatInterval, index)
	}
	c.createVolume("after")
	c.requireVolumes("before", "after")
}
