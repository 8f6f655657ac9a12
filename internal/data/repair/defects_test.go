//go:build defects

package repair

import (
	"testing"

	"github.com/varve-storage/varve/internal/base/defect"
)

func TestSeededDefectsHandOffToOneOwner(t *testing.T) {
	defect.Enable(t, defect.HandOffToOneOwner)
	checkSpareKeepsUnconfirmedCopy(t, false)
}

func TestSeededDefectsDropDespiteNewerStamp(t *testing.T) {
	defect.Enable(t, defect.DropDespiteNewerStamp)
	checkStampRaisedDuringHandoff(t, 1)
}
