// Package registry stores the peers and the moves of a cluster in the catalog.
//
// Invariants:
//   - A final state never changes, and only DeleteOutcomes deletes its record.
//   - The pins of a move exist exactly while its state needs the source.
//   - Nodes watch only peers and open moves.
package registry

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

var (
	// ErrNotPaired reports a cluster that has no Peer record.
	ErrNotPaired = transport.NewError(0x0801, "clusters are not paired")
	// ErrUnknownMove reports a move that has no record.
	ErrUnknownMove = transport.NewError(0x0802, "unknown move")
	// ErrUnchanged is returned by the mutate of UpdateMove to keep the record as it is.
	ErrUnchanged = errors.New("move is unchanged")
)

const (
	openCollection     = "move"
	closedCollection   = "move-outcome"
	manifestCollection = "move-manifest"
)

// Registry is safe for concurrent use.
type Registry struct {
	catalog       *catalog.Catalog
	peers         *catalog.Collection[Peer]
	expectedPeers *catalog.Collection[string]
	open, closed  *catalog.Collection[Move]
	progress      *catalog.Collection[Progress]
	manifests     *catalog.Collection[*Manifest]
	manifestPages *catalog.Collection[[]catalog.Snapshot]
	expiryCounts  *catalog.Collection[uint64]

	mutex       sync.RWMutex
	cachedPeers map[string]catalog.Record[Peer]
	cachedMoves map[id.Move]Move
	changed     chan struct{}
}

// New returns the registry in a catalog.
func New(metadata *catalog.Catalog) *Registry {
	return &Registry{
		catalog:       metadata,
		peers:         catalog.NewCollection[Peer](metadata, catalog.PeerCollection),
		expectedPeers: catalog.NewCollection[string](metadata, catalog.ExpectedPeerCollection),
		open:          catalog.NewCollection[Move](metadata, openCollection),
		closed:        catalog.NewCollection[Move](metadata, closedCollection),
		progress:      catalog.NewCollection[Progress](metadata, "move-progress"),
		manifests:     catalog.NewCollection[*Manifest](metadata, manifestCollection),
		manifestPages: catalog.NewCollection[[]catalog.Snapshot](metadata, manifestPageCollection),
		expiryCounts:  catalog.NewCollection[uint64](metadata, "move-expiries"),
		changed:       make(chan struct{}),
	}
}

// Run keeps the cache of peers and open moves current until ctx ends.
func (r *Registry) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return r.peers.Watch(ctx, "", func(records map[string]catalog.Record[Peer]) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.cachedPeers = maps.Clone(records)
		})
	})
	group.Go(func() error {
		return r.open.Watch(ctx, "", func(records map[string]catalog.Record[Move]) {
			moves := make(map[id.Move]Move, len(records))
			for _, record := range records {
				moves[record.Value.ID] = record.Value
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			close(r.changed)
			r.cachedMoves, r.changed = moves, make(chan struct{})
		})
	})
	return group.Wait()
}

// ListCachedMoves returns the open moves as last observed, and a channel that is closed when they change.
func (r *Registry) ListCachedMoves() ([]Move, <-chan struct{}) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.Collect(maps.Values(r.cachedMoves)), r.changed
}

// GetCachedMove is GetMove, but may return an earlier state of an open move, without asking the catalog.
func (r *Registry) GetCachedMove(ctx context.Context, moveID id.Move) (Move, error) {
	r.mutex.RLock()
	move, isCached := r.cachedMoves[moveID]
	r.mutex.RUnlock()
	if isCached {
		return move, nil
	}
	return r.GetMove(ctx, moveID)
}

// GetMove returns the current record of a move, or ErrUnknownMove.
func (r *Registry) GetMove(ctx context.Context, moveID id.Move) (Move, error) {
	record, err := r.getMoveRecord(ctx, moveID)
	return record.Value, err
}

func (r *Registry) getMoveRecord(ctx context.Context, moveID id.Move) (catalog.Record[Move], error) {
	record, err := r.open.Get(ctx, moveID.String())
	if errors.Is(err, catalog.ErrNotFound) {
		record, err = r.closed.Get(ctx, moveID.String())
	}
	if errors.Is(err, catalog.ErrNotFound) {
		err = fmt.Errorf("%w %s", ErrUnknownMove, moveID)
	}
	return record, err
}

// ListMoves returns the open moves, and with includeClosed all others too.
func (r *Registry) ListMoves(ctx context.Context, includeClosed bool) ([]Move, error) {
	records, err := r.open.List(ctx, "")
	if err == nil && includeClosed {
		var closed []catalog.Record[Move]
		closed, err = r.closed.List(ctx, "")
		records = append(records, closed...)
	}
	moves := map[id.Move]Move{} // A move that closes between the two lists is in both.
	for _, record := range records {
		moves[record.Value.ID] = record.Value
	}
	return slices.Collect(maps.Values(moves)), err
}

