package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// expiryMargin exceeds the difference between the cluster times of two paired clusters.
const expiryMargin = time.Minute

// lostMove is a move whose outcome a restored catalog lacks.
type lostMove struct {
	// Record is this cluster's side of it, with the stage to replay. That is handover.StageOffered if nothing shows the outcome.
	handover.Record
	// recordedStage is what this cluster knows without its peer.
	recordedStage handover.Stage
	// isPeerGone means that the peer is unpaired or destroyed, or that another cluster has its name.
	isPeerGone bool
}

// replayer gives a restored catalog the moves that it has lost.
type replayer struct {
	*core
	source          *source
	destination     *destination
	hydrator        *hydrator
	historyExchange *historyExchange
	claimLog        *claimLog
}

// replayMoves gives the catalog the moves that it has lost, from the handover records of its nodes and of the peers that answer.
// It fails unless all have answered or, if onlyPeer is set, unless the moves with that peer are replayed.
func (s *replayer) replayMoves(ctx context.Context, restore catalog.Restore, onlyPeer string) error {
	if err := errors.Join(s.markOpenMoves(ctx, restore), s.Handovers.FetchFromAllNodes(ctx)); err != nil {
		return err
	}
	if err := errors.Join(s.replayStandbyEvents(ctx, restore), s.claimLog.replayClaims(ctx, restore)); err != nil {
		return err
	}
	lostMoves, waitingMoves, waitErr := s.listLostMoves(ctx, restore, onlyPeer)
	var arrivals, departures []lostMove
	for _, lost := range lostMoves {
		if lost.Move.Direction == registry.Incoming {
			arrivals = append(arrivals, lost)
		} else {
			departures = append(departures, lost)
		}
	}
	var check blockCheck
	if slices.ContainsFunc(arrivals, func(lost lostMove) bool { return lost.Stage >= handover.StageImported }) {
		check = s.newBlockCheck(ctx)
	}
	arrivalErrs, _ := mapConcurrently(arrivals, func(lost lostMove) (error, error) {
		return ignoreUnchanged(s.replayArrival(ctx, restore, lost, check)), nil
	})
	for index, lost := range arrivals {
		waitingMoves[lost.Move.ID] = arrivalErrs[index] != nil
	}
	return errors.Join(waitErr, errors.Join(arrivalErrs...), runConcurrently(departures, func(lost lostMove) error {
		return ignoreUnchanged(s.replayDeparture(ctx, restore, lost, waitingMoves))
	}))
}

// markOpenMoves sets the RestoreTime of the moves that are open in the backup.
func (s *replayer) markOpenMoves(ctx context.Context, restore catalog.Restore) error {
	open, err := s.Registry.ListMoves(ctx, false)
	return errors.Join(err, runConcurrently(open, func(move registry.Move) error {
		if err := s.markRestored(ctx, move, cmp.Or(move.RestoreTime, restore.Time)); err != nil || move.State != registry.Hydrating {
			return err
		}
		// A backup of version.Cluster1 copies the pins after the move, and lacks them if it was released in between.
		_, err := mapConcurrently(move.Pins, func(pinID id.Pin) (catalog.Pin, error) { return s.Catalog.GetPin(ctx, pinID) })
		if errors.Is(err, catalog.ErrNotFound) {
			_, err = s.source.startRelease(ctx, move.ID)
		}
		return err
	}))
}

