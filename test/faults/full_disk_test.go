package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

const smallDiskBytes = 300 << 20

// volumeGroup is a set of volumes, spread over all nodes, whose first blocks the test knows.
type volumeGroup struct {
	t           *testing.T
	cluster     *testbed.Cluster
	names, uris []string
	connections []*nbd.Client
}

func createVolumeGroup(t *testing.T, diskBytes, volumeCount int) *volumeGroup {
	return createVolumeGroupWithOptions(t, testbed.Options{DiskBytes: diskBytes}, volumeCount)
}

func createVolumeGroupWithOptions(t *testing.T, options testbed.Options, volumeCount int) *volumeGroup {
	options.DiskType = cmp.Or(*diskType, options.DiskType)
	g := &volumeGroup{t: t, cluster: testbed.StartCluster(t, options)}
	for index := range volumeCount {
		g.names = append(g.names, fmt.Sprintf("volume-%d", index))
		_, err := g.cluster.Client.CreateVolume(harness.NewContext(t),
			&varvev1.CreateVolumeRequest{Name: g.names[index], SizeBytes: 256 << 20, Labels: map[string]string{"group": "all"}})
		require.NoError(t, err)
	}
	g.attachVolumes()
	return g
}

func (g *volumeGroup) attachVolumes() {
	g.connections, g.uris = nil, nil
	for index, name := range g.names {
		node := g.cluster.Nodes[index%len(g.cluster.Nodes)]
		attachment, err := g.cluster.Client.AttachVolume(harness.NewContext(g.t), &varvev1.AttachVolumeRequest{Name: name, Node: node.Name})
		require.NoError(g.t, err)
		g.uris = append(g.uris, attachment.NbdUri)
		g.connections = append(g.connections, harness.Attachment{URI: attachment.NbdUri}.Dial(g.t))
	}
}

// writeContents returns what it wrote at offset 0 of each volume, and an instant after that.
func (g *volumeGroup) writeContents(length int) (contents [][]byte, instant string) {
	for index, connection := range g.connections {
		contents = append(contents, harness.GenerateBytes(length))
		require.NoError(g.t, connection.Write(harness.NewContext(g.t), 0, contents[index]))
	}
	return contents, harness.FormatTime(time.Now())
}

func (g *volumeGroup) readContents(length int) (contents [][]byte) {
	for index, connection := range g.connections {
		contents = append(contents, make([]byte, length))
		require.NoError(g.t, connection.Read(harness.NewContext(g.t), 0, contents[index]))
	}
	return contents
}

func (g *volumeGroup) requireRestore(instant string, expected [][]byte) {
	start := time.Now()
	g.cluster.CLI.Run(g.t, "volume", "restore", "--selector", "group=all", "--force", "--to", instant)
	g.t.Logf("result: restored %d volumes in %s", len(g.names), time.Since(start))
	g.attachVolumes()
	for index, actual := range g.readContents(len(expected[0])) {
		require.Equal(g.t, block.New(expected[index]).Hash, block.New(actual).Hash, "volume %s at %s", g.names[index], instant)
	}
}

// requireRecovery runs the commands that must work on full disks.
func (g *volumeGroup) requireRecovery(instant string, expected [][]byte) {
	t, cli := g.t, g.cluster.CLI
	latest, beforeRestore := g.readContents(len(expected[0])), harness.FormatTime(time.Now())
	g.requireRestore(instant, expected)
	g.requireRestore(beforeRestore, latest)
	cli.Run(t, "snapshot", "create", g.names[0], "evidence")
	cli.Run(t, "volume", "clone", g.names[0], "copy", "--at", instant)
	cli.AttachVolume(t, "copy").RequireContent(t, 0, expected[0])
	cli.Run(t, "snapshot", "delete", g.names[0], "evidence")
	g.purgeVolumes("copy")
}

func (g *volumeGroup) purgeVolumes(names ...string) {
	start := time.Now()
	var purges errgroup.Group
	purges.SetLimit(32)
	for _, name := range names {
		purges.Go(func() error {
			_, err := g.cluster.Client.DeleteVolume(harness.NewContext(g.t), &varvev1.DeleteVolumeRequest{Name: name, Force: true})
			if err == nil {
				_, err = g.cluster.Client.PurgeVolume(harness.NewContext(g.t), &varvev1.PurgeVolumeRequest{Name: name})
			}
			return err
		})
	}
	require.NoError(g.t, purges.Wait())
	g.t.Logf("result: purged %d volumes in %s", len(names), time.Since(start))
	g.cluster.CLI.Run(g.t, "cluster", "gc")
}

