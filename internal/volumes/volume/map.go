package volume

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

// mappedBlockLifetime is the least time for which GC retains the block that Map stores for a patched block.
const mappedBlockLifetime = 10 * time.Minute

// Map returns the hash of the block that contained offset at an instant.
func (h *HistoryReader) Map(ctx context.Context, name string, offset block.Offset, at Instant) (mapping Mapping, err error) {
	err = h.pins.useView(ctx, name, at, catalog.PinRead, func(state pinnedState, view *timeindex.View) (err error) {
		if uint64(offset) >= view.SizeBytes() {
			return fmt.Errorf("%w: offset %d is not less than the size %d of volume %q", ErrInvalidArgument, offset, view.SizeBytes(), name)
		}
		mapping.Time = state.time
		mapping.Hash, err = h.findHash(ctx, state.pin, view, offset.Index())
		return err
	})
	return mapping, err
}

func (h *HistoryReader) findHash(ctx context.Context, pin catalog.Pin, view *timeindex.View, target block.Index) (block.Hash, error) {
	var hashes [1]block.Hash
	if err := view.Lookup(ctx, timeindex.GetPatchIndex(target), hashes[:]); err != nil {
		return block.Hash{}, err
	}
	if hashes[0].IsZero() {
		err := view.Lookup(ctx, target, hashes[:])
		return hashes[0], err
	}
	content := make([]byte, block.Size)
	err := tail.NewRead(target.Offset(), content).Finish(ctx, tail.Image{View: view, Reader: h.destage.OpenReader(pin.Imports)})
	if err != nil || block.IsZeroContent(content) {
		return block.Hash{}, err
	}
	patched := block.New(content)
	// Volume differs for the reason given at catalog.NewHeatPin.
	blockPin := catalog.Pin{ID: id.NewRandom[id.Pin](), Volume: ^pin.Volume, Purpose: catalog.PinMap, Owner: pin.Owner}
	defer time.AfterFunc(mappedBlockLifetime, func() { h.pins.releasePin(blockPin) })
	return patched.Hash, h.pins.storePinnedBlock(ctx, blockPin, patched)
}

// storePinnedBlock puts a block, and creates pin with a root that retains only that block.
func (p *pinner) storePinnedBlock(ctx context.Context, pin catalog.Pin, stored block.Block) error {
	for {
		root, generation, err := p.config.Index.StoreBlocks(ctx, p.config.Pool, []block.Block{stored})
		if pin.Root = root; err == nil {
			_, err = p.config.Catalog.CreatePin(ctx, pin, catalog.RequireFloorAtMost(generation))
		}
		if !errors.Is(err, catalog.ErrBelowFloor) {
			return err
		}
		if err := p.config.Pool.RefreshGeneration(ctx); err != nil {
			return err
		}
	}
}

// releaseMappedBlocks deletes the pins that Map has created for a volume.
func (p *pinner) releaseMappedBlocks(ctx context.Context, volumeID id.Volume) error {
	pins, err := p.config.Catalog.ListPins(ctx)
	for _, pin := range pins {
		if pin.Purpose == catalog.PinMap && pin.Volume == ^volumeID {
			err = errors.Join(err, p.config.Catalog.RemovePin(ctx, pin.ID))
		}
	}
	return err
}
