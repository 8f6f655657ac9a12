package registry

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
)

// maxManifestSnapshotCount keeps a manifest within a catalog record and a message.
const maxManifestSnapshotCount = 8192

// Manifest is what a move handed over. Both clusters keep it, so that either can return it
// to the other after a restore. Field names are part of the stored format.
type Manifest struct {
	Volume    catalog.Volume
	Snapshots []catalog.Snapshot `cbor:",omitempty"`
	// IsTruncated means that Snapshots lacks the oldest ones.
	IsTruncated bool `cbor:",omitempty"`
}

// NewManifest keeps the newest maxManifestSnapshotCount snapshots.
func NewManifest(record catalog.Volume, snapshots []catalog.Snapshot) *Manifest {
	snapshots = slices.SortedFunc(slices.Values(snapshots), func(a, b catalog.Snapshot) int { return cmp.Compare(b.Time, a.Time) })
	return &Manifest{Volume: record, Snapshots: snapshots[:min(len(snapshots), maxManifestSnapshotCount)], IsTruncated: len(snapshots) > maxManifestSnapshotCount}
}

// GetManifest returns nil for a move that has none.
func (r *Registry) GetManifest(ctx context.Context, moveID id.Move) (*Manifest, error) {
	record, err := r.manifests.Get(ctx, moveID.String())
	if errors.Is(err, catalog.ErrNotFound) {
		err = nil
	}
	return record.Value, err
}

// SetManifest is a transaction step that stores manifest, unless that is nil.
func (r *Registry) SetManifest(moveID id.Move, manifest *Manifest) catalog.Option {
	if manifest == nil {
		return func(*catalog.Transaction) error { return nil }
	}
	return r.manifests.PutRecord(moveID.String(), manifest)
}