func (g *volumeGroup) waitUntilWritable(index int) {
	start := time.Now()
	harness.WaitUntil(g.t, "writes are accepted again", func() bool {
		return g.connections[index].Write(harness.NewContext(g.t), 0, harness.GenerateBytes(block.Size)) == nil
	})
	g.t.Logf("result: writes resumed after %s", time.Since(start))
}

func (g *volumeGroup) waitForRefusalStatus() *varvev1.ClusterStatus {
	return g.cluster.WaitForStatus("writes are refused", func(status *varvev1.ClusterStatus) bool { return status.WritesRefused })
}

// overwriteUntilRefused keeps depth writes of length in flight on each connection, until each has got ENOSPC.
func overwriteUntilRefused(t *testing.T, connections []*nbd.Client, length, depth int) {
	ctx, cancel := context.WithCancelCause(harness.NewContext(t))
	defer cancel(nil)
	var writers sync.WaitGroup
	for _, connection := range connections {
		for slot := range depth {
			writers.Go(func() {
				var err error
				for err == nil {
					err = connection.Write(ctx, block.Offset(slot*length), harness.GenerateBytes(length))
				}
				if !errors.Is(err, nbd.ErrNoSpace) {
					cancel(err)
				}
			})
		}
	}
	writers.Wait()
	require.NoError(t, context.Cause(ctx))
}

func TestRestoreWorksAfterOverwritesFillTheDisks(t *testing.T) {
	t.Parallel()
	for _, volumeCount := range selectSize([]int{50}, []int{50, 1000}) {
		t.Run(fmt.Sprintf("%d volumes", volumeCount), func(t *testing.T) {
			t.Parallel()
			group := createVolumeGroup(t, selectSize(smallDiskBytes, 1000<<20), volumeCount)
			original, beforeAttack := group.writeContents(block.Size)
			overwriteUntilRefused(t, group.connections, 1<<20, max(1, 200/volumeCount))
			status := group.cluster.WaitUntilHealthy()
			t.Logf("result: %d MiB of pool files, %d MiB of log files", status.PhysicalBytes>>20, status.LogBytes>>20)
			group.requireRecovery(beforeAttack, original)
			group.purgeVolumes(group.names[1:]...)
			group.waitUntilWritable(0)
		})
	}
}

func TestRestoreWorksAfterAnotherProgramFillsTheDisks(t *testing.T) {
	t.Parallel()
	group := createVolumeGroupWithOptions(t, testbed.Options{DiskBytes: smallDiskBytes, DiskType: "xfs"}, 20)
	nodes := group.cluster.Nodes
	group.cluster.FillDisks(nodes[:2]...)
	group.writeContents(256 << 10) // Three nodes have space.
	inTail, instant := group.writeContents(block.Size)
	group.writeContents(256 << 10)
	group.cluster.FillDisks(nodes...)
	group.waitForRefusalStatus()
	overwriteUntilRefused(t, group.connections, block.Size, 1)
	group.cluster.CLI.Run(t, "cluster", "gc") // Later puts have a new generation, which each disk label must record.
	group.cluster.FillDisks(nodes...)
	group.requireRecovery(instant, inTail)
	group.cluster.FreeDisks(nodes...)
	group.waitUntilWritable(0)
	group.cluster.RequireCleanScrub()
}

func TestLargeWritesDoNotFillTheDisksWithLogs(t *testing.T) {
	t.Parallel()
	group := createVolumeGroup(t, smallDiskBytes, 16)
	fillPool := func() {
		overwriteUntilRefused(t, group.connections[1:], 32<<20, 1)
		require.NoError(t, group.connections[0].Write(harness.NewContext(t), 0, harness.GenerateBytes(block.Size)))
	}
	fillPool()
	group.cluster.WaitForStatus("the pool has one write", func(status *varvev1.ClusterStatus) bool { return status.PhysicalBytes > 3*32<<20 })
	retryCount := 0
	// A refusal ends if the space that logs and garbage return afterwards makes the write fit.
	status := group.cluster.WaitForStatus("writes are refused", func(status *varvev1.ClusterStatus) bool {
		if !status.WritesRefused {
			retryCount++
			require.LessOrEqual(t, retryCount, 3, "the status does not report the refusal")
			fillPool()
		}
		return status.WritesRefused
	})
	require.Positive(t, status.LogBytes)
	require.Greater(t, status.PhysicalBytes, uint64(3*32<<20), "the pool has room for one write")
	group.purgeVolumes(group.names[1:]...)
	harness.WaitUntil(t, "a large write is accepted again", func() bool {
		return group.connections[0].Write(harness.NewContext(t), 0, harness.GenerateBytes(32<<20)) == nil
	})
}