// listLostMoves returns the moves that can be replayed, and the set of those that wait for their peer. The error names those peers.
func (s *replayer) listLostMoves(ctx context.Context, restore catalog.Restore, onlyPeer string) (lostMoves []lostMove, isWaiting map[id.Move]bool, _ error) {
	histories, waitErr := s.fetchHistories(ctx, restore, onlyPeer)
	peers, peersErr := s.Registry.ListPeers(ctx) // The requests have recorded their catalog IDs.
	own, ownErr := s.historyExchange.listRecords(ctx, true)
	isKept, keptErr := s.findKeptMoves(ctx, restore)
	if err := errors.Join(peersErr, ownErr, keptErr); err != nil {
		return nil, nil, err
	}
	remoteStages, isWaiting := map[id.Move]handover.Stage{}, map[id.Move]bool{}
	for _, peer := range peers {
		for _, remote := range histories[peer.Name].Records {
			record, isKnown := own[remote.Move.ID]
			if record.Stage == handover.StageNone && (!isKnown || record.Move.Peer == peer.Name) && id.ValidateName(remote.Move.Name) == nil {
				own[remote.Move.ID] = handover.Record{Move: adoptMove(remote.Move, peer, record.Move)}
			}
			if own[remote.Move.ID].Move.Peer == peer.Name {
				remoteStages[remote.Move.ID] = remote.Stage
			}
		}
	}
	missingPeers := map[string]bool{}
	for moveID, record := range own {
		peer := record.Move.Peer
		answer, hasAnswered := histories[peer]
		isPaired := slices.ContainsFunc(peers, func(paired registry.Peer) bool { return paired.Name == peer })
		lost := lostMove{Record: record, recordedStage: record.Stage}
		lost.isPeerGone = slices.Contains(restore.DestroyedPeers, peer) || record.Move.IsPeerReplaced(peers) ||
			!isPaired && (slices.Contains(restore.UnpairedPeers, peer) || record.Stage == handover.StageAborted)
		switch {
		case isKept(record.Move):
		case !lost.isPeerGone && !hasAnswered || onlyPeer != "" && peer != onlyPeer:
			if isWaiting[moveID] = true; !isPaired && !lost.isPeerGone {
				missingPeers[peer] = true
			}
		case lost.isPeerGone:
			lostMoves = append(lostMoves, lost)
		default:
			lost.Stage = resolveStage(record, remoteStages[moveID], answer.IsReplaying)
			lostMoves = append(lostMoves, lost)
		}
	}
	if onlyPeer != "" {
		return lostMoves, isWaiting, waitErr
	}
	if err := s.Registry.ExpectPeers(ctx, restore, slices.Collect(maps.Keys(missingPeers))); err != nil {
		return nil, nil, err
	}
	names, err := s.Registry.ListMissingPeers(ctx, peers)
	if len(names) > 0 {
		err = fmt.Errorf("%w: the backup lacks the peers %q; run `varve cluster pair`", registry.ErrNotPaired, names)
	}
	for _, peer := range peers {
		if _, hasAnswered := histories[peer.Name]; !hasAnswered && !slices.Contains(restore.DestroyedPeers, peer.Name) {
			waitErr = cmp.Or(waitErr, fmt.Errorf("cluster %q was paired during the replay", peer.Name))
		}
	}
	return lostMoves, isWaiting, errors.Join(waitErr, err)
}

// fetchHistories returns, by name, the answers of the peers that are not destroyed, or of onlyPeer.
func (s *replayer) fetchHistories(ctx context.Context, restore catalog.Restore, onlyPeer string) (map[string]history, error) {
	peers, peersErr := s.Registry.ListPeers(ctx)
	peers = slices.DeleteFunc(peers, func(peer registry.Peer) bool {
		return slices.Contains(restore.DestroyedPeers, peer.Name) || onlyPeer != "" && peer.Name != onlyPeer
	})
	answers, err := mapConcurrently(peers, func(peer registry.Peer) (*history, error) {
		answer, err := s.historyExchange.fetchHistory(ctx, peer.Name, restore.Time)
		if err != nil {
			return nil, err
		}
		return &answer, nil
	})
	histories := map[string]history{}
	for index, answer := range answers {
		if answer != nil {
			histories[peers[index].Name] = *answer
		}
	}
	return histories, errors.Join(peersErr, err)
}

// findKeptMoves returns a function that reports whether the catalog has the outcome of a move, or had deleted it before the backup.
func (s *replayer) findKeptMoves(ctx context.Context, restore catalog.Restore) (func(registry.Move) bool, error) {
	moves, err := s.Registry.ListMoves(ctx, true)
	states, lastEndTimes := map[id.Move]registry.State{}, map[string]clock.Timestamp{}
	for _, move := range moves {
		if states[move.ID] = move.State; move.RestoreTime != restore.Time && move.EndedAt < restore.Time {
			lastEndTimes[move.Peer] = max(lastEndTimes[move.Peer], move.EndedAt)
		}
	}
	for peer := range lastEndTimes {
		expiryCount, countErr := s.Registry.GetExpiryCount(ctx, peer)
		if err = errors.Join(err, countErr); expiryCount == 0 {
			delete(lastEndTimes, peer)
		}
	}
	return func(move registry.Move) bool {
		if state, isKnown := states[move.ID]; isKnown {
			return state.IsImported() || state == registry.Aborted
		}
		return move.StartedAt.Add(expiryMargin) < lastEndTimes[move.Peer]
	}, err
}

// adoptMove returns this cluster's side of remote, the record of peer. restored is the move in the backup, or the zero Move.
func adoptMove(remote registry.Move, peer registry.Peer, restored registry.Move) registry.Move {
	move := restored
	if restored.State == "" {
		move = registry.Move{Proposal: remote.Proposal, Direction: registry.Incoming, Peer: peer.Name, PeerIdentity: peer.GetIdentity(), StartedAt: remote.StartedAt}
		if remote.Direction == registry.Incoming {
			move.Direction, move.Volume = registry.Outgoing, remote.SourceVolume
		}
	}
	move.IsSwitchOver = remote.IsSwitchOver
	move.Lineage, move.Epoch, move.Root, move.ImportedAt, move.IsAdopted = remote.Lineage, remote.Epoch, remote.Root, remote.ImportedAt, true
	return move
}

