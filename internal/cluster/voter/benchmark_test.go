package voter

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// BenchmarkRecovery measures the time from a fault to the next commit.
func BenchmarkRecovery(b *testing.B) {
	for name, sent := range map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP} {
		b.Run(name+"-leader-and-follower", func(b *testing.B) {
			measureRecovery(b, func(c *testCluster) []int {
				leader := c.findLeader()
				targets := []int{leader, (leader + 1 + rand.N(4)) % 5}
				c.signalNodes(sent, targets...)
				return targets
			})
		})
		b.Run(name+"-two-followers", func(b *testing.B) {
			measureRecovery(b, func(c *testCluster) []int {
				targets := c.listIndexes(c.findLeader())[rand.N(3):][:2]
				c.signalNodes(sent, targets...)
				return targets
			})
		})
	}
	b.Run("restart-all", func(b *testing.B) {
		measureRecovery(b, func(c *testCluster) []int {
			c.killNodes(c.listIndexes()...)
			c.startNodes(c.listIndexes()...)
			return nil
		})
	})
}

func measureRecovery(b *testing.B, injectFault func(*testCluster) (targets []int)) {
	c := startCluster(b, 5, 5, 0)
	volume := c.createVolume("volume")
	var longest time.Duration
	for b.Loop() {
		start := time.Now()
		targets := injectFault(c)
		var err error
		volume, err = c.catalog.UpdateVolume(c.ctx, volume, incrementEpoch)
		require.NoError(b, err)
		longest = max(longest, time.Since(start))
		b.StopTimer()
		c.killNodes(targets...)
		c.startNodes(targets...)
		c.waitUntilUp(c.listIndexes()...)
		b.StartTimer()
	}
	b.ReportMetric(float64(longest.Milliseconds()), "max-ms")
}

// BenchmarkPublish measures concurrent updates of volume records with one open segment,
// and then the restart of a follower with the resulting database.
func BenchmarkPublish(b *testing.B) {
	c := startCluster(b, 5, 5, 0)
	var remaining atomic.Int64
	remaining.Store(int64(b.N))
	var group errgroup.Group
	b.ResetTimer()
	for worker := range 128 {
		group.Go(func() error {
			segment := catalog.Segment{Members: slices.Repeat([]catalog.Member{c.service.getProcess()}, 5)}
			volume, err := c.catalog.CreateVolume(b.Context(), catalog.Volume{Name: fmt.Sprint(worker), Segments: []catalog.Segment{segment}})
			for err == nil && remaining.Add(-1) >= 0 {
				volume, err = c.catalog.UpdateVolume(b.Context(), volume, incrementEpoch, catalog.RequireFloorAtMost(0))
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	b.StopTimer()
	database, err := os.Stat(datadir.ToBackendFileName(filepath.Join(c.settings[0].Directory, replicaDirectoryName)))
	require.NoError(b, err)
	b.ReportMetric(float64(database.Size())/(1<<20), "database-MiB")
	follower := c.listIndexes(c.findLeader())[0]
	c.killNodes(follower)
	start := time.Now()
	c.startNodes(follower)
	c.waitUntilUp(follower)
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "rejoin-ms")
}

// BenchmarkThousandHeartbeats sends heartbeats over 1,000 clients. One operation is one heartbeat interval.
func BenchmarkThousandHeartbeats(b *testing.B) {
	const interval = 750 * time.Millisecond
	c := startCluster(b, 5, 5, 0)
	var group errgroup.Group
	for range 1000 {
		client, err := connectClient(c.settings[0].Credential, catalog.ClientConfig{ListVoters: c.service.ListAddresses})
		require.NoError(b, err)
		group.Go(func() error {
			defer client.Close()
			metadata := catalog.New(client)
			time.Sleep(rand.N(interval))
			boot := id.NewRandom[id.Boot]()
			for count := 0; err == nil && count < b.N; count++ {
				time.Sleep(interval)
				err = metadata.SendHeartbeat(b.Context(), boot)
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	leader := c.findLeader()
	process := c.processes[leader]
	c.killNodes(leader)
	b.ReportMetric((process.ProcessState.UserTime()+process.ProcessState.SystemTime()).Seconds()/b.Elapsed().Seconds(), "leader-cores")
}
