package migration

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/paging"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	reasonRestored = "the source's catalog was restored from a backup"
	// movesPerPage keeps a list of moves within transport.MaxMessageSize.
	movesPerPage = 10_000
)

// historyRequest asks for one page of the moves between two clusters. Its sender was restored at RestoreTime.
type historyRequest struct {
	RestoreTime clock.Timestamp
	AfterKey    string
}

type historyPage struct {
	Moves []registry.Move
	// LastKey is empty on the last page.
	LastKey string
}

// fetchHistory returns peer's records of its moves with this cluster. Release 0.1.0 returns only its imports.
func (s *Service) fetchHistory(ctx context.Context, peer string, restoreTime clock.Timestamp) (moves []registry.Move, err error) {
	for request := (historyRequest{RestoreTime: restoreTime}); ; {
		page, err := callPeer[historyPage](ctx, s, peer, historyMethod, request)
		if errors.Is(err, transport.ErrUnknownMethod) {
			return callPeer[[]registry.Move](ctx, s, peer, importsMethod, struct{}{})
		}
		if moves = append(moves, page.Moves...); page.LastKey == "" {
			return moves, err
		}
		request.AfterKey = page.LastKey
	}
}

func (s *Service) handleHistory(ctx context.Context, peer string, request historyRequest) (page historyPage, err error) {
	arrivals, err := s.listArrivalsToAdopt(ctx, peer)
	if err != nil {
		return page, err
	}
	moves, err := s.listMovesOfRestoredPeer(ctx, peer, request.RestoreTime)
	for _, arrival := range arrivals { // The merge may have imported one since.
		if !slices.ContainsFunc(moves, func(move registry.Move) bool { return move.ID == arrival.ID }) {
			moves = append(moves, arrival)
		}
	}
	page.Moves, page.LastKey = paging.SelectPage(moves, func(move registry.Move) string { return move.ID.String() }, request.AfterKey, movesPerPage)
	return page, err
}

// handleImports returns the newest moves that this cluster has imported from a restored peer of release 0.1.0.
func (s *Service) handleImports(ctx context.Context, peer string, _ struct{}) ([]registry.Move, error) {
	moves, err := s.listMovesOfRestoredPeer(ctx, peer, s.readTime())
	moves = slices.DeleteFunc(moves, func(move registry.Move) bool { return move.Direction != registry.Incoming || !move.State.IsImported() })
	slices.SortFunc(moves, func(a, b registry.Move) int { return cmp.Compare(b.ImportedAt, a.ImportedAt) })
	return moves[:min(len(moves), movesPerPage)], err
}

// listMovesOfRestoredPeer first makes the messages that peer sent before its restore ineffective.
func (s *Service) listMovesOfRestoredPeer(ctx context.Context, peer string, restoreTime clock.Timestamp) ([]registry.Move, error) {
	isMerging, mergingErr := s.Registry.IsMerging(ctx)
	open, listErr := s.Registry.ListPeerMoves(ctx, peer, false)
	if err := errors.Join(mergingErr, listErr); err != nil {
		return nil, err
	}
	if err := runConcurrently(open, func(move registry.Move) error {
		err := s.markRestored(ctx, move, restoreTime)
		// A merging cluster has restarted too, and may yet learn that it has imported the move.
		if err == nil && move.Direction == registry.Incoming && move.State == registry.Warming && !isMerging {
			_, err = s.refuseMove(ctx, peer, move.ID, reasonRestored)
		}
		return err
	}); err != nil {
		return nil, err
	}
	moves, err := s.Registry.ListPeerMoves(ctx, peer, true)
	for index := range moves {
		moves[index].Departed = nil
	}
	// A merging cluster withdraws its offers.
	return slices.DeleteFunc(moves, func(move registry.Move) bool { return isMerging && !move.State.IsImported() }), err
}

func (s *Service) markRestored(ctx context.Context, move registry.Move, restoreTime clock.Timestamp) error {
	if move.RestoreTime == restoreTime {
		return nil
	}
	_, err := s.Registry.UpdateMove(ctx, move.ID, func(move *registry.Move) error {
		if move.State == "" {
			return registry.ErrUnchanged
		}
		move.RestoreTime = restoreTime
		return nil
	})
	return err
}

// fetchManifest returns nil if the peer of move has no manifest or no record of it, or is unpaired.
func (m *merger) fetchManifest(ctx context.Context, move registry.Move) (*registry.Manifest, error) {
	if !m.isKnownToPeer(move) {
		return nil, nil
	}
	manifest, err := callPeer[*registry.Manifest](ctx, m.Service, move.Peer, manifestMethod, move.ID)
	if errors.Is(err, transport.ErrUnknownMethod) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return manifest.JoinPages(func(index int) ([]catalog.Snapshot, error) {
		page, err := callPeer[[]catalog.Snapshot](ctx, m.Service, move.Peer, manifestPageMethod, manifestPageRequest{Move: move.ID, Index: uint(index)})
		if errors.Is(err, transport.ErrUnknownMethod) {
			err = nil
		}
		return page, err
	})
}

type manifestPageRequest struct {
	Move  id.Move
	Index uint
}

func (s *Service) handleManifest(ctx context.Context, peer string, moveID id.Move) (*registry.Manifest, error) {
	manifest, err := s.loadPeerManifest(ctx, peer, moveID)
	head, _ := manifest.SplitPages()
	return head, err
}

func (s *Service) handleManifestPage(ctx context.Context, peer string, request manifestPageRequest) ([]catalog.Snapshot, error) {
	manifest, err := s.loadPeerManifest(ctx, peer, request.Move)
	if _, pages := manifest.SplitPages(); request.Index < uint(len(pages)) {
		return pages[request.Index], err
	}
	return nil, err
}

func (s *Service) loadPeerManifest(ctx context.Context, peer string, moveID id.Move) (*registry.Manifest, error) {
	if manifest, err := s.findArrivalManifest(ctx, peer, moveID); manifest != nil || err != nil {
		return manifest, err
	}
	move, err := s.Registry.GetMove(ctx, moveID)
	if err := cmp.Or(err, checkParty(move, peer, move.Direction)); err != nil {
		return nil, err
	}
	return s.loadManifest(ctx, move)
}

// loadManifest returns nil if this cluster does not know what move has handed over.
func (s *Service) loadManifest(ctx context.Context, move registry.Move) (*registry.Manifest, error) {
	// The release stores the manifest before it removes the snapshots, so they are read first.
	snapshots, snapshotsErr := s.Catalog.ListSnapshots(ctx, move.Volume)
	stored, storedErr := s.Registry.GetManifest(ctx, move.ID)
	if err := errors.Join(snapshotsErr, storedErr); err != nil || stored != nil {
		return stored, err
	}
	sealed, err := s.buildOffer(ctx, move)
	if record := cmp.Or[*catalog.Volume](move.Departed, sealed.Volume); record != nil {
		return registry.NewManifest(*record, snapshots), err
	}
	return nil, err
}
