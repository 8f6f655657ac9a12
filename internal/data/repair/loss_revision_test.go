package repair

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

func TestThreeRepairedLossesAreSettledWithoutTheSourceOfAMove(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{})
		_, blocks := f.createVolume(1)
		f.isLinkDown.Store(true)
		f.wipeNodes(f.listOwners(blocks[0].Hash)...)
		f.requireUnhealthyFor(sourceRetryDelay)
		_, isSettled, err := f.getService("n0").GetLossRevision(f.ctx)
		require.NoError(t, err)
		require.True(t, isSettled)
	})
}
