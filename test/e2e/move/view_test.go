package move_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestMoveEndsViewsAndFreesTheSource(t *testing.T) {
	f := startFixture(t, "--clusters", "a,b")
	_, content := createFilledVolume(t, f.a, "data", mebibyte)
	view, buffer := f.a.AttachVolume(t, "data", "--at", "0s ago").Dial(t), make([]byte, block.Size)
	require.NoError(t, view.Read(harness.NewContext(t), 0, buffer))

	f.a.Run(t, "volume", "move", "data", "--to", "b", "--warm", "0s")
	require.Error(t, view.Read(harness.NewContext(t), 0, buffer))
	waitUntilNoMoveIsOpen(t, f.a, f.b)
	f.a.Run(t, "cluster", "gc")
	f.a.RequireFailure(t, 1, "block", "get", fmt.Sprintf("%x", sha256.Sum256(content[:block.Size])))
	f.b.AttachVolume(t, "data").RequireContent(t, 0, content)
}
