package faults

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

const (
	largeVolumeSize = 2 << 40
	extentSize      = 4 * block.Size
)

// visitGeneratedData calls visit concurrently with every stride-th index from 1 to count, and with unique data that depends only on it.
func visitGeneratedData(t *testing.T, count, stride, length, concurrency int, visit func(index int, content []byte) error) {
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(concurrency)
	for index := 1; index <= count && ctx.Err() == nil; index += stride {
		group.Go(func() error {
			var seed [32]byte
			binary.LittleEndian.PutUint64(seed[:], uint64(index))
			content := make([]byte, length)
			_, _ = rand.NewChaCha8(seed).Read(content) // It never fails.
			return visit(index, content)
		})
	}
	require.NoError(t, group.Wait())
}

// visitExtents calls visit with every stride-th of the extents of unique data that are spread over a large volume.
func visitExtents(t *testing.T, stride int, visit func(offset block.Offset, content []byte) error) {
	extentCount := selectSize(1<<10, 1<<17)
	visitGeneratedData(t, extentCount, stride, extentSize, 32, func(index int, content []byte) error {
		return visit(block.Offset(index*(largeVolumeSize/extentCount)-extentSize), content)
	})
}

func requireExtents(t *testing.T, attachment harness.Attachment, stride int) {
	visitExtents(t, stride, newContentCheck(t, attachment))
}

func newContentCheck(t *testing.T, attachment harness.Attachment) func(offset block.Offset, expected []byte) error {
	connection := attachment.Dial(t)
	return func(offset block.Offset, expected []byte) error {
		actual := make([]byte, len(expected))
		if err := connection.Read(harness.NewContext(t), offset, actual); err != nil || bytes.Equal(actual, expected) {
			return err
		}
		return fmt.Errorf("the extent at offset %d of %s has wrong bytes", offset, attachment.URI)
	}
}

// TestLargeVolumeMovesWhileNodesAreDown has a link that needs almost three minutes for the data of -full-size.
func TestLargeVolumeMovesWhileNodesAreDown(t *testing.T) {
	t.Parallel()
	source, destination := testbed.StartCluster(t, testbed.Options{Name: "a"}), testbed.StartCluster(t, testbed.Options{Name: "b"})
	source.CLI.Run(t, "cluster", "pair", "--peer-config", destination.CLI.ConfigPath, "--wan-rate", "100Mbit")
	attachment := source.CLI.CreateAndAttachVolume(t, "large", largeVolumeSize, "--node", "a-4")
	connection := attachment.Dial(t)
	visitExtents(t, 1, func(offset block.Offset, content []byte) error {
		return connection.Write(harness.NewContext(t), offset, content)
	})
	workload := harness.StartWorkload(t, attachment, *firstSeed)
	workload.WaitForWrites(t, 100)
	source.KillNodes(source.Nodes[:2]...)
	destination.KillNodes(destination.Nodes[:2]...)

	commandTime := time.Now()
	source.CLI.Run(t, "volume", "move", "large", "--to", "b")
	attachment = destination.CLI.AttachVolume(t, "large", "--node", "b-4")
	added := harness.GenerateBytes(block.Size)
	attachment.WriteBytes(t, harness.WorkloadSize, added)
	requireExtents(t, attachment, 127)
	elapsed := time.Since(commandTime)
	t.Logf("result: the destination had served a write and reads of the whole range %s after the command", elapsed)
	if *isFullSize {
		require.Less(t, elapsed, time.Minute)
		require.False(t, destination.CLI.ShowVolume(t, "large").Hydrated)
	}
	require.Error(t, workload.Stop(t), "the source's writer was not fenced")
	workload.RequirePrefix(t, attachment, time.Now())

	source.StartNodes(source.Nodes[:2]...)
	destination.StartNodes(destination.Nodes[:2]...)
	waitUntilHydrated(t, destination)
	t.Logf("result: hydrated %s after the command", time.Since(commandTime))
	source.KillNodes(source.Nodes...)
	destination.KillNodes(destination.Nodes[3:]...)
	attachment = destination.CLI.AttachVolume(t, "large", "--node", "b-0", "--force")
	requireExtents(t, attachment, 1)
	attachment.RequireContent(t, harness.WorkloadSize, added)
	workload.RequirePrefix(t, destination.CLI.AttachVolume(t, "large", "--node", "b-1", "--at", harness.FormatTime(commandTime)), commandTime)
}

// waitUntilHydrated limits the time without progress of the only move, and not its total time.
func waitUntilHydrated(t *testing.T, destination *testbed.Cluster) {
	for move := new(varvev1.Move); !client.IsHydrated(move); {
		previousFraction := move.CompletedFraction
		harness.WaitUntil(t, "hydration progresses", func() bool {
			moves, err := destination.Client.ListAllMoves(harness.NewContext(t), &varvev1.ListMovesRequest{IncludeClosed: true})
			require.NoError(t, err)
			move = moves[0]
			return client.IsHydrated(move) || move.CompletedFraction > previousFraction
		})
	}
}