// ListPeerMoves is ListMoves for the moves with one peer.
func (r *Registry) ListPeerMoves(ctx context.Context, peer string, includeClosed bool) ([]Move, error) {
	moves, err := r.ListMoves(ctx, includeClosed)
	return slices.DeleteFunc(moves, func(move Move) bool { return move.Peer != peer }), err
}

// IsReplaying reports whether the catalog was restored, and may still lack moves that its peers know.
func (r *Registry) IsReplaying(ctx context.Context) (bool, error) {
	restore, err := r.catalog.GetRestore(ctx)
	return restore.IsReplaying(), err
}

// WaitForMove returns the first record of a move that satisfies condition.
func (r *Registry) WaitForMove(ctx context.Context, moveID id.Move, condition func(Move) bool) (Move, error) {
	for {
		_, changed := r.ListCachedMoves()
		if move, err := r.GetMove(ctx, moveID); err != nil || condition(move) {
			return move, err
		}
		if err := notify.Wait(ctx, changed); err != nil {
			return Move{}, err
		}
	}
}

// ChangeMove is a transaction step that applies mutate to a move. mutate receives
// an empty State if there is no record, and may run several times.
func (r *Registry) ChangeMove(moveID id.Move, mutate func(*Move) error) catalog.Option {
	key := moveID.String()
	return func(tx *catalog.Transaction) error {
		record, isOpen, err := r.open.Read(tx, key)
		if err == nil && !isOpen {
			record, _, err = r.closed.Read(tx, key)
		}
		if err != nil {
			return err
		}
		move := record.Value
		if err := mutate(&move); err != nil {
			return err
		}
		if record.Value.State.IsFinal() {
			return ErrUnchanged
		}
		move.ID = moveID
		if err := r.enforceRefusalLimit(tx, record.Value.State, move); err != nil {
			return err
		}
		if !move.State.NeedsSource() {
			for _, pinID := range move.Pins {
				err = errors.Join(err, catalog.DeletePin(pinID)(tx))
			}
			move.Pins, move.Departed = nil, nil
		}
		if move.State.IsFinal() {
			return errors.Join(err, r.open.Remove(tx, key), r.progress.Remove(tx, key), r.closed.Write(tx, key, move))
		}
		return errors.Join(err, r.open.Write(tx, key, move))
	}
}

// UpdateMove runs ChangeMove and options as one transaction, and returns the resulting record.
func (r *Registry) UpdateMove(ctx context.Context, moveID id.Move, mutate func(*Move) error, options ...catalog.Option) (Move, error) {
	_, err := r.catalog.Transact(ctx, append([]catalog.Option{r.ChangeMove(moveID, mutate)}, options...)...)
	if err != nil && !errors.Is(err, ErrUnchanged) {
		return Move{}, err
	}
	return r.GetMove(ctx, moveID)
}

// RequireState fails a transaction with ErrUnchanged unless a move is open and has the expected state.
func (r *Registry) RequireState(moveID id.Move, expected State) catalog.Option {
	return func(tx *catalog.Transaction) error {
		record, _, err := r.open.Read(tx, moveID.String())
		if err == nil && record.Value.State != expected {
			return fmt.Errorf("%w: move %s is no longer %s", ErrUnchanged, moveID, expected)
		}
		return err
	}
}

// RequireNoImport fails a transaction with ErrUnchanged once a move is imported or closed.
func (r *Registry) RequireNoImport(moveID id.Move) catalog.Option {
	return func(tx *catalog.Transaction) error {
		record, _, openErr := r.open.Read(tx, moveID.String())
		_, isClosed, closedErr := r.closed.Read(tx, moveID.String())
		if isClosed || record.Value.State.IsImported() {
			return fmt.Errorf("%w: move %s has an outcome", ErrUnchanged, moveID)
		}
		return errors.Join(openErr, closedErr)
	}
}

// GetProgress returns the zero Progress for a move that has none.
func (r *Registry) GetProgress(ctx context.Context, moveID id.Move) (Progress, error) {
	record, err := r.progress.Get(ctx, moveID.String())
	if errors.Is(err, catalog.ErrNotFound) {
		err = nil
	}
	return record.Value, err
}

// SaveProgress returns ErrUnchanged if move has left its state.
func (r *Registry) SaveProgress(ctx context.Context, move Move, progress Progress) error {
	_, err := r.catalog.Transact(ctx, r.RequireState(move.ID, move.State), r.progress.PutRecord(move.ID.String(), progress))
	return err
}
