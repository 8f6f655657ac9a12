package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

const (
	// abandonTimeout is how long after its warm-up a move waits for the cut-over command.
	abandonTimeout = 10 * time.Minute
	maxWarmTime    = 24 * time.Hour
	// maxVolumeCount bounds one command, and commandConcurrency the volumes that it works on at once.
	maxVolumeCount     = 1000
	commandConcurrency = 32
	// abortTimeTolerance exceeds the difference between the cluster times of two nodes.
	abortTimeTolerance = time.Second
)

// PrepareRequest starts the moves of several volumes to one peer.
type PrepareRequest struct {
	Names []string
	Peer  string
	// Namespace, unless it is empty, is the Kubernetes namespace that may adopt the volumes at Peer.
	Namespace string
	// WarmTime is the longest time until the caller commits.
	WarmTime       time.Duration
	SkipSpaceCheck bool
	// KeepsCopy is that of registry.Move.
	KeepsCopy bool
	// AbortTimes, unless it is nil, is what GetAbortTimes has returned to the caller. Any later abort ends the request.
	AbortTimes map[string]clock.Timestamp
	// CommandAge is how long the caller had run when it received AbortTimes.
	CommandAge time.Duration
}

// candidate is one volume of a PrepareRequest. move.State is empty until the move exists.
type candidate struct {
	volume catalog.Volume
	move   registry.Move
	// rootBytes is the part of move.StoredBytes that a standby has.
	rootBytes uint64
	// abortTime is that of the volume's last abort before the request.
	abortTime clock.Timestamp
	// isAbortTimeOfAttempt means that abortTime was read for this attempt, so it may be later than the request.
	isAbortTimeOfAttempt bool
}

// GetAbortTimes returns the time of the last abort for each of names, or zero. It rises with each abort, whatever the clocks do.
func (s *Commands) GetAbortTimes(ctx context.Context, names []string) (map[string]clock.Timestamp, error) {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if len(names) > maxVolumeCount {
		return nil, fmt.Errorf("%w: a move takes 1 to %d volumes, not %d", volume.ErrInvalidArgument, maxVolumeCount, len(names))
	}
	times, err := mapConcurrently(names, func(name string) (abortTime clock.Timestamp, err error) {
		_, err = s.Catalog.Transact(ctx, s.Registry.ReadAbortTime(name, &abortTime))
		return abortTime, err
	})
	abortTimes := map[string]clock.Timestamp{}
	for index, name := range names {
		abortTimes[name] = times[index]
	}
	return abortTimes, err
}

// getEarlierAbortTimes returns the times of the aborts that precede request.
func (s *Commands) getEarlierAbortTimes(ctx context.Context, request PrepareRequest) (map[string]clock.Timestamp, error) {
	if request.AbortTimes == nil {
		return s.GetAbortTimes(ctx, request.Names)
	}
	// An abort can overtake the caller's GetAbortTimes too.
	now, abortTimes := s.readTime(), maps.Clone(request.AbortTimes)
	maps.DeleteFunc(abortTimes, func(_ string, abortTime clock.Timestamp) bool {
		return now.Sub(abortTime).Abs() < request.CommandAge-abortTimeTolerance
	})
	return abortTimes, nil
}

