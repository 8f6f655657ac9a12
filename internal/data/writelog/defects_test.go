//go:build defects

package writelog_test

import (
	"testing"

	"github.com/varve-storage/varve/internal/base/defect"
)

func TestRandomFaultsDetectSeededDefects(t *testing.T) {
	const maxSeedCount = 1000
	for _, name := range []defect.Name{defect.AcknowledgeAtTwoCopies, defect.SkipLogSync, defect.SkipSeal, defect.SkipConfirmation} {
		t.Run(string(name), func(t *testing.T) {
			defect.Enable(t, name)
			for seed := range uint64(maxSeedCount) {
				if violation := runSimulation(t, seed); violation != nil {
					t.Logf("seed %d: %v", seed, violation)
					return
				}
			}
			t.Fatalf("no violation in %d fault schedules", maxSeedCount)
		})
	}
}
