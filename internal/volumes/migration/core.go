package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/migration/gateway"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// core has what the parts of a Service share.
type core struct{ Config }

func (s *core) readTime() clock.Timestamp { return s.Clock.ReadInterval().Midpoint() }

// isCoordinator reports whether this node does the work that concerns all moves.
func (s *core) isCoordinator() bool {
	return s.Members.GetSnapshot().SelectCoordinator(uint64(catalog.UnconfirmedMove)) == s.Self
}

// checkMovesReplayed must precede any decision about a move.
func (s *core) checkMovesReplayed(ctx context.Context) error {
	isReplaying, err := s.Registry.IsReplaying(ctx)
	if isReplaying {
		return fmt.Errorf("%w: the catalog of cluster %q was restored, and waits until every node and peer has answered or is removed", ErrWrongState, s.Cluster)
	}
	return err
}

// checkRestoreConfirmed must precede the start of a move.
func (s *core) checkRestoreConfirmed(ctx context.Context) error {
	restore, err := s.Catalog.GetRestore(ctx)
	if restore.IsUnconfirmed {
		return fmt.Errorf("%w: the catalog of cluster %q was restored, and no move starts until its volumes are confirmed; see its status", ErrWrongState, s.Cluster)
	}
	return err
}

// getPeerMove returns a move that peer takes part in. Any other move is unknown to it.
func (s *core) getPeerMove(ctx context.Context, peer string, moveID id.Move, direction registry.Direction) (registry.Move, error) {
	move, err := s.Registry.GetMove(ctx, moveID)
	if err == nil {
		err = checkParty(move, peer, direction)
	}
	return move, err
}

func checkParty(move registry.Move, peer string, direction registry.Direction) error {
	if move.Peer != peer || move.Direction != direction {
		return fmt.Errorf("%w %s", registry.ErrUnknownMove, move.ID)
	}
	return nil
}

func (s *core) openIndex(ctx context.Context, root block.Hash, imports []id.Move, options pool.GetOptions) (*timeindex.Index, error) {
	return s.Index.WithGetOptions(options).Open(ctx, timeindex.CombineBlocks(s.Gateway.OpenReader(imports, gateway.PriorityDemand), s.Pool), root)
}

// requireState returns registry.ErrUnchanged unless move has one of the expected states.
func requireState(move *registry.Move, expected ...registry.State) error {
	if !slices.Contains(expected, move.State) {
		return registry.ErrUnchanged
	}
	return nil
}

func ignoreUnchanged(err error) error {
	if errors.Is(err, registry.ErrUnchanged) {
		return nil
	}
	return err
}

// mapConcurrently converts all items, whether or not some fail, and joins the errors in order.
func mapConcurrently[Item, Result any](items []Item, convert func(Item) (Result, error)) ([]Result, error) {
	results, errs := make([]Result, len(items)), make([]error, len(items))
	var group errgroup.Group
	group.SetLimit(commandConcurrency)
	for index, item := range items {
		group.Go(func() error {
			results[index], errs[index] = convert(item)
			return nil
		})
	}
	return results, errors.Join(group.Wait(), errors.Join(errs...))
}

// runConcurrently is mapConcurrently for an operation without a result.
func runConcurrently[Item any](items []Item, operation func(Item) error) error {
	_, err := mapConcurrently(items, func(item Item) (struct{}, error) { return struct{}{}, operation(item) })
	return err
}

// newTransition returns a mutation that replaces any of the previous states with next.
func newTransition(next registry.State, previous ...registry.State) func(*registry.Move) error {
	return func(move *registry.Move) error {
		err := requireState(move, previous...)
		move.State = next
		return err
	}
}

// saveOutcome records the stage of an imported move, and before it the grant or the standby that a switch-over has created.
func (s *core) saveOutcome(ctx context.Context, move registry.Move, stage handover.Stage) error {
	if move.IsSwitchOver {
		if err := s.Standbys.SaveFeeds(ctx, move.Name); err != nil {
			return err
		}
	}
	return s.Handovers.SaveOutcome(ctx, move, stage)
}

func (s *core) waitForOutcome(ctx context.Context, moveID id.Move) (registry.Move, error) {
	return s.Registry.WaitForMove(ctx, moveID, func(move registry.Move) bool { return move.State.IsImported() || move.State == registry.Aborted })
}

// markAborted applies to a move whose outcome is not an import.
func (s *core) markAborted(move *registry.Move, reason string) error {
	move.Reason, move.EndedAt = reason, s.readTime()
	return newTransition(registry.Aborted, "", registry.Warming, registry.Leaving, registry.Aborting)(move)
}

func (s *core) completeMove(ctx context.Context, move registry.Move) error {
	_, err := s.Registry.UpdateMove(ctx, move.ID, func(move *registry.Move) error {
		move.EndedAt = s.readTime()
		return newTransition(registry.Completed, registry.Releasing)(move)
	})
	return err
}

func (s *core) abortHydration(moveID id.Move, reason string) catalog.Option {
	return s.Registry.ChangeMove(moveID, func(move *registry.Move) error {
		move.Reason, move.EndedAt, move.IsIncomplete = reason, s.readTime(), true
		return newTransition(registry.Aborted, registry.Hydrating)(move)
	})
}

func (s *core) markRestored(ctx context.Context, move registry.Move, restoreTime clock.Timestamp) error {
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

func (s *core) newNameConflictError(name string) error {
	return fmt.Errorf("%w: cluster %q has a volume %q, which may be deleted; delete and purge it there first", volume.ErrExists, s.Cluster, name)
}
