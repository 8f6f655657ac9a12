package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/paging"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	reasonRestored = "a catalog was restored from a backup"
	// movesPerPage keeps a list of moves within transport.MaxMessageSize.
	movesPerPage = 4000
)

// historyRequest asks for one page of the moves between two clusters. Its sender was restored at RestoreTime.
type historyRequest struct {
	RestoreTime clock.Timestamp
	AfterKey    string
}

// history is a cluster's side of its moves with another.
type history struct {
	Records []handover.Record
	// IsReplaying means that the cluster will still adopt the moves that only the other has recorded.
	IsReplaying bool
	// LastKey is empty on the last page.
	LastKey string
}

type manifestPageRequest struct {
	Move  id.Move
	Index uint
}

// historyExchange gives a restored cluster and its peers the records of their moves with each other.
type historyExchange struct {
	*core
	source      *source
	destination *destination
}

// listRecords returns the moves in the catalog. With includesNodes, a higher stage that this node has recorded replaces the catalog's.
func (s *historyExchange) listRecords(ctx context.Context, includesNodes bool) (records map[id.Move]handover.Record, err error) {
	var recorded []handover.Record
	if includesNodes {
		recorded, err = s.Handovers.ListRecords(ctx)
	}
	moves, movesErr := s.Registry.ListMoves(ctx, true)
	records = map[id.Move]handover.Record{}
	for _, move := range moves {
		records[move.ID] = handover.NewRecord(move)
	}
	for _, record := range recorded {
		if record.Stage > records[record.Move.ID].Stage {
			records[record.Move.ID] = record
		}
	}
	return records, cmp.Or(movesErr, err)
}

func (s *historyExchange) fetchHistory(ctx context.Context, peer string, restoreTime clock.Timestamp) (joined history, _ error) {
	for request := (historyRequest{RestoreTime: restoreTime}); ; {
		page, err := callPeer[history](ctx, s.core, peer, historyMethod, request)
		if errors.Is(err, transport.ErrUnknownMethod) {
			return history{}, fmt.Errorf("%w: cluster %q runs an earlier release, and must be upgraded", ErrPeerUnavailable, peer)
		}
		joined.Records, joined.IsReplaying = append(joined.Records, page.Records...), joined.IsReplaying || page.IsReplaying
		if request.AfterKey = page.LastKey; page.LastKey == "" {
			return joined, err
		}
	}
}

// handleHistory first makes the messages that peer sent before its restore ineffective.
func (s *historyExchange) handleHistory(ctx context.Context, peer string, request historyRequest) (page history, err error) {
	if page.IsReplaying, err = s.Registry.IsReplaying(ctx); page.IsReplaying {
		err = s.Handovers.FetchFromAllNodes(ctx)
	}
	open, listErr := s.Registry.ListPeerMoves(ctx, peer, false)
	if err := errors.Join(err, listErr); err != nil {
		return history{}, err
	}
	if err := runConcurrently(open, func(move registry.Move) error {
		err := s.markRestored(ctx, move, request.RestoreTime)
		// A replaying cluster has restarted too, and may yet learn that it has imported the move.
		if err == nil && move.Direction == registry.Incoming && !move.State.IsImported() && !page.IsReplaying {
			_, err = s.destination.refuseMove(ctx, peer, move.ID, reasonRestored)
		}
		return err
	}); err != nil {
		return history{}, err
	}
	all, err := s.listRecords(ctx, page.IsReplaying)
	records := slices.DeleteFunc(slices.Collect(maps.Values(all)), func(record handover.Record) bool { return record.Move.Peer != peer })
	page.Records, page.LastKey = paging.SelectPage(records, func(record handover.Record) string { return record.Move.ID.String() }, request.AfterKey, movesPerPage)
	return page, err
}

// fetchManifest returns nil if the peer of move has no manifest of it.
func (s *historyExchange) fetchManifest(ctx context.Context, move registry.Move) (*registry.Manifest, error) {
	manifest, err := callPeer[*registry.Manifest](ctx, s.core, move.Peer, manifestMethod, move.ID)
	if err != nil {
		return nil, err
	}
	return manifest.JoinPages(func(index int) ([]catalog.Snapshot, error) {
		return callPeer[[]catalog.Snapshot](ctx, s.core, move.Peer, manifestPageMethod, manifestPageRequest{Move: move.ID, Index: uint(index)})
	})
}

func (s *historyExchange) handleManifest(ctx context.Context, peer string, moveID id.Move) (*registry.Manifest, error) {
	manifest, err := s.loadPeerManifest(ctx, peer, moveID)
	head, _ := manifest.SplitPages()
	return head, err
}

func (s *historyExchange) handleManifestPage(ctx context.Context, peer string, request manifestPageRequest) ([]catalog.Snapshot, error) {
	manifest, err := s.loadPeerManifest(ctx, peer, request.Move)
	if _, pages := manifest.SplitPages(); request.Index < uint(len(pages)) {
		return pages[request.Index], err
	}
	return nil, err
}

// loadPeerManifest returns nil for a move that peer takes no part in.
func (s *historyExchange) loadPeerManifest(ctx context.Context, peer string, moveID id.Move) (*registry.Manifest, error) {
	isReplaying, err := s.Registry.IsReplaying(ctx)
	if isReplaying {
		err = s.Handovers.FetchFromAllNodes(ctx)
	}
	if err != nil {
		return nil, err
	}
	if recorded, manifest, err := s.Handovers.GetIntent(ctx, moveID); err != nil || manifest != nil && recorded.Peer == peer {
		return manifest, err
	}
	move, err := s.Registry.GetMove(ctx, moveID)
	if err = cmp.Or(err, checkParty(move, peer, move.Direction)); errors.Is(err, registry.ErrUnknownMove) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return s.source.loadManifest(ctx, move)
}
