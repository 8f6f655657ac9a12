package volume

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/varve-storage/varve/internal/catalog"
)

// RetainerKind is the type of a Retainer.
type RetainerKind string

// The objects that can keep the data of a purged volume.
const (
	RetainerBackup   RetainerKind = "backup"
	RetainerClone    RetainerKind = "clone"
	RetainerMove     RetainerKind = "move"
	RetainerSnapshot RetainerKind = "snapshot"
)

// Retainer is an object that keeps data of a volume beyond its purge.
type Retainer struct {
	Kind RetainerKind
	// Name is the time of a backup, the ID of a move, or the name of a clone or snapshot.
	Name string
}

// listRetainers returns the retainers of volume, which is its record from before the purge, by kind and name.
func (l *Lifecycle) listRetainers(ctx context.Context, volume catalog.Volume) ([]Retainer, error) {
	snapshots, snapshotErr := l.config.Catalog.ListSnapshots(ctx, volume.ID)
	backupPins, pinErr := l.config.Catalog.ListBackupPins(ctx)
	volumes, volumeErr := l.config.Catalog.ListVolumes(ctx)
	if err := cmp.Or(snapshotErr, pinErr, volumeErr); err != nil {
		return nil, err
	}
	retainers := listClones(volume, volumes)
	moves := slices.Clone(volume.Imports)
	for _, snapshot := range snapshots {
		retainers, moves = append(retainers, Retainer{RetainerSnapshot, snapshot.Name}), append(moves, snapshot.Imports...)
	}
	for _, move := range moves {
		retainers = append(retainers, Retainer{RetainerMove, move.String()})
	}
	for _, pin := range backupPins {
		if pin.Volume == volume.ID && !pin.Root.IsZero() {
			retainers = append(retainers, Retainer{RetainerBackup, pin.BackupTime.String()})
		}
	}
	slices.SortFunc(retainers, func(a, b Retainer) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name)) })
	return slices.Compact(retainers), nil
}

// listClones returns the clones of source, and their clones. That includes deleted ones, and purged ones that have snapshots.
func listClones(source catalog.Volume, volumes []catalog.Volume) (clones []Retainer) {
	bySourceID := map[string][]catalog.Volume{}
	for _, volume := range volumes {
		sourceID, _, _ := strings.Cut(volume.Origin, "/")
		bySourceID[sourceID] = append(bySourceID[sourceID], volume)
	}
	for pending := bySourceID[source.ID.String()]; len(pending) > 0; pending = pending[1:] {
		clones = append(clones, Retainer{RetainerClone, pending[0].Name})
		pending = append(pending, bySourceID[pending[0].ID.String()]...)
	}
	return clones
}
