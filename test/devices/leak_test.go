package devices

import (
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// resourceUsage is the total of several node processes.
type resourceUsage struct {
	descriptorCount, goroutineCount, childCount, mountCount int
	// fuseConnectionCount includes the holders.
	fuseConnectionCount int
}

// measureUsage counts the server side of catalog watches on all voters, because a failover of any node moves it between them.
func measureUsage(t *testing.T, nodes, voters []harness.Node) (usage resourceUsage) {
	for _, voter := range voters {
		watchCount, _ := countGoroutines(t, voter)
		usage.goroutineCount += watchCount
	}
	for _, node := range nodes {
		process, err := procfs.NewProc(node.PID)
		require.NoError(t, err)
		children := listChildProcesses(t, node.PID)
		usage.childCount += len(children)
		for _, member := range append(children, process) {
			targets, err := member.FileDescriptorTargets()
			require.NoError(t, err)
			usage.descriptorCount += len(targets)
			for _, target := range targets {
				if target == "/dev/fuse" {
					usage.fuseConnectionCount++
				}
			}
		}
		mounts, err := process.MountInfo()
		require.NoError(t, err)
		usage.mountCount += len(mounts)
		_, otherCount := countGoroutines(t, node)
		usage.goroutineCount += otherCount
	}
	return usage
}

func countGoroutines(t *testing.T, node harness.Node) (watchCount, otherCount int) {
	response, err := http.Get(strings.TrimSuffix(node.MetricsURL, "/metrics") + "/debug/pprof/goroutine?debug=2")
	require.NoError(t, err)
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	for stack := range strings.SplitSeq(string(text), "\n\n") {
		if strings.Contains(stack, "v3rpc.(*watchServer).Watch") {
			watchCount++
		} else {
			otherCount++
		}
	}
	return watchCount, otherCount
}

// The test is not parallel, because it counts the mounts of the namespace.
func TestAttachCyclesLeakNothing(t *testing.T) {
	// tolerance covers connections between nodes, which open on demand. It is less than one per cycle.
	const warmUpCount, tolerance = 6, 20
	cycleCount := 30
	if *isFullSize {
		cycleCount = 500
	}
	testenv.RequireBlockDevices(t)
	cluster := harness.StartCluster(t)
	voters := cluster.ListNodes(t)
	nodes := voters[:2]
	createExt4(t, cluster, "data", nodes[0].Name).unmount(t)
	usedDevices := map[string]bool{}
	runCycles := func(count int) {
		for range count {
			cycle := len(usedDevices)
			f := mountDevice(t, attachDevice(t, cluster, "data", nodes[cycle%len(nodes)].Name), "rw")
			require.NotContains(t, usedDevices, f.device)
			usedDevices[f.device] = true
			path := filepath.Join(f.directory, "cycle")
			if cycle > 0 {
				requireFileContent(t, path, []byte(strconv.Itoa(cycle-1)))
			}
			writeSyncedFile(t, path, []byte(strconv.Itoa(cycle)))
			f.unmount(t)
			cluster.Run(t, "volume", "detach", "data")
			waitUntilRemoved(t, f.device)
		}
	}
	runCycles(warmUpCount)
	before, startTime := measureUsage(t, nodes, voters), time.Now()
	runCycles(cycleCount)
	t.Logf("result: %s per cycle", time.Since(startTime)/time.Duration(cycleCount))
	var after resourceUsage
	defer func() { t.Logf("result: before %+v, after %d cycles %+v", before, cycleCount, after) }()
	harness.WaitUntil(t, "the nodes have released their resources", func() bool {
		after = measureUsage(t, nodes, voters)
		return after.fuseConnectionCount == 0 && after.childCount == before.childCount && after.mountCount <= before.mountCount &&
			after.descriptorCount <= before.descriptorCount+tolerance && after.goroutineCount <= before.goroutineCount+tolerance
	})
}
