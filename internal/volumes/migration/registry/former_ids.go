package registry

import (
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// ListFormerIDs returns, by the present ID, the IDs of volumes that the moves name and catalog.Volume.ListIDs lacks.
func (r *Registry) ListFormerIDs(ctx context.Context, volumes []catalog.Volume) (map[id.Volume][]id.Volume, error) {
	moves, err := r.ListMoves(ctx, true)
	if err != nil {
		return nil, err
	}
	volumesByID, volumesByName := map[id.Volume]catalog.Volume{}, map[string]catalog.Volume{}
	for _, volume := range volumes {
		volumesByID[volume.ID], volumesByName[volume.Name] = volume, volume
	}
	formerIDs := map[id.Volume][]id.Volume{}
	for _, move := range moves {
		volume, exists := volumesByID[move.Volume]
		if !exists {
			volume, exists = volumesByName[move.Name]
		}
		isKnown := func(volumeID id.Volume) bool { return volumeID == 0 || slices.Contains(volume.ListIDs(), volumeID) }
		missingIDs := slices.DeleteFunc([]id.Volume{move.Volume, move.SourceVolume}, isKnown)
		if !exists || !move.State.IsImported() || len(missingIDs) == 0 {
			continue
		}
		isMatch, err := r.isMoveOfVolume(ctx, move, volume)
		if err != nil {
			return nil, err
		}
		if isMatch {
			formerIDs[volume.ID] = append(formerIDs[volume.ID], missingIDs...)
		}
	}
	return formerIDs, nil
}

// isMoveOfVolume distinguishes volume from the others that have had its name.
func (r *Registry) isMoveOfVolume(ctx context.Context, move Move, volume catalog.Volume) (bool, error) {
	if slices.Contains(volume.ListIDs(), move.Volume) {
		return true, nil
	}
	createdAt, err := r.GetVolumeCreationTime(ctx, move)
	return createdAt == volume.CreatedAt, err
}

// GetVolumeCreationTime returns the CreatedAt of the volume that move has handed over, or 0 if no record has it.
func (r *Registry) GetVolumeCreationTime(ctx context.Context, move Move) (clock.Timestamp, error) {
	if move.Departed != nil {
		return move.Departed.CreatedAt, nil
	}
	manifest, err := r.manifests.Get(ctx, move.ID.String())
	if manifest.Value != nil {
		return manifest.Value.Volume.CreatedAt, nil
	}
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return 0, err
	}
	volume, err := r.catalog.GetVolume(ctx, move.Volume)
	if errors.Is(err, catalog.ErrNotFound) {
		err = nil
	}
	return volume.CreatedAt, err
}
