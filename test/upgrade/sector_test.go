package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func Test512ByteSectorsNeedClusterVersion2(t *testing.T) {
	const sizeBytes = 1 << 20
	f := startPreviousRelease(t, "--clusters", "a,b")
	f.previous.CreateVolume(t, "old", sizeBytes)
	create := []string{"volume", "create", "new", "--size", "1Mi", "--sector-size", "512"}
	require.Contains(t, f.current.RequireFailure(t, 1, create...), "needs cluster version 2")

	f.installRelease(t, f.current, "a-0", "a-1", "a-2", "a-3", "a-4")
	require.Equal(t, 4096, f.current.CreateVolume(t, "old", sizeBytes).SectorSize, "a repeated command accepts its earlier result")
	f.current.Run(t, "volume", "clone", "old", "clone")
	require.Equal(t, 4096, f.current.ShowVolume(t, "clone").SectorSize)
	f.current.Run(t, "volume", "move", "clone", "--to", "b")

	attachment := f.previous.CreateAndAttachVolume(t, "new", sizeBytes)
	require.Equal(t, 512, f.current.ShowVolume(t, "new").SectorSize)
	require.Contains(t, f.current.RequireFailure(t, 1, "volume", "move", "new", "--to", "b"), "512-byte sectors")
	attachment.WriteBytes(t, 0, harness.GenerateBytes(512))
}
