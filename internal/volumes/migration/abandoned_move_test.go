package migration

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

func TestMoveThatIsPreparedAgainAfterAnAbortEndsWithoutItsCommand(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		var cancel context.CancelFunc
		m.ctx, cancel = context.WithTimeout(m.t.Context(), 2*abandonTimeout)
		defer cancel()
		request := PrepareRequest{Names: []string{volumeName}, Peer: "b"}
		_, err := a.Commands.Prepare(m.ctx, request)
		require.NoError(m.t, err)
		require.NoError(m.t, a.Commands.Abort(m.ctx, volumeName))
		moves, err := a.Commands.Prepare(m.ctx, request)
		require.NoError(m.t, err)

		time.Sleep(abandonTimeout)
		m.waitUntilSettled()
		for _, cluster := range []*testCluster{a, b} {
			move, err := cluster.Registry.GetMove(m.ctx, moves[0].ID)
			require.NoError(m.t, err)
			require.Equal(m.t, registry.Aborted, move.State, "cluster %s", cluster.name)
		}
		require.Equal(m.t, "a", m.getOnlyCopy().cluster.name)
		m.writeAndSnapshot(a)
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		m.waitUntilSettled()
		require.Equal(m.t, "b", m.getOnlyCopy().cluster.name)
	})
}
