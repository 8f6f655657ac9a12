package migration

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	minRetryDelay      = 20 * time.Millisecond
	maxRetryDelay      = 3 * time.Second
	failureLogInterval = time.Minute
)

// stepKey is the work that takes a move out of one state.
type stepKey struct {
	move  id.Move
	state registry.State
}

// driver runs this node's share of the open moves.
type driver struct {
	*core
	source      *source
	destination *destination
	hydrator    *hydrator
	steps       stepTracker
}

// driveMoves runs the current step of each open move that membership assigns to this node.
func (s *driver) driveMoves(ctx context.Context) error {
	var steps sync.WaitGroup
	defer steps.Wait()
	running := map[stepKey]context.CancelFunc{}
	for {
		membersChanged := s.Members.Changed()
		members := s.Members.GetSnapshot()
		moves, movesChanged := s.Registry.ListCachedMoves()
		assigned := map[stepKey]context.CancelFunc{}
		for _, move := range moves {
			if members.SelectCoordinator(uint64(move.ID)) != s.Self {
				continue
			}
			key := stepKey{move: move.ID, state: move.State}
			if assigned[key] = running[key]; assigned[key] == nil {
				var stepContext context.Context
				stepContext, assigned[key] = context.WithCancel(ctx)
				s.steps.addStep(key, move)
				steps.Go(func() { s.repeatStep(stepContext, key) })
			}
			delete(running, key)
		}
		for key, cancel := range running {
			cancel()
			s.steps.removeStep(key)
		}
		running = assigned
		select {
		case <-membersChanged:
		case <-movesChanged:
		case <-ctx.Done():
			return nil
		}
	}
}

// repeatStep returns once the move has left the state of key, or ctx has ended.
func (s *driver) repeatStep(ctx context.Context, key stepKey) {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for delay := minRetryDelay; ctx.Err() == nil; {
		move, err := s.Registry.GetMove(ctx, key.move)
		if err == nil && move.State != key.state {
			return
		}
		if err == nil {
			err = s.runStep(ctx, move)
		}
		s.steps.recordResult(key, err)
		if err != nil && retry.Sleep(ctx, delay) == nil {
			delay = min(2*delay, maxRetryDelay)
			failureLog.Do(func() {
				s.Logger.Warn("a step of a move failed and will be retried", "move", key.move, "volume", move.Name, "state", key.state, "error", err)
			})
		}
	}
}

func (s *driver) runStep(ctx context.Context, move registry.Move) error {
	type step = func(context.Context, registry.Move) error
	run := map[registry.Direction]map[registry.State]step{
		registry.Outgoing: {
			registry.Warming: s.source.expireWarming, registry.Leaving: s.source.handOverVolume, registry.Aborting: s.source.requestRefusal,
			registry.Hydrating: s.source.followDestination, registry.Releasing: s.source.finishRelease,
		},
		registry.Incoming: {
			registry.Warming: s.hydrator.warmUntilDecided, registry.Aborting: s.destination.discardRefusedMove,
			registry.Hydrating: s.hydrator.hydrateMove, registry.Releasing: s.hydrator.releaseSource,
		},
	}[move.Direction][move.State]
	if run == nil {
		return fmt.Errorf("this release cannot continue an %s move in state %q", move.Direction, move.State)
	}
	// A hydration decides nothing, and must be able to end although its source no longer exists.
	if move.Direction == registry.Outgoing || move.State == registry.Warming {
		if err := s.checkMovesReplayed(ctx); err != nil {
			return err
		}
	}
	s.Logger.Debug("running a step of a move", "move", move.ID, "volume", move.Name, "direction", move.Direction, "state", move.State)
	return run(ctx, move)
}
