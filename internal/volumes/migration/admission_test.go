package migration

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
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
				_, err := a.Commands.Prepare(ctx, PrepareRequest{Names: []string{volumeName}, Peer: "b"})
				require.NoError(t, err)
			}
		})
		require.ErrorIs(t, a.Pairing.RemovePeer(f.ctx, "b"), ErrWrongState)

		require.NoError(t, a.Commands.Abort(f.ctx, volumeName))
		f.waitUntilSettled()
		late, err := a.Commands.findCandidate(f.ctx, nil, volumeName, "b")
		require.NoError(t, err)
		require.NoError(t, a.Pairing.RemovePeer(f.ctx, "b"))
		require.NoError(t, b.Pairing.RemovePeer(f.ctx, "a"))
		require.ErrorIs(t, a.Commands.createMove(f.ctx, late), registry.ErrNotPaired)
		_, err = b.driver.destination.handlePrepare(f.ctx, "a", late.move.Proposal)
		require.ErrorIs(t, err, registry.ErrNotPaired)
	})
}

func TestSpaceCheckReservesItsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		b := f.startCluster(&testCluster{name: "b", availableBytes: 100})
		f.pairClusters(f.startCluster(&testCluster{name: "a"}), b)
		checkSpace := func(name string, storedBytes uint64) error {
			_, err := b.Commands.admission.handleCheck(f.ctx, "a", checkRequest{Version: protocolVersion, Names: []string{name}, StoredBytes: storedBytes})
			return err
		}
		require.NoError(t, checkSpace("first", 60))
		require.NoError(t, checkSpace("first", 60), "a repeated check replaces its reservation")
		require.ErrorIs(t, checkSpace("second", 60), ErrRefused)

		_, err := b.driver.destination.handlePrepare(f.ctx, "a", registry.Proposal{ID: 1, Name: "first", StoredBytes: 60})
		require.NoError(t, err)
		require.ErrorIs(t, checkSpace("second", 41), ErrRefused)
		require.NoError(t, checkSpace("second", 40), "the move replaces its reservation")

		time.Sleep(2 * time.Minute) // Cluster b refuses the first move, which a does not know, and the second never starts.
		require.NoError(t, checkSpace("third", 100))
	})
}

func TestAbortEndsAPrepareThatHasNotStoredItsMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		a, b := f.startCluster(&testCluster{name: "a"}), f.startCluster(&testCluster{name: "b"})
		f.pairClusters(a, b)
		f.createVolume(a)
		var hasAborted atomic.Bool
		a.database.SetBeforeCommit(func(ctx context.Context, writes []catalog.Write) {
			if slices.ContainsFunc(writes, func(write catalog.Write) bool { return strings.HasPrefix(write.Key, "move-start/") }) && !hasAborted.Swap(true) {
				assert.NoError(t, a.Commands.Abort(ctx, volumeName))
			}
		})
		request := PrepareRequest{Names: []string{volumeName}, Peer: "b"}
		_, err := a.Commands.Prepare(f.ctx, request)
		require.ErrorIs(t, err, ErrWrongState)
		moves, err := a.Registry.ListMoves(f.ctx, true)
		require.NoError(t, err)
		require.Empty(t, moves)

		_, err = a.Commands.Prepare(f.ctx, request)
		require.NoError(t, err)
	})
}

func TestAbortEndsTheLaterAttemptsOfAnEarlierPrepare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Unix(1800000000, 0))) // A request timestamp has 10 digits.
		f := newFleet(t)
		a, b := f.startCluster(&testCluster{name: "a"}), f.startCluster(&testCluster{name: "b"})
		f.pairClusters(a, b)
		f.createVolume(a)
		repeatPrepare := func(requestTime time.Time) error {
			ctx, err := a.Catalog.StartAttempt(f.ctx, catalog.Attempt{Request: fmt.Sprintf("time%dREQUEST", requestTime.Unix()), Number: 1})
			require.NoError(t, err)
			_, err = a.Commands.Prepare(ctx, PrepareRequest{Names: []string{volumeName}, Peer: "b"})
			return err
		}
		requestTime := time.Now()
		time.Sleep(2500 * time.Millisecond)
		require.NoError(t, a.Commands.Abort(f.ctx, volumeName))
		require.ErrorIs(t, repeatPrepare(requestTime), ErrWrongState)
		require.NoError(t, repeatPrepare(time.Now()))
	})
}
