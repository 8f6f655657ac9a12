package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestWarmingMoveOfASupersededVolumeIsNotCutOver(t *testing.T) {
	runWithPair(t, false, func(model *volumeModel, a, b *testCluster) {
		moves, err := a.Commands.Prepare(model.ctx, PrepareRequest{Names: []string{volumeName}, Peer: b.name})
		require.NoError(model.t, err)
		record := model.getOnlyCopy().record
		err = a.Volumes.Supersede(model.ctx, record.ID, record.GetLineage(), volumeName, b.name, func(*catalog.Transaction, catalog.Volume) error { return nil })
		require.NoError(model.t, err)
		_, err = a.Commands.Commit(model.ctx, []id.Move{moves[0].ID})
		require.ErrorContains(model.t, err, "its standby was promoted")
	})
}
