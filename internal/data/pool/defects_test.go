//go:build defects

package pool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/data/pool"
)

func TestSeededDefectsAcceptStaleTable(t *testing.T) {
	defect.Enable(t, defect.AcceptStaleTable)
	require.True(t, putUnderStaleTable(t))
}

func TestSeededDefectsSearchOneRound(t *testing.T) {
	defect.Enable(t, defect.SearchOneRound)
	require.ErrorIs(t, getDuringHandoff(t), pool.ErrNotFound)
}
