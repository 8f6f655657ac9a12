//go:build defects

package gc

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/data/pool"
)

func TestSeededDefectsLoseBlocks(t *testing.T) {
	for _, scenario := range ruleScenarios {
		for _, name := range scenario.defects {
			t.Run(scenario.name+"/"+string(name), func(t *testing.T) {
				defect.Enable(t, name)
				if err := scenario.run(t); !errors.Is(err, ErrUnreadableIndex) {
					require.ErrorIs(t, err, pool.ErrNotFound)
				}
			})
		}
	}
}
