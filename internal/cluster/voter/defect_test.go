//go:build defects

package voter

import (
	"testing"

	"github.com/varve-storage/varve/internal/base/defect"
)

func TestSeededDefectsLoseCommit(t *testing.T) {
	t.Setenv("VARVE_DEFECT", string(defect.SkipLogComparison))
	startMajorityWithoutCommit(t).requireVolumes()
}
