//go:build defects

package move_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// TestSeededDefects shows that the checks of the other tests fail without the rules that they cover.
func TestSeededDefects(t *testing.T) {
	t.Run(string(defect.AbortWithoutRefusal), func(t *testing.T) {
		f := startFixtureWithEnvironment(t, []string{"VARVE_DEFECT=" + string(defect.AbortWithoutRefusal)}, "--clusters", "a,b")
		createFilledVolume(t, f.a, "orders", mebibyte)
		f.holdPoint(t, defect.PointMoveHydrating)
		f.holdPoint(t, defect.PointMoveImported)
		_, interrupt := startCommand(t, f.a, "volume", "move", "orders", "--to", "b")
		f.waitForPoint(t, defect.PointMoveImported)
		interrupt()
		f.a.Run(t, "volume", "move", "orders", "--abort")
		f.a.AttachVolume(t, "orders")
		f.b.AttachVolume(t, "orders")
	})
	t.Run(string(defect.ReleaseWithoutHistory), func(t *testing.T) {
		f := startFixtureWithEnvironment(t, []string{"VARVE_DEFECT=" + string(defect.ReleaseWithoutHistory)}, "--clusters", "a,b")
		attachment, _ := createFilledVolume(t, f.a, "orders", mebibyte)
		attachment.WriteBytes(t, 0, harness.GenerateBytes(mebibyte))
		f.a.Run(t, "volume", "move", "orders", "--to", "b", "--wait")
		require.Contains(t, f.b.RequireFailure(t, 1, "cluster", "scrub"), "no valid copy")
	})
}
