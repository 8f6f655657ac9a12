package volume_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

const sectorSize = 512

// publishPatch loses the first block, which has content, and publishes a write to its first sector. It returns the hash of the patch.
func (d disk) publishPatch(content, sector []byte) block.Hash {
	f := d.fixture
	var patchHash atomic.Pointer[block.Hash]
	f.Pool.SetHooks(pooltest.Hooks{BeforePut: func(_ context.Context, blocks []block.Block, _ pool.PutOptions) error {
		for _, added := range blocks {
			if stored, _ := added.AppendVerifiedContent(nil); len(stored) == 1+block.Size/8+block.Size {
				patchHash.Store(&added.Hash)
			}
		}
		return nil
	}})
	f.Pool.Delete(block.ComputeHash(content))
	d.writeData(0, sector)
	_, err := f.manager.Map(f.ctx, "data", volumeBytes-block.Size, f.readInstant())
	require.NoError(f.t, err)
	return *patchHash.Load()
}

func (d disk) requireLost(offset block.Offset) {
	require.ErrorIs(d.fixture.t, d.Read(d.fixture.ctx, offset, make([]byte, sectorSize)), pool.ErrNotFound)
}

func TestPartialWriteToALostBlockFailsOnlyItsReads(t *testing.T) {
	for _, baseKind := range []string{"published", "direct"} {
		t.Run(baseKind, func(t *testing.T) {
			f := newFixture(t, newDirectOptions())
			d, empty := f.createStableDisk("data"), f.readInstant()
			expected := d.writeDirectly(0, 1)
			if baseKind == "published" {
				f.publishVolume("data")
			}
			f.Pool.Delete(block.ComputeHash(expected[:block.Size]))
			d.writeData(0, generateData(2, sectorSize))
			f.CrashNode(0)
			require.NoError(t, getError(f.manager.Salvage(f.ctx, "data", false)))

			d = f.attachVolume("data", 1)
			d.requireLost(sectorSize)
			d.requireData(block.Size, expected[block.Size:])
			d.writeData(sectorSize, generateData(3, block.Size-sectorSize))
			f.publishVolume("data")
			d.requireData(0, append(generateData(2, sectorSize), generateData(3, block.Size-sectorSize)...))
			f.restoreVolume("data", empty)
			f.attachVolume("data", 1).requireData(0, make([]byte, block.Size))
		})
	}
}

func TestPartialWriteToALostPatchNeverExposesOlderBytes(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	d, content := f.createStableDisk("data"), generateBlock(1)
	d.writeData(0, content)
	f.publishVolume("data")
	f.Pool.Delete(d.publishPatch(content, generateData(2, sectorSize)))
	d.writeData(block.Size, content) // The patched block exists again.
	require.NoError(t, getError(f.manager.Salvage(f.ctx, "data", false)))
	d.writeData(sectorSize, generateData(3, block.Size-sectorSize))
	require.NoError(t, getError(f.manager.Salvage(f.ctx, "data", false)))
	d.requireLost(0)
	d.writeData(0, generateData(4, sectorSize))
	f.publishVolume("data")
	d.requireData(0, append(generateData(4, sectorSize), generateData(3, block.Size-sectorSize)...))
}

// createPatchedDisk returns a disk whose first block has a patch, that patch's hash, and the block's content after a write to its second sector.
func (f *fixture) createPatchedDisk() (disk, block.Hash, []byte) {
	d, content := f.createStableDisk("data"), generateBlock(1)
	d.writeData(0, content)
	f.publishVolume("data")
	sectors := generateData(2, 2*sectorSize)
	patchHash := d.publishPatch(content, sectors[:sectorSize])
	d.writeData(block.Size, content) // The patched block exists again.
	require.NoError(f.t, getError(f.manager.Salvage(f.ctx, "data", false)))
	return d, patchHash, append(sectors, content[len(sectors):]...)
}

func TestPartialWriteKeepsAPatchOnAnUnreadableDisk(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	d, patchHash, expected := f.createPatchedDisk()
	var getCount atomic.Int32
	f.Pool.SetHooks(pooltest.Hooks{BeforeGet: func(_ context.Context, hash block.Hash, _ pool.GetOptions) error {
		if hash == patchHash && getCount.Add(1) <= 4 { // An attempt to destage gets the patch twice.
			return pool.ErrProbablyAbsent
		}
		return nil
	}})
	d.writeData(sectorSize, expected[sectorSize:2*sectorSize])
	require.NoError(t, getError(f.manager.Salvage(f.ctx, "data", false)))
	d.requireData(0, expected)
}

func TestPartialWriteKeepsAPatchOnDisksThatCountAsLost(t *testing.T) {
	for name, crashesWriter := range map[string]bool{"running writer": false, "crashed writer": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, volumetest.Options{})
			d, patchHash, expected := f.createPatchedDisk()
			f.Pool.SetHooks(pooltest.Hooks{BeforeGet: func(_ context.Context, hash block.Hash, _ pool.GetOptions) error {
				if hash == patchHash {
					return pool.ErrNotFound
				}
				return nil
			}})
			d.writeData(sectorSize, expected[sectorSize:2*sectorSize])
			require.ErrorContains(t, getError(f.manager.Map(f.ctx, "data", block.Size, f.readInstant())), "varve volume salvage")
			f.waitUntil("the stall names its remedy", func() bool {
				return strings.Contains(strings.Join(f.Nodes[0].Manager.DetectStalls(), ""), "varve volume salvage")
			})
			if crashesWriter {
				f.CrashNode(0)
			}
			f.Pool.SetHooks(pooltest.Hooks{})
			f.publishVolume("data")
			f.waitUntil("the stall has ended", func() bool { return crashesWriter || len(f.Nodes[0].Manager.DetectStalls()) == 0 })
			f.attachVolume("data", 1).requireData(0, expected)
		})
	}
}
