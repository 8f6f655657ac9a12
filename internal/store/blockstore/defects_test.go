//go:build defects

package blockstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/defect"
)

func TestSeededDefectsAreDetected(t *testing.T) {
	for name := range ruleScenarios {
		t.Run(string(name), func(t *testing.T) {
			defect.Enable(t, name)
			require.Error(t, runRuleScenario(t, name))
		})
	}
}

func TestSeededDefectsOverwriteReferencedRecords(t *testing.T) {
	defect.Enable(t, defect.RemovePackBeforeCheckpoint)
	require.Error(t, losePowerDuringErasure(t))
}
