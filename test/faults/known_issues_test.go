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
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

func TestKnownIssueRestoresUseUpTheReserveOfAFullPool(t *testing.T) {
	t.Parallel()
	const blockCount, instantCount, writesPerInstant = 40 << 10, 100, 500
	cluster := testbed.StartCluster(t, testbed.Options{NodeArguments: []string{"--capacity", "96MiB"}})
	cli, random := cluster.CLI, rand.New(rand.NewPCG(1, 2))
	orders := cli.CreateAndAttachVolume(t, "orders", blockCount*block.Size)
	connection := orders.Dial(t)
	var instants []time.Time
	for round := range instantCount {
		content := bytes.Repeat([]byte{byte(round + 1)}, block.Size)
		var writes errgroup.Group
		for range writesPerInstant {
			offset := block.Index(random.IntN(blockCount)).Offset()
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

	var violation error
	for index, instant := range slices.Backward(instants) {
		if result := cli.Execute(t, "volume", "restore", "orders", "--to", harness.FormatTime(instant)); result.ExitStatus != 0 {
			require.Contains(t, result.Stderr, "including its reserve")
			violation = fmt.Errorf("restore %d on a full pool: %s", len(instants)-index, result.Stderr)
			break
		}
	}
	testenv.ExpectFailure(t, violation)
}
