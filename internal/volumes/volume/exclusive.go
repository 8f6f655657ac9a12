package volume

import (
	"cmp"
	"context"
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const maxOriginLength = 300

// requireExclusiveVolume fails the creation of a volume if another one that is not deleted has the stem of name,
// or if a purged one had name.
func (l *Lifecycle) requireExclusiveVolume(ctx context.Context, name string, isRequired bool) catalog.Option {
	if !isRequired {
		return func(*catalog.Transaction) error { return nil }
	}
	stem := id.GetNameStem(name)
	requireStem := catalog.RequireExclusively(stem, func() error {
		volumes, err := l.config.Catalog.ListVolumesByPrefix(ctx, stem)
		for _, other := range volumes {
			if other.Name != name && other.DeletedAt == 0 && id.GetNameStem(other.Name) == stem {
				return fmt.Errorf("%w: volume %q excludes the name %q", ErrExists, other.Name, name)
			}
		}
		return err
	})
	return func(tx *catalog.Transaction) error {
		return cmp.Or(catalog.RequireUnretiredName(name, ErrExists)(tx), requireStem(tx))
	}
}

func formatSnapshotPath(volumeName, name string) string { return volumeName + "/" + name }

// CreateExclusiveSnapshot is CreateSnapshot, but fails if any volume has another snapshot
// that is not deleted and has the stem of name, or if a soft-deleted snapshot of this volume had name. The snapshot keeps origin.
func (s *Snapshots) CreateExclusiveSnapshot(ctx context.Context, volumeName, name, origin string, at Instant) (Snapshot, error) {
	if len(origin) > maxOriginLength {
		return Snapshot{}, fmt.Errorf("%w: origin has %d bytes, expected at most %d", ErrInvalidArgument, len(origin), maxOriginLength)
	}
	stem := id.GetNameStem(name)
	return s.createSnapshot(ctx, catalog.Snapshot{Name: name, Origin: origin}, volumeName, at, catalog.RequireUnretiredName(formatSnapshotPath(volumeName, name), ErrExists), catalog.RequireExclusively(stem, func() error {
		snapshots, err := s.config.Catalog.ListSnapshots(ctx, 0)
		for _, other := range snapshots {
			if other.DeletedAt == 0 && id.GetNameStem(other.Name) == stem {
				return fmt.Errorf("%w: snapshot %q excludes the name %q", ErrExists, other.Name, name)
			}
		}
		return err
	}))
}
