package migration

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/migration/registry"
)

func TestUnpairAndTheStartOfAMoveExcludeEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		a, b := f.startCluster(&testCluster{name: "a"}), f.startCluster(&testCluster{name: "b"})
		f.pairClusters(a, b)
		f.createVolume(a)
		var hasStarted atomic.Bool
		a.database.SetBeforeCommit(func(ctx context.Context, writes []catalog.Write) {
			if slices.ContainsFunc(writes, func(write catalog.Write) bool { return write.Key == "peer/b" && write.Value == nil }) && !hasStarted.Swap(true) {
				_, err := a.Prepare(ctx, PrepareRequest{Names: []string{volumeName}, Peer: "b"})
				require.NoError(t, err)
			}
		})
		require.ErrorIs(t, a.RemovePeer(f.ctx, "b"), ErrWrongState)

		require.NoError(t, a.Abort(f.ctx, volumeName))
		f.waitUntilSettled()
		late, err := a.findCandidate(f.ctx, nil, volumeName, "b")
		require.NoError(t, err)
		require.NoError(t, a.RemovePeer(f.ctx, "b"))
		require.NoError(t, b.RemovePeer(f.ctx, "a"))
		require.ErrorIs(t, a.createMove(f.ctx, late), registry.ErrNotPaired)
		_, err = b.handlePrepare(f.ctx, "a", late.move.Proposal)
		require.ErrorIs(t, err, registry.ErrNotPaired)
	})
}

func TestSpaceCheckReservesItsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		b := f.startCluster(&testCluster{name: "b", availableBytes: 100})
		f.pairClusters(f.startCluster(&testCluster{name: "a"}), b)
		checkSpace := func(name string, storedBytes uint64) error {
			_, err := b.handleCheck(f.ctx, "a", checkRequest{Names: []string{name}, StoredBytes: storedBytes})
			return err
		}
		require.NoError(t, checkSpace("first", 60))
		require.NoError(t, checkSpace("first", 60), "a repeated check replaces its reservation")
		require.ErrorIs(t, checkSpace("second", 60), ErrRefused)

		_, err := b.handlePrepare(f.ctx, "a", registry.Proposal{ID: 1, Name: "first", StoredBytes: 60})
		require.NoError(t, err)
		require.ErrorIs(t, checkSpace("second", 41), ErrRefused)
		require.NoError(t, checkSpace("second", 40), "the move replaces its reservation")

		time.Sleep(2 * time.Minute) // Cluster b refuses the first move, which a does not know, and the second never starts.
		require.NoError(t, checkSpace("third", 100))
	})
}