// resolveStage returns the outcome of a move whose peer has answered with remote. It returns
// handover.StageNone if neither cluster has offered or imported anything. Two replaying clusters get the same outcome.
func resolveStage(own handover.Record, remote handover.Stage, isPeerReplaying bool) handover.Stage {
	isIncoming := own.Move.Direction == registry.Incoming
	// The destination may have served the volume after its intent, and records a refusal before it reports one. Without any record it
	// may have lost it, and so accepts an offer that still stands. A replaying source has withdrawn its offers.
	isImported := remote >= handover.StageImported || !isIncoming && remote == handover.StageOffered ||
		isIncoming && remote != handover.StageAborted && (own.Stage == handover.StageOffered || remote == handover.StageOffered && !isPeerReplaying)
	switch {
	case own.Stage == handover.StageAborted, own.Stage == handover.StageReleased:
		return own.Stage
	case own.Stage == handover.StageOffered && !isImported:
		return handover.StageAborted
	case own.Stage == handover.StageNone && !isImported:
		return handover.StageNone
	case !isIncoming && own.Stage != handover.StageNone: // The source records a release before it ends the pins.
		return handover.StageImported
	case remote == handover.StageReleased, remote == handover.StageAborted, remote == handover.StageNone && !isPeerReplaying:
		return handover.StageReleased
	default:
		return handover.StageImported
	}
}

// loadLostManifest returns nil if neither cluster knows what a move has handed over. It records a manifest that only the peer has.
func (s *replayer) loadLostManifest(ctx context.Context, lost lostMove) (*registry.Manifest, error) {
	_, manifest, err := s.Handovers.GetIntent(ctx, lost.Move.ID)
	if err != nil || manifest != nil || lost.isPeerGone {
		return manifest, err
	}
	if manifest, err = s.historyExchange.fetchManifest(ctx, lost.Move); manifest != nil {
		err = s.Handovers.SaveIntent(ctx, lost.Move, manifest)
	}
	return manifest, err
}

// storeReplayedMove records the outcome of move, unless it has none, and then stores it in the catalog together with steps.
func (s *replayer) storeReplayedMove(ctx context.Context, restore catalog.Restore, lost lostMove, steps ...catalog.Option) error {
	if lost.Stage > max(lost.recordedStage, handover.StageOffered) {
		if err := s.Handovers.SaveOutcome(ctx, lost.Move, lost.Stage); err != nil {
			return err
		}
	}
	_, err := s.Catalog.Transact(ctx, append(steps, s.replaceMove(restore, lost.Move))...)
	return err
}

// replaceMove is the transaction step that gives a move without an outcome the state of replayed. The move keeps its pins.
func (s *replayer) replaceMove(restore catalog.Restore, replayed registry.Move) catalog.Option {
	replace := s.Registry.ChangeMove(replayed.ID, func(move *registry.Move) error {
		err := requireState(move, "", registry.Warming, registry.Leaving, registry.Aborting)
		pins := slices.Concat(move.Pins, replayed.Pins)
		*move = replayed
		move.Pins, move.RestoreTime = pins, restore.Time
		return err
	})
	return func(tx *catalog.Transaction) error { return cmp.Or(catalog.RequireRestore(restore)(tx), replace(tx)) }
}

// closeUnimportedMove replays a move that was aborted, was not offered, or has no known outcome.
func (s *replayer) closeUnimportedMove(ctx context.Context, restore catalog.Restore, lost lostMove) error {
	restored, err := s.Registry.GetMove(ctx, lost.Move.ID)
	switch isUnknown := errors.Is(err, registry.ErrUnknownMove); {
	case isUnknown && lost.Stage == handover.StageNone:
		return nil
	case isUnknown:
	case err != nil:
		return err
	case restored.Direction == registry.Incoming: // Its staged snapshots would fail the first GC cycle.
		if err := s.removeStagedSnapshots(ctx, restored); err != nil {
			return err
		}
	}
	move := &lost.Move
	move.State, move.Reason, move.IsUndecided = registry.Aborted, cmp.Or(move.Reason, reasonRestored), lost.Stage == handover.StageOffered
	move.ImportedAt, move.EndedAt = 0, restore.Time
	if lost.Stage == handover.StageNone { // The values of the peer must not raise an epoch here.
		move.Lineage, move.Epoch = 0, 0
	}
	return s.storeReplayedMove(ctx, restore, lost)
}
