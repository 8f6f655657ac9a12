//go:build defects

package timeindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/data/pool"
)

func TestSeededDefectsIgnoreMergeGeneration(t *testing.T) {
	defect.Enable(t, defect.IgnoreMergeGeneration)
	require.ErrorIs(t, publishAfterMergeOutputIsSwept(t), pool.ErrNotFound)
}
