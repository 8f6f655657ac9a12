package gateway

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

const chainedMove, directMove id.Move = 2, 3

// newBlockedChain returns a shard of c. Cluster b holds each pull of chainedMove for a block that it lacks, because it cannot reach a.
func newBlockedChain(t *testing.T) (b *testCluster, s *shard) {
	a, b := newMovePair(t, 1e9)
	b.addPeer(t, a, b.port.Authority, pki.RolePeer, 1e9) // Cluster a refuses this credential.
	c := newTestCluster(t, "c")
	openMove(t, chainedMove, b, c, 10e6, testMove)
	openMove(t, directMove, b, c, 10e6)
	s, err := c.getShard(t.Context(), chainedMove, 0)
	require.NoError(t, err)
	return b, s
}

func enqueueHashes(t *testing.T, s *shard, moveID id.Move, priority Priority, hashes []block.Hash) []*fetch {
	_, created, err := s.claimFetches(pullRequest{Move: moveID, Priority: priority}, hashes)
	require.NoError(t, err)
	s.enqueueFetches(created)
	return created
}

func TestBlockedMoveStopsNeitherOtherMovesNorItsOwnReads(t *testing.T) {
	b, s := newBlockedChain(t)
	shared, other, readable := b.putBlocks(t, 1, 10), b.putBlocks(t, 2, 10), b.putBlocks(t, 3, 1)
	absent := pooltest.ListHashes(pooltest.GenerateBlocks(4, 300))
	enqueueHashes(t, s, chainedMove, PriorityDemand, absent[:100])
	enqueueHashes(t, s, chainedMove, PriorityHot, slices.Concat(absent[100:], shared))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	_, err := s.handleStore(ctx, "", pullRequest{Move: directMove, Priority: PriorityHistory, Hashes: slices.Concat(shared, other)})
	require.NoError(t, err)
	reply, err := s.handleRead(ctx, "", pullRequest{Move: chainedMove, Hashes: readable})
	require.NoError(t, err)
	require.Len(t, reply[0], encodedSize)
}

func TestUnansweredDemandReadsAreBounded(t *testing.T) {
	_, s := newBlockedChain(t)
	// The budget alone would send them within 2.2 s, before any is overdue.
	fetches := enqueueHashes(t, s, chainedMove, PriorityDemand, pooltest.ListHashes(pooltest.GenerateBlocks(1, 300)))
	require.Eventually(t, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.isStalled(chainedMove)
	}, time.Minute, time.Millisecond)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	require.LessOrEqual(t, s.budget.pendingBytes, s.budget.getWindowBytes(demandWindowMargin)+minBatchCount*block.Size)
	require.True(t, fetches[len(fetches)-1].isQueued)
}

func TestRepeatedPullIsChargedAgain(t *testing.T) {
	source, destination := newMovePair(t, 1e6)
	destination.addPeer(t, source, destination.port.Authority, pki.RolePeer, 1e6) // The source refuses this credential.
	s, err := destination.getShard(t.Context(), testMove, 0)
	require.NoError(t, err)
	start := time.Now()
	enqueueHashes(t, s, testMove, PriorityDemand, source.putBlocks(t, 1, 1))
	require.Eventually(t, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.budget.chargedUntil.Sub(start) > overdueTimeout
	}, time.Minute, time.Millisecond)
}
