package device

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/nbd/nbdtest"
)

var sectorSizes = []block.SectorSize{block.SectorSize512, block.SectorSize4096}

func runForSectorSizes(t *testing.T, test func(*testing.T, *Set, *testBackend)) {
	t.Parallel()
	for _, sectorSize := range sectorSizes {
		t.Run(fmt.Sprint(sectorSize), func(t *testing.T) {
			backend := newTestBackend()
			backend.sectorSize = sectorSize
			test(t, newTestSet(t), backend)
		})
	}
}

func TestDirectIOOfOneSector(t *testing.T) {
	runForSectorSizes(t, func(t *testing.T, s *Set, backend *testBackend) {
		file, sector := attachAndOpen(t, s, testKey, backend), generateBlocks(t, 1)[:backend.sectorSize]
		offset := int64(testOffset + 3*backend.sectorSize)
		require.ErrorIs(t, getError(file.WriteAt(sector[:len(sector)/2], offset)), unix.EINVAL)
		require.NoError(t, getError(file.WriteAt(sector, offset)))
		expected := make([]byte, 2*testSize)
		copy(expected[offset:], sector)
		require.True(t, bytes.Equal(expected, backend.CopyContent()))
		actual := generateBlocks(t, 1)[:len(sector)]
		require.NoError(t, getError(file.ReadAt(actual, offset)))
		require.Equal(t, sector, actual)
	})
}

func TestOverlayMatchesItsImage(t *testing.T) {
	const blockCount, maxLength = 256, 3 * block.Size
	requireSuccess := func(err error) { require.NoError(t, err) }
	base, original, random := nbdtest.NewMemory(blockCount*block.Size), generateBlocks(t, blockCount), rand.New(rand.NewPCG(1, 1))
	written := make(chan error, 1)
	base.StartWrite(nil, 0, original, func(err error) { written <- err })
	base.Dispatch()
	require.NoError(t, <-written)
	path, image := filepath.Join(t.TempDir(), "overlay"), bytes.Clone(original)
	writable, err := createOverlay(t.Context(), path, base)
	require.NoError(t, err)
	for range 600 {
		offset, data := random.IntN(len(image)-maxLength), bytes.Repeat([]byte{byte(1 + random.IntN(255))}, 1+random.IntN(maxLength))
		switch random.IntN(3) {
		case 0:
			require.NoError(t, blockio.Read(t.Context(), writable, block.Offset(offset), data))
			require.True(t, bytes.HasPrefix(image[offset:], data), "offset %d, length %d", offset, len(data))
		case 1:
			writable.StartWrite(nil, block.Offset(offset), data, requireSuccess)
		default:
			clear(data)
			writable.StartZero(nil, block.Offset(offset), uint64(len(data)), requireSuccess)
		}
		copy(image[offset:], data)
	}
	require.NoError(t, writable.close())

	reopened, err := openOverlay(path, base)
	require.NoError(t, err)
	actual := make([]byte, len(image))
	require.NoError(t, blockio.Read(t.Context(), reopened, 0, actual))
	require.NoError(t, reopened.close())
	require.True(t, bytes.Equal(image, actual))
	require.True(t, bytes.Equal(original, base.CopyContent()))
}
