package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/sys/scheduling"
)

func TestReadDoesNotJoinAFetchThatHasEndedWithoutContent(t *testing.T) {
	source, destination := newMovePair(t, 1e9)
	request := pullRequest{Move: testMove, Hashes: source.putBlocks(t, 1, 1)}
	s, err := destination.getShard(t.Context(), testMove, 0)
	require.NoError(t, err)
	_, failed, err := s.claimFetches(request, request.Hashes)
	require.NoError(t, err)
	close(failed[0].received) // The put of its batch has not finished.

	fetches, err := s.receiveBlocks(t.Context(), request, request.Hashes)
	require.NoError(t, err)
	require.Len(t, fetches[0].encoded, encodedSize)
}

func TestDemandReadDoesNotJoinAPullThatTheSourceIsPacing(t *testing.T) {
	source, destination := newMovePair(t, 1e9)
	hashes := source.putBlocks(t, 1, 1)
	s, err := destination.getShard(t.Context(), testMove, 0)
	require.NoError(t, err)
	_, sent, err := s.claimFetches(pullRequest{Move: testMove, Priority: PriorityHot}, hashes)
	require.NoError(t, err)
	sent[0].isQueued = true
	move := s.getMoveQueue(testMove)
	s.addQueueEntry(sent[0])
	require.Equal(t, sent, s.takeBatch(move, PriorityHot)) // Its reply never arrives.
	settleReply := func(roundTrip time.Duration) {
		now := time.Now()
		s.budget.settleRequest(s.budget.chargeRequest(PriorityHot, 1, now.Add(-roundTrip)), encodedSize, now)
	}
	countCreated := func(priority Priority) int {
		_, created, err := s.claimFetches(pullRequest{Move: testMove, Priority: priority}, hashes)
		require.NoError(t, err)
		return len(created)
	}

	settleReply(time.Millisecond)
	for range minLateReplyCount {
		require.Zero(t, countCreated(PriorityDemand))
		settleReply(2 * windowMargin)
	}
	require.Zero(t, countCreated(PriorityLive))
	fetches, err := s.receiveBlocks(t.Context(), pullRequest{Move: testMove}, hashes)
	require.NoError(t, err)
	require.Len(t, fetches[0].encoded, encodedSize)
}

func TestSourcePacesTheWarmUpButNeitherDemandReadsNorIndexPages(t *testing.T) {
	source, destination := newMovePair(t, 1e9)
	source.pool.StartCommits(t.Context())
	seed := uint64(0)
	// isPaced can be false for a paced pull if the test process pauses, because the nodes then count as idle.
	isPaced := func(priority Priority) bool {
		seed++
		hashes, grantedBytes := source.putBlocks(t, seed, 50), 0.0
		_, err := destination.StoreBlocks(t.Context(), testMove, priority, 0, hashes)
		require.NoError(t, err)
		for _, node := range source.pool.ListNodes() {
			grantedBytes += node.ReadGrantedBytes(t, scheduling.ClassRepair)
		}
		return grantedBytes > 0
	}
	require.False(t, isPaced(PriorityDemand))
	require.False(t, isPaced(PriorityIndex))
	require.True(t, slices.ContainsFunc(slices.Repeat([]Priority{PriorityHot}, 10), isPaced))
}
