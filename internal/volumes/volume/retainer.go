package volume

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// RetainerKind is the type of a Retainer.
type RetainerKind string

// The objects that can keep the data of a purged volume.
const (
	RetainerBackup   RetainerKind = "backup"
	RetainerClone    RetainerKind = "clone"
	RetainerMove     RetainerKind = "move"
	RetainerSnapshot RetainerKind = "snapshot"
	// RetainerStandby has the name of the standby's cluster.
	RetainerStandby RetainerKind = "standby"
	// RetainerPossibleClone is a clone whose records neither show nor exclude that it descends from the volume.
	RetainerPossibleClone RetainerKind = "possible-clone"
)

// maxCreationTimeError is how much a clone's CreatedAt may precede that of its source, because of steps of cluster time.
const maxCreationTimeError = 24 * time.Hour

// Retainer is an object that keeps data of a volume beyond its purge.
type Retainer struct {
	Kind RetainerKind
	// Name is the time of a backup, the ID of a move, or the name of a clone or snapshot.
	Name string
}

// listRetainers returns the retainers of volume, which is its record from before the purge, by kind and name.
func (l *Lifecycle) listRetainers(ctx context.Context, volume catalog.Volume) ([]Retainer, error) {
	roots, rootsErr := l.config.Catalog.ListLiveRoots(ctx)
	backupPins, pinErr := l.config.Catalog.ListBackupPins(ctx)
	if err := cmp.Or(rootsErr, pinErr); err != nil {
		return nil, err
	}
	volumes := append([]catalog.Volume{volume}, roots.Volumes...)
	if err := l.addFormerIDs(ctx, volumes); err != nil {
		return nil, err
	}
	volume = volumes[0]
	retainers, moves, volumeIDs := listClones(volume, volumes[1:]), slices.Clone(volume.Imports), volume.ListIDs()
	for _, other := range volumes[1:] { // A move may have left a copy here before the volume returned.
		if other.ID != volume.ID && other.ListIDs()[0] == volumeIDs[0] {
			retainers = append(retainers, Retainer{RetainerClone, other.Name})
		}
	}
	for _, snapshot := range roots.Snapshots {
		if snapshot.Volume == volume.ID {
			retainers, moves = append(retainers, Retainer{RetainerSnapshot, snapshot.Name}), append(moves, snapshot.Imports...)
		}
	}
	for _, pin := range append(roots.Pins, backupPins...) {
		switch {
		case !slices.Contains(volumeIDs, pin.Volume):
		case pin.Purpose == catalog.PinBackup && !pin.Root.IsZero():
			retainers = append(retainers, Retainer{RetainerBackup, pin.BackupTime.String()})
		case pin.Purpose == catalog.PinImport:
			moves = append(moves, pin.Imports...)
		case pin.Move != 0:
			moves = append(moves, pin.Move)
		}
	}
	for _, move := range moves {
		retainers = append(retainers, Retainer{RetainerMove, move.String()})
	}
	slices.SortFunc(retainers, func(a, b Retainer) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name)) })
	return slices.Compact(retainers), nil
}

// addFormerIDs applies Config.ListFormerIDs to volumes, which must not be stored afterwards. The first of ListIDs stays the same.
func (l *Lifecycle) addFormerIDs(ctx context.Context, volumes []catalog.Volume) error {
	if l.config.ListFormerIDs == nil {
		return nil
	}
	formerIDs, err := l.config.ListFormerIDs(ctx, volumes)
	for index, volume := range volumes {
		if missingIDs := formerIDs[volume.ID]; len(missingIDs) > 0 {
			volumes[index].FormerIDs = append(volume.ListIDs(), missingIDs...)
		}
	}
	return err
}

// listClones returns the clones of source, their clones, and the possible ones. That includes deleted ones, and purged ones that have snapshots.
func listClones(source catalog.Volume, volumes []catalog.Volume) (clones []Retainer) {
	// A record of an earlier release names only its own source, so the search also follows each clone.
	isListed := map[id.Volume]bool{source.ID: true}
	recordsByID := map[id.Volume]catalog.Volume{}
	for _, volume := range append(slices.Clip(volumes), source) {
		for _, volumeID := range volume.ListIDs() {
			recordsByID[volumeID] = volume
		}
	}
	volumes = slices.DeleteFunc(slices.Clone(volumes), func(volume catalog.Volume) bool { return volume.Origin == "" })
	for pending := []catalog.Volume{source}; len(pending) > 0; pending = pending[1:] {
		for _, volume := range volumes {
			if !isListed[volume.ID] && volume.MayDescendFrom(pending[0]) {
				clones, pending = append(clones, Retainer{RetainerClone, volume.Name}), append(pending, volume)
				isListed[volume.ID] = true
			}
		}
	}
	for _, volume := range volumes {
		if !isListed[volume.ID] && source.CreatedAt.Sub(volume.CreatedAt) < maxCreationTimeError && !hasKnownDescent(volume, recordsByID) {
			clones = append(clones, Retainer{RetainerPossibleClone, volume.Name})
		}
	}
	return clones
}

// hasKnownDescent reports whether the records lead from volume to a volume that is no clone.
func hasKnownDescent(volume catalog.Volume, recordsByID map[id.Volume]catalog.Volume) bool {
	for range len(recordsByID) {
		if volume.IsAncestryComplete() {
			return true
		}
		ancestors := volume.ListAncestors()
		if len(ancestors) == 0 || recordsByID[ancestors[0]].ID == 0 {
			break
		}
		volume = recordsByID[ancestors[0]]
	}
	return false
}

// transferAncestors gives the ancestors of source, whose record is about to be removed, to the clones that lack them.
func (l *Lifecycle) transferAncestors(ctx context.Context, source catalog.Volume) error {
	if source.Origin == "" {
		return nil
	}
	sources := []catalog.Volume{source}
	volumes, err := l.config.Catalog.ListVolumes(ctx)
	if err := cmp.Or(err, l.addFormerIDs(ctx, sources)); err != nil {
		return err
	}
	source = sources[0]
	volumes = slices.DeleteFunc(volumes, func(volume catalog.Volume) bool { return !volume.InheritAncestors(source) })
	return runForEach(volumes, func(volume catalog.Volume) error {
		_, err := l.config.Catalog.UpdateVolume(ctx, catalog.Volume{ID: volume.ID}, func(volume *catalog.Volume) error {
			volume.InheritAncestors(source)
			return nil
		})
		if errors.Is(err, catalog.ErrNotFound) {
			return nil
		}
		return err
	})
}
