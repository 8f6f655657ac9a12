package faults

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

func TestManyRestoresWorkOnAFullPool(t *testing.T) {
	t.Parallel()
	const blockCount, instantCount, writesPerInstant = 40 << 10, 100, 500
	cluster := testbed.StartCluster(t, testbed.Options{NodeArguments: []string{"--capacity", "96MiB"}})
	cli, random := cluster.CLI, rand.New(rand.NewPCG(1, 2))
	orders := cli.CreateAndAttachVolume(t, "orders", blockCount*block.Size)
	connection := orders.Dial(t)
	var instants []time.Time
	var written [instantCount][]block.Offset
	for round := range instantCount {
		content := bytes.Repeat([]byte{byte(round + 1)}, block.Size)
		var writes errgroup.Group
		for range writesPerInstant {
			offset := block.Index(random.IntN(blockCount)).Offset()
			written[round] = append(written[round], offset)
			writes.Go(func() error { return connection.Write(harness.NewContext(t), offset, content) })
		}
		require.NoError(t, writes.Wait())
		instants = append(instants, time.Now())
	}
	cli.Run(t, "volume", "detach", "orders")
	for index := range 5 {
		filler := cli.CreateAndAttachVolume(t, fmt.Sprint("filler-", index), 1<<30).Dial(t)
		var err error
		for offset := block.Offset(0); err == nil; offset += 1 << 20 {
			err = filler.Write(harness.NewContext(t), offset, harness.GenerateBytes(1<<20))
		}
		require.ErrorIs(t, err, nbd.ErrNoSpace)
	}

	for _, instant := range slices.Backward(instants) {
		cli.Run(t, "volume", "restore", "orders", "--to", harness.FormatTime(instant))
	}

	const lastRound = instantCount * 3 / 4
	cli.Run(t, "volume", "restore", "orders", "--to", harness.FormatTime(instants[lastRound]))
	cli.Run(t, "cluster", "gc")
	expected := make([]byte, blockCount*block.Size)
	for round, offsets := range written[:lastRound+1] {
		for _, offset := range offsets {
			copy(expected[offset:], bytes.Repeat([]byte{byte(round + 1)}, block.Size))
		}
	}
	cli.AttachVolume(t, "orders").RequireContent(t, 0, expected)
}
