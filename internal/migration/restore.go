package migration

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/migration/registry"
	"github.com/varve-storage/varve/internal/retry"
)

const (
	confirmationInterval = time.Second
	// maxListedImportCount keeps the list of imports within transport.MaxMessageSize.
	maxListedImportCount = 10_000
)

// confirmOwnership returns at once unless the catalog was restored from a backup. Such a
// catalog may have volumes that moved away later, so none attaches until all peers have answered.
func (s *Service) confirmOwnership(ctx context.Context) error {
	for {
		isUnconfirmed, err := s.Catalog.IsOwnershipUnconfirmed(ctx)
		if err != nil || !isUnconfirmed {
			return err
		}
		if s.Members.GetSnapshot().SelectOwner(uint64(catalog.UnconfirmedMove)) == s.Self {
			if err := s.applyImportsOfPeers(ctx); err != nil && ctx.Err() == nil {
				s.Logger.Warn("restored volumes cannot be attached until every peer has answered or is unpaired", "error", err)
			}
		}
		if err := retry.Sleep(ctx, confirmationInterval); err != nil {
			return err
		}
	}
}

func (s *Service) applyImportsOfPeers(ctx context.Context) error {
	peers, err := s.Registry.ListPeers(ctx)
	if err == nil {
		err = s.Registry.CheckExpectedPeers(ctx, peers)
	}
	if err != nil {
		return err
	}
	for _, peer := range peers {
		imports, err := callPeer[[]registry.Move](ctx, s, peer.Name, importsMethod, struct{}{})
		if err != nil {
			return err
		}
		if _, err := mapConcurrently(imports, func(imported registry.Move) (struct{}, error) {
			return struct{}{}, s.adoptImport(ctx, peer.Name, imported)
		}); err != nil {
			return err
		}
	}
	return s.Catalog.ConfirmOwnership(ctx)
}

// handleImports returns the newest moves that this cluster has imported from peer.
func (s *Service) handleImports(ctx context.Context, peer string, _ struct{}) ([]registry.Move, error) {
	moves, err := s.Registry.ListMoves(ctx, false)
	if err != nil {
		return nil, err
	}
	// An offer from before the restore must not be imported after this answer.
	for _, move := range moves {
		if checkParty(move, peer, registry.Incoming) == nil {
			if _, err := s.refuseMove(ctx, peer, move.ID, "the source's catalog was restored from a backup"); err != nil {
				return nil, err
			}
		}
	}
	moves, err = s.Registry.ListMoves(ctx, true)
	moves = slices.DeleteFunc(moves, func(move registry.Move) bool {
		return checkParty(move, peer, registry.Incoming) != nil || !move.State.IsImported()
	})
	slices.SortFunc(moves, func(a, b registry.Move) int { return cmp.Compare(b.ImportedAt, a.ImportedAt) })
	return moves[:min(len(moves), maxListedImportCount)], err
}

// adoptImport rebuilds this side of a move from the destination's record, and removes the volume.
func (s *Service) adoptImport(ctx context.Context, peer string, imported registry.Move) error {
	rebuilt := imported
	rebuilt.Direction, rebuilt.Peer, rebuilt.Volume, rebuilt.Pins = registry.Outgoing, peer, imported.SourceVolume, nil
	var steps []catalog.Option
	if !imported.State.NeedsSource() {
		rebuilt.State = registry.Releasing
	} else {
		for _, root := range []block.Hash{imported.Root, imported.HeatRoot} {
			pin := newSourcePin(rebuilt, id.NewRandom[id.Pin](), root)
			rebuilt.Pins, steps = append(rebuilt.Pins, pin.ID), append(steps, catalog.AddPin(pin))
		}
	}
	if _, err := s.Registry.UpdateMove(ctx, imported.ID, func(move *registry.Move) error {
		restored := *move
		if restored.State == rebuilt.State {
			return registry.ErrUnchanged
		}
		*move = rebuilt
		move.Pins, move.Imports = slices.Concat(restored.Pins, rebuilt.Pins), restored.Imports
		return requireState(&restored, "", registry.Warming, registry.Leaving, registry.Aborting, registry.Hydrating)
	}, steps...); err != nil {
		return err
	}
	record, err := s.Catalog.GetVolume(ctx, imported.SourceVolume)
	if errors.Is(err, catalog.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	s.Logger.Warn("removing a restored volume that another cluster owns", "volume", record.Name, "cluster", peer)
	return s.Catalog.RemoveVolume(ctx, record)
}
