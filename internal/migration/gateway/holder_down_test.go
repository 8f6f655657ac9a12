package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/pool/pooltest"
)

func TestAbsentBlockDelaysNoOtherWhileASourceNodeIsDown(t *testing.T) {
	for name, isChained := range map[string]bool{"direct": false, "chained": true} {
		t.Run(name, func(t *testing.T) {
			source, destination := newMovePair(t, 1e9)
			moveID := testMove
			if isChained {
				last := newTestCluster(t, "c")
				openMove(t, testMove+1, destination, last, 1e9, testMove)
				destination, moveID = last, testMove+1
			}
			present, absent := source.putBlocks(t, 1, 80), block.Hash{1}
			source.pool.Network.Isolate("n4")
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			reader := destination.OpenReader([]id.Move{moveID}, PriorityDemand)

			blockedContext, cancelBlocked := context.WithTimeout(ctx, time.Second)
			defer cancelBlocked()
			err := pooltest.CheckReadable(blockedContext, reader, append([]block.Hash{absent}, present...))
			require.ErrorIs(t, err, context.DeadlineExceeded, "the node that is down may have the only copy")
			require.NoError(t, pooltest.CheckReadable(ctx, reader, present))
			_, err = destination.StoreBlocks(ctx, moveID, PriorityLive, 0, present)
			require.NoError(t, err)

			_, err = reader.Get(ctx, absent, pool.GetOptions{AbsenceCheck: pool.AcceptAbsence})
			require.ErrorIs(t, err, pool.ErrProbablyAbsent)
			source.pool.Network.Heal()
			_, err = reader.Get(ctx, absent, pool.GetOptions{})
			require.ErrorIs(t, err, pool.ErrNotFound)
		})
	}
}
