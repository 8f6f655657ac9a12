package migration

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// adoptImport brings an outgoing move to the state of remote, the destination's record of it.
func (m *merger) adoptImport(ctx context.Context, remote registry.Move) error {
	local := m.local[remote.ID]
	if remote.Direction != registry.Incoming || !remote.State.IsImported() || !local.State.NeedsSource() {
		return nil
	}
	if local.State == registry.Hydrating && !local.IsAdopted {
		return nil // It has its pins, and followDestination ends it.
	}
	manifest, err := m.fetchManifest(ctx, remote)
	if err != nil {
		return err
	}
	return m.storeAdoptedMove(ctx, remote, manifest)
}

// storeAdoptedMove stores the source's record of remote. manifest may be nil.
func (m *merger) storeAdoptedMove(ctx context.Context, remote registry.Move, manifest *registry.Manifest) error {
	adopted := registry.Move{
		Proposal: remote.Proposal, Direction: registry.Outgoing, Peer: remote.Peer, PeerIdentity: remote.PeerIdentity, Volume: remote.SourceVolume, State: registry.Completed,
		StartedAt: remote.StartedAt, ImportedAt: remote.ImportedAt, EndedAt: cmp.Or(remote.EndedAt, m.restore.Time),
		Root: remote.Root, RestoreTime: m.restore.Time, IsAdopted: true,
	}
	if err := m.Registry.StoreManifestPages(ctx, remote.ID, manifest); err != nil {
		return err
	}
	steps := []catalog.Option{catalog.RequireRestore(m.restore), m.Registry.SetManifest(remote.ID, manifest)}
	if remote.State.NeedsSource() && !remote.IsSourceReleased {
		if err := m.reopenHydration(ctx, &adopted, manifest); err != nil {
			return err
		}
		// The root is not pinned: if the destination was restored too, this cluster may have collected it.
		adopted.Pins = []id.Pin{id.Pin(adopted.ID)}
		steps = append(steps, catalog.SetPin(catalog.Pin{ID: adopted.Pins[0], Volume: adopted.Volume, Purpose: catalog.PinAllBlocks}))
	} else if local := m.local[remote.ID]; local.State == registry.Hydrating && checkParty(local, remote.Peer, registry.Outgoing) == nil {
		if err := m.removeOrphanedSnapshots(ctx, local.Volume); err != nil { // The move skips finishRelease.
			return err
		}
	}
	_, err := m.Registry.UpdateMove(ctx, remote.ID, func(move *registry.Move) error {
		restored := *move
		*move = adopted
		move.Pins = slices.Compact(slices.Sorted(slices.Values(slices.Concat(restored.Pins, adopted.Pins))))
		if restored.State == "" {
			return nil
		}
		return checkParty(restored, remote.Peer, registry.Outgoing)
	}, steps...)
	return err
}

// reopenHydration edits an adopted move so that it serves pulls.
func (m *merger) reopenHydration(ctx context.Context, move *registry.Move, manifest *registry.Manifest) error {
	move.State, move.EndedAt = registry.Hydrating, 0
	switch restored, err := m.Catalog.GetVolume(ctx, move.Volume); {
	case manifest != nil:
		move.Departed = &manifest.Volume
		if err := runConcurrently(manifest.Volume.Imports, func(earlierID id.Move) error {
			return m.rebuildEarlierMove(ctx, earlierID, *move, getLineage(manifest.Volume))
		}); err != nil {
			return err
		}
	case err == nil:
		move.Departed = &restored
	case !errors.Is(err, catalog.ErrNotFound):
		return err
	case !m.isVolumeLost:
		if err := m.rebuildEarlierMoveWithoutManifest(ctx, *move); err != nil {
			return err
		}
	}
	open, err := m.Registry.ListMoves(ctx, false)
	for _, earlier := range open {
		if earlier.Direction == registry.Incoming && earlier.State == registry.Hydrating && earlier.ImportedAt < move.ImportedAt {
			move.Imports = append(move.Imports, earlier.ID)
		}
	}
	return err
}