// Prepare starts the warm-up, and returns one move for each distinct name, sorted by name.
// It fences nobody. A volume that is moving or has moved to the peer yields that move.
// If any volume cannot move, Prepare changes nothing.
func (s *Commands) Prepare(ctx context.Context, request PrepareRequest) ([]registry.Move, error) {
	names := slices.Compact(slices.Sorted(slices.Values(request.Names)))
	if len(names) == 0 || len(names) > maxVolumeCount || request.WarmTime < 0 || request.WarmTime > maxWarmTime {
		return nil, fmt.Errorf("%w: a move takes 1 to %d volumes and a warm-up of at most %s, not %d and %s",
			volume.ErrInvalidArgument, maxVolumeCount, maxWarmTime, len(names), request.WarmTime)
	}
	if request.Peer == s.Cluster {
		return nil, fmt.Errorf("%w: source and destination are both cluster %q; select the source with --cluster", volume.ErrInvalidArgument, s.Cluster)
	}
	abortTimes, err := s.getEarlierAbortTimes(ctx, request)
	if err != nil {
		return nil, err
	}
	if _, err := s.Registry.GetPeer(ctx, request.Peer); err != nil {
		return nil, err
	}
	if err := s.checkRestoreConfirmed(ctx); err != nil {
		return nil, err
	}
	open, err := s.Registry.ListMoves(ctx, false)
	if err != nil {
		return nil, err
	}
	listAllMoves := sync.OnceValues(func() ([]registry.Move, error) { return s.Registry.ListMoves(ctx, true) })
	candidates, err := mapConcurrently(names, func(name string) (candidate, error) {
		found, err := s.findCandidate(ctx, open, name, request.Peer)
		if !errors.Is(err, catalog.ErrNotFound) {
			return found, err
		}
		moves, err := listAllMoves()
		move := findLastOutgoingMove(moves, name)
		if err == nil && (move.Peer != request.Peer || !move.State.IsImported()) {
			err = fmt.Errorf("volume %q %w; see `varve volume list` and `varve volume moves --all`", name, volume.ErrNotFound)
		}
		return candidate{move: move}, err
	})
	if err != nil {
		return nil, err
	}
	for index, name := range names {
		candidates[index].abortTime, candidates[index].isAbortTimeOfAttempt = abortTimes[name], request.AbortTimes == nil
		candidates[index].move.KeepsCopy = request.KeepsCopy
	}
	if err := s.checkCandidates(ctx, request, candidates); err != nil {
		return nil, err
	}
	return mapConcurrently(candidates, func(c candidate) (registry.Move, error) { return s.startWarming(ctx, c, request.WarmTime) })
}

func (s *Commands) findCandidate(ctx context.Context, open []registry.Move, name, peer string) (candidate, error) {
	record, err := s.Catalog.GetVolumeByName(ctx, name)
	if err != nil {
		return candidate{}, err
	}
	for _, move := range open {
		if move.Direction != registry.Outgoing || move.Volume != record.ID {
			continue
		}
		if move.Peer != peer || move.State == registry.Aborting {
			err = fmt.Errorf("%w: the move of volume %q to cluster %q is %s; run `varve volume move %s --abort` first", ErrWrongState, name, move.Peer, move.State, name)
		}
		return candidate{volume: record, move: move}, err
	}
	if err := volume.CheckMovable(record); err != nil {
		return candidate{}, err
	}
	if err := s.Volumes.CheckNoRestorePlan(ctx, name); err != nil {
		return candidate{}, err
	}
	if _, err := s.Catalog.Transact(ctx, s.Standbys.Records.CheckMove(record, peer, new(bool))); err != nil {
		return candidate{}, err
	}
	// The space estimate reads the root, so it would miss the writes that are only in the log.
	if err := s.Volumes.PublishForMove(ctx, record); err != nil {
		return candidate{}, err
	}
	if record, err = s.Catalog.GetVolume(ctx, record.ID); err != nil {
		return candidate{}, err
	}
	index, err := s.openIndex(ctx, record.Root, record.Imports, pool.GetOptions{AbsenceCheck: destage.NewRootCheck(s.Catalog, record)})
	if pool.IsAbsent(err) {
		if current, _ := s.Catalog.GetVolume(ctx, record.ID); current.Root != record.Root {
			return s.findCandidate(ctx, open, name, peer) // The root was replaced and collected.
		}
	}
	if err != nil {
		return candidate{}, err
	}
	proposal := registry.Proposal{ID: id.NewRandom[id.Move](), Name: name, SourceVolume: record.ID}
	move := registry.Move{Proposal: proposal, Direction: registry.Outgoing, Peer: peer, Volume: record.ID}
	move.BlockCount, move.StoredBytes, err = s.estimateMovedData(ctx, record, index)
	_, rootBytes := index.EstimateRetainedData()
	return candidate{volume: record, move: move, rootBytes: rootBytes}, err
}

// findLastOutgoingMove returns the newest outgoing move of a name, or the zero Move. Concurrent
// attempts of Prepare can start several moves of one volume, so an imported one of those takes precedence.
func findLastOutgoingMove(moves []registry.Move, name string) (last registry.Move) {
	for _, move := range moves {
		if move.Direction == registry.Outgoing && move.Name == name && move.StartedAt > last.StartedAt {
			last = move
		}
	}
	for _, move := range moves {
		if move.Direction == registry.Outgoing && move.Volume == last.Volume && move.Name == name && move.State.IsImported() && !last.State.IsImported() {
			last = move
		}
	}
	return last
}

