package migration

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const hashesPerPresenceCheck = 16384

// checkManifestBlocks returns the part of manifest to import, or nil, and a root of that part which lacks blocks, or zero.
func (m *merger) checkManifestBlocks(ctx context.Context, remote registry.Move, manifest *registry.Manifest) (_ *registry.Manifest, incompleteRoot block.Hash, err error) {
	switch {
	case manifest == nil:
	case !remote.State.NeedsSource():
		if manifest, err = m.removeCollectedRoots(ctx, *manifest); manifest != nil {
			incompleteRoot, err = m.findIncompleteRoot(ctx, *manifest)
		}
	case remote.ID == m.deriveUnverifiedMoveID(remote):
		manifest, err = m.removeUnservedRoots(ctx, remote, *manifest)
	}
	return manifest, incompleteRoot, err
}

// removeCollectedRoots returns manifest without the snapshots whose root this cluster lacks, or nil if it lacks the volume's.
func (m *merger) removeCollectedRoots(ctx context.Context, manifest registry.Manifest) (*registry.Manifest, error) {
	if isStored, err := m.isRootStored(ctx, manifest.Volume.Root); !isStored {
		return nil, err
	}
	remaining := registry.Manifest{Volume: manifest.Volume}
	for _, snapshot := range manifest.Snapshots {
		isStored, err := m.isRootStored(ctx, snapshot.Root)
		if err != nil {
			return nil, err
		}
		if isStored {
			remaining.Snapshots = append(remaining.Snapshots, snapshot)
		}
	}
	return &remaining, nil
}

// isRootStored fails, so that the merge is repeated, while only nodes that are down or are not asked can have root.
// A catalog restore follows the loss of disks, so those can have the last copy.
func (m *merger) isRootStored(ctx context.Context, root block.Hash) (bool, error) {
	_, err := m.Pool.Get(ctx, root, pool.GetOptions{AbsenceCheck: pool.AcceptAbsence})
	if errors.Is(err, pool.ErrNotFound) {
		return false, m.straysErr
	}
	return err == nil, err
}

// findIncompleteRoot returns a root of manifest that retains a block which this cluster and the sources of imports lack, or zero.
// It checks the volume's root first, and fails as isRootStored does.
func (m *merger) findIncompleteRoot(ctx context.Context, manifest registry.Manifest, imports ...id.Move) (block.Hash, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var batch []block.Hash
	checkBatch := func() {
		if err := m.checkBlocksStored(ctx, batch, imports); err != nil {
			cancel(err)
		}
		batch = nil
	}
	visitHash := func(hash block.Hash) {
		if batch = append(batch, hash); len(batch) == hashesPerPresenceCheck {
			checkBatch()
		}
	}
	walker := m.Index.WithGetOptions(pool.GetOptions{AbsenceCheck: pool.AcceptAbsence}).NewWalker(m.Pool, visitHash, visitHash)
	if len(imports) > 0 {
		walker = m.Index.NewWalker(m.Gateway.OpenReader(imports, gateway.PriorityIndex), visitHash, visitHash)
	}
	for _, root := range append([]block.Hash{manifest.Volume.Root}, listSnapshotRoots(slices.Clone(manifest.Snapshots))...) {
		walkErr := walker.Walk(ctx, root)
		checkBatch()
		switch err := cmp.Or(context.Cause(ctx), walkErr); {
		case errors.Is(err, pool.ErrNotFound):
			return root, m.straysErr
		case err != nil:
			return block.Hash{}, err
		}
	}
	return block.Hash{}, nil
}

