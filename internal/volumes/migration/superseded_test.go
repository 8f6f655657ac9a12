package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
)

func TestWarmingMoveOfASupersededVolumeIsNotCutOver(t *testing.T) {
	runWithPair(t, false, func(model *volumeModel, a, b *testCluster) {
		moves, err := a.Commands.Prepare(model.ctx, PrepareRequest{Names: []string{volumeName}, Peer: b.name})
		require.NoError(model.t, err)
		_, err = a.Volumes.Supersede(model.ctx, moves[0].Volume, volumeName, b.name)
		require.NoError(model.t, err)
		_, err = a.Commands.Commit(model.ctx, []id.Move{moves[0].ID})
		require.ErrorContains(model.t, err, "its standby was promoted")
	})
}
