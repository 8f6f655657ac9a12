package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

func TestJSONHasTheSectorSizeThatRelease010Omits(t *testing.T) {
	t.Parallel()
	for reported, expected := range map[uint32]uint32{0: 4096, 512: 512, 4096: 4096} {
		require.Equal(t, expected, convertMessage(&varvev1.Volume{SectorSize: reported}).(map[string]any)["sector_size"])
	}
}
