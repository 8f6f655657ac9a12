//go:build defects

package repair

import (
	"testing"

	"github.com/varve-storage/varve/internal/defect"
)

func TestDefectHandOffToOneOwner(t *testing.T) {
	defect.Enable(t, defect.HandOffToOneOwner)
	checkSpareKeepsUnconfirmedCopy(t, false)
}

func TestDefectDropDespiteNewerStamp(t *testing.T) {
	defect.Enable(t, defect.DropDespiteNewerStamp)
	checkStampRaisedDuringHandoff(t, 1)
}