func TestRewritingVolumeIsRefusedBeforeOthers(t *testing.T) {
	t.Parallel()
	group := createVolumeGroup(t, smallDiskBytes, 6)
	for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(50 * time.Millisecond) {
		overwriteUntilRefused(t, group.connections[:1], 256<<10, 4)
		for _, connection := range group.connections[1:] {
			require.NoError(t, connection.Write(harness.NewContext(t), 0, harness.GenerateBytes(block.Size)))
		}
	}
	require.Contains(t, strings.Join(group.waitForRefusalStatus().Warnings, "\n"), "("+group.names[0]+")")

	group.cluster.CLI.Run(t, "volume", "detach", group.names[0])
	moved := group.cluster.CLI.AttachVolume(t, group.names[0], "--node", group.cluster.Nodes[1].Name).Dial(t)
	require.ErrorIs(t, moved.Write(harness.NewContext(t), 0, harness.GenerateBytes(block.Size)), nbd.ErrNoSpace)
}

func TestRefusalLeavesNoGapAndEndsOnTheSameConnection(t *testing.T) {
	t.Parallel()
	group := createVolumeGroup(t, 140<<20, 1) // The log has no room for 32 MiB.
	large, small, results := harness.GenerateBytes(32<<20), harness.GenerateBytes(block.Size), make(chan error, 2)
	for _, data := range [][]byte{large, small} {
		group.connections[0].StartWrite(0, data, func(err error) { results <- err })
	}
	require.ErrorIs(t, <-results, nbd.ErrNoSpace)
	require.ErrorIs(t, <-results, nbd.ErrNoSpace)
	require.Equal(t, make([]byte, block.Size), group.readContents(block.Size)[0])
	group.waitUntilWritable(0)

	group.cluster.FillDisks(group.cluster.Nodes...)
	overwriteUntilRefused(t, group.connections, block.Size, 1)
	group.cluster.FreeDisks(group.cluster.Nodes...)
	group.waitUntilWritable(0)
}

func TestSteadyVolumeKeepsWritingWhileAnotherNodeRefusesRewrites(t *testing.T) {
	t.Parallel()
	const writeLength = 16 << 10
	group := createVolumeGroup(t, selectSize(smallDiskBytes, 1000<<20), 2)
	ticker := time.NewTicker(selectSize(64*time.Millisecond, 16*time.Millisecond))
	var acknowledged []byte
	var isStopped atomic.Bool
	var database errgroup.Group
	database.Go(func() (err error) {
		for ; err == nil && !isStopped.Load(); <-ticker.C {
			data := harness.GenerateBytes(writeLength)
			err = group.connections[0].Write(t.Context(), block.Offset(len(acknowledged)), data)
			acknowledged = append(acknowledged, data...)
		}
		return err
	})
	time.Sleep(selectSize(0, 30*time.Second)) // The higher rate is an excess until it has become the usual one.
	overwriteUntilRefused(t, group.connections[1:], 1<<20, 4)
	for range selectSize(20, 50) {
		time.Sleep(100 * time.Millisecond)
		overwriteUntilRefused(t, group.connections[1:], 1<<20, 4)
	}
	isStopped.Store(true)
	require.NoError(t, database.Wait())
	harness.Attachment{URI: group.uris[0]}.RequireContent(t, 0, acknowledged)
}

func TestNoWriteWaitsForAmpleSpaceWithoutTheLedger(t *testing.T) {
	t.Parallel()
	const waitMetric = `varve_volume_admission_wait_seconds_total{reason="pool_space"}`
	group := createVolumeGroup(t, 8<<30, 1)
	cluster, writerNode := group.cluster, group.cluster.Nodes[0]
	group.writeContents(block.Size)
	expectedWaitSeconds := cluster.ReadMetric(writerNode, waitMetric)
	writeFor := func(duration time.Duration) {
		for start := time.Now(); time.Since(start) < duration; time.Sleep(50 * time.Millisecond) {
			group.writeContents(256 << 10)
		}
	}
	cluster.SignalNodes(syscall.SIGSTOP, cluster.Nodes[4]) // The last voter that is up keeps the ledger.
	writeFor(3 * time.Second)
	cluster.KillNodes(cluster.Nodes[3])
	writeFor(3 * time.Second)
	require.Zero(t, cluster.ReadMetric(writerNode, waitMetric)-expectedWaitSeconds)
}
