package migration

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

func (c *testCluster) waitUntilLossesAreChecked(ctx context.Context) (err error) {
	for err == nil && c.hasUncheckedLosses.Load() {
		err = retry.Sleep(ctx, time.Second)
	}
	return err
}

func TestSourceIsKeptUntilTheDestinationHasCheckedItsLosses(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		b.hasUncheckedLosses.Store(true)
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		time.Sleep(time.Minute)
		moves, err := a.Registry.ListMoves(m.ctx, true)
		require.NoError(m.t, err)
		require.Equal(m.t, registry.Hydrating, moves[0].State)

		b.hasUncheckedLosses.Store(false)
		m.waitUntilSettled()
	})
}

func TestHydrationChecksItsOwnBlocksWhileThePoolWaitsForAnotherSource(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		b.hasUncheckedLosses.Store(true)
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		time.Sleep(time.Minute)
		lostHash := block.New(bytes.Repeat([]byte{1}, block.Size)).Hash
		for _, node := range b.nodes.ListNodes() {
			entry, getErr := node.Store.GetEntry(lostHash)
			_, dropErr := node.Store.DropIfStampAtMost([]blockstore.Entry{entry})
			require.NoError(m.t, errors.Join(getErr, dropErr, node.Store.EraseGarbage(m.ctx)))
		}

		b.isWalkPostponed.Store(true)
		m.waitUntilSettled()
		for _, node := range b.nodes.ListNodes() {
			_, err := node.Store.GetEntry(lostHash)
			require.NoError(m.t, err)
		}
	})
}
