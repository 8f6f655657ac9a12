package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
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