// checkCandidates also limits the estimates, which ignore deduplication, to the size of the pool.
func (s *Commands) checkCandidates(ctx context.Context, request PrepareRequest, candidates []candidate) error {
	if err := assignKubernetesClaims(request, candidates); err != nil {
		return err
	}
	isCopied, err := s.Standbys.ListCopiedVolumes(ctx, request.Peer)
	if err != nil {
		return err
	}
	var check checkRequest
	poolBytes := s.MeasurePool(ctx).StoredBytes
	for index := range candidates {
		if move := &candidates[index].move; move.State == "" {
			check.Claims, check.Lineages = append(check.Claims, move.Claim), append(check.Lineages, candidates[index].volume.GetLineage())
			if isCopied[move.Volume] {
				move.StoredBytes -= candidates[index].rootBytes
			}
			move.StoredBytes = min(move.StoredBytes, poolBytes)
			check.Names, check.StoredBytes = append(check.Names, move.Name), min(check.StoredBytes+move.StoredBytes, poolBytes)
		}
	}
	if len(check.Names) == 0 {
		return nil
	}
	if request.SkipSpaceCheck {
		check.StoredBytes = 0
	}
	return s.admission.checkDestination(ctx, request.Peer, check)
}

func (s *Commands) startWarming(ctx context.Context, c candidate, warmTime time.Duration) (move registry.Move, err error) {
	if c.move.State == "" {
		if err := s.createMove(ctx, c); err != nil {
			return move, err
		}
	}
	move, err = s.Registry.UpdateMove(ctx, c.move.ID, func(move *registry.Move) error {
		move.ExpiresAt = s.readTime().Add(warmTime + abandonTimeout)
		return requireState(move, registry.Warming)
	})
	if err == nil && move.State == registry.Warming {
		_, err = callPeer[outcome](ctx, s.core, move.Peer, prepareMethod, move.Proposal)
	}
	return move, err
}

// createMove pins the volume's root and its heat map, and stores the move.
func (s *Commands) createMove(ctx context.Context, c candidate) (err error) {
	move := c.move
	if move.PeerIdentity, err = s.Registry.GetPeerIdentity(ctx, move.Peer); err != nil {
		return err
	}
	move.State, move.StartedAt, move.Pins = registry.Warming, s.readTime(), []id.Pin{id.NewRandom[id.Pin](), id.NewRandom[id.Pin]()}
	move.ExpiresAt = move.StartedAt.Add(abandonTimeout)
	var heatPin catalog.Pin
	_, err = s.Catalog.Transact(ctx,
		catalog.ReadPin(catalog.GetHeatPinID(move.Volume), &heatPin),
		catalog.RequireVolume(c.volume, func(current catalog.Volume) error {
			move.WarmRoot, move.HeatRoot, move.Imports = current.Root, heatPin.Root, current.Imports
			return volume.CheckMovable(current)
		}),
		s.Registry.ChangeMove(move.ID, func(stored *registry.Move) error {
			err := requireState(stored, "")
			*stored = move
			return err
		}),
		s.Registry.AdmitMove(move.ID, move.Peer),
		s.requireNoLaterAbort(ctx, c),
		func(tx *catalog.Transaction) error {
			heatPin.ID, heatPin.Purpose = move.Pins[1], catalog.PinMove
			return cmp.Or(catalog.AddPin(newSourcePin(move, move.Pins[0], move.WarmRoot))(tx), catalog.AddPin(heatPin)(tx))
		})
	return ignoreUnchanged(err)
}

// requireNoLaterAbort fails a transaction if the volume of c was aborted during this attempt, or since the first attempt of its request.
func (s *Commands) requireNoLaterAbort(ctx context.Context, c candidate) catalog.Option {
	return func(tx *catalog.Transaction) error {
		var abortTime clock.Timestamp
		err := s.Registry.ReadAbortTime(c.move.Name, &abortTime)(tx)
		if err == nil && (abortTime > c.abortTime || c.isAbortTimeOfAttempt && catalog.GetAttempt(ctx).RepeatsRequestBefore(abortTime)) {
			c.move.Reason = reasonAborted
			return s.newAbortedError(c.move)
		}
		return err
	}
}

func newSourcePin(move registry.Move, pinID id.Pin, root block.Hash) catalog.Pin {
	return catalog.Pin{ID: pinID, Root: root, Volume: move.Volume, Imports: move.Imports, Purpose: catalog.PinMove, Move: move.ID}
}