// removeUnservedRoots returns manifest without the snapshots that the source of remote cannot complete, or nil if that applies to the volume.
// It keeps those that rebuildSnapshot replaces. It creates the incoming move, through which it reads.
func (m *merger) removeUnservedRoots(ctx context.Context, remote registry.Move, manifest registry.Manifest) (*registry.Manifest, error) {
	if _, err := m.createIncomingMove(ctx, remote.Peer, remote.PeerIdentity, remote.Proposal, catalog.RequireRestore(m.restore)); err != nil {
		return nil, err
	}
	var rebuiltSnapshots []catalog.Snapshot // Their blocks are new, or verified with the volume's root.
	for {
		root, err := m.findIncompleteRoot(ctx, manifest, remote.ID)
		if err != nil || root == manifest.Volume.Root {
			return nil, err
		}
		if root.IsZero() {
			manifest.Snapshots = registry.NewManifest(manifest.Volume, slices.Concat(manifest.Snapshots, rebuiltSnapshots)).Snapshots
			return &manifest, nil
		}
		for _, snapshot := range manifest.Snapshots {
			if snapshot.Root != root || !isRestorable(manifest.Volume, snapshot.Time) {
				continue
			}
			switch rebuilt, err := m.rebuildSnapshot(ctx, remote.ID, manifest.Volume.Root, snapshot); {
			case err == nil:
				rebuiltSnapshots = append(rebuiltSnapshots, rebuilt)
			case errors.Is(err, timeindex.ErrBeforeHorizon), errors.Is(err, pool.ErrFull): // No garbage is collected until the merge has ended.
			default:
				return nil, err
			}
		}
		manifest.Snapshots = slices.DeleteFunc(slices.Clone(manifest.Snapshots), func(snapshot catalog.Snapshot) bool { return snapshot.Root == root })
	}
}

func isRestorable(sealed catalog.Volume, instant clock.Timestamp) bool {
	return isRetained(sealed, instant) && instant <= sealed.PublishedTime &&
		!slices.ContainsFunc(sealed.AmbiguousTimes, func(ambiguous clock.Interval) bool { return ambiguous.Contains(instant) })
}

// rebuildSnapshot returns snapshot with a new root, of the state that volumeRoot has at snapshot.Time. It gets another name
// unless the roots are equal, because after a clock step a snapshot of the present need not be the state at its time.
func (m *merger) rebuildSnapshot(ctx context.Context, moveID id.Move, volumeRoot block.Hash, snapshot catalog.Snapshot) (catalog.Snapshot, error) {
	if err := m.Pool.RefreshGeneration(ctx); err != nil {
		return snapshot, err
	}
	index, err := m.openIndex(ctx, volumeRoot, []id.Move{moveID}, pool.GetOptions{})
	if err != nil {
		return snapshot, err
	}
	view, err := index.GetViewAt(ctx, snapshot.Time)
	if err != nil {
		return snapshot, err
	}
	if index, err = m.openIndex(ctx, block.Hash{}, []id.Move{moveID}, pool.GetOptions{}); err != nil {
		return snapshot, err
	}
	update, err := index.Prepare(ctx, timeindex.Change{Time: snapshot.Time, RestoreTo: view})
	if err == nil && update.Root != snapshot.Root {
		snapshot.Name = formatRecoveredName(snapshot.Name, id.Move(derivePinID(moveID, snapshot.Name))) // Truncated names stay distinct.
		snapshot.Root, snapshot.SizeBytes = update.Root, view.SizeBytes()
	}
	return snapshot, err
}

// lacksSnapshots reports whether a snapshot of handedOver is absent from manifest, or has another name in it.
func lacksSnapshots(manifest, handedOver *registry.Manifest) bool {
	isPresent := map[string]bool{}
	for _, snapshot := range manifest.Snapshots {
		isPresent[snapshot.Name] = true
	}
	return slices.ContainsFunc(handedOver.Snapshots, func(snapshot catalog.Snapshot) bool { return !isPresent[snapshot.Name] })
}

// checkBlocksStored transfers only the blocks that no owner confirms. Generation 0 changes no stamp.
func (m *merger) checkBlocksStored(ctx context.Context, hashes []block.Hash, imports []id.Move) error {
	copyCounts, err := m.Pool.RaiseStamps(ctx, hashes, 0)
	if err != nil {
		return err
	}
	var unconfirmed []block.Hash
	for index, copyCount := range copyCounts {
		if copyCount == 0 {
			unconfirmed = append(unconfirmed, hashes[index])
		}
	}
	if unconfirmed, err = m.Gateway.ListAbsentAtSources(ctx, imports, unconfirmed); err != nil {
		return err
	}
	return m.Pool.GetManyEncoded(ctx, unconfirmed, pool.GetOptions{AbsenceCheck: pool.AcceptAbsence}, func(int, block.Encoded) {})
}
