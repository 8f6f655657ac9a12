package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog/catalogtest"
)

func TestRefusalLimitRejectsOnlyNewMovesOfThatPeer(t *testing.T) {
	moves := New(catalogtest.New(t))
	setState := func(peer string, index int, state State) error {
		_, err := moves.UpdateMove(t.Context(), id.Move((index+1)*refusalShardCount), func(move *Move) error {
			move.Peer, move.Direction, move.State = peer, Incoming, state
			return nil
		})
		return err
	}
	const openIndex, rejectedIndex, otherPeerIndex = maxRefusalsPerShard, maxRefusalsPerShard + 1, maxRefusalsPerShard + 2
	require.NoError(t, setState("west", openIndex, Warming))
	for index := range maxRefusalsPerShard {
		require.NoError(t, setState("west", index, Aborting))
	}
	require.ErrorIs(t, setState("west", rejectedIndex, Aborting), ErrTooManyRefusals)
	require.ErrorIs(t, setState("west", rejectedIndex, Warming), ErrTooManyRefusals)
	require.NoError(t, setState("west", openIndex, Aborting))
	require.NoError(t, setState("east", otherPeerIndex, Aborting))

	require.NoError(t, moves.ResetRefusalCounts(t.Context(), "west"))
	require.NoError(t, setState("west", rejectedIndex, Warming))
}
