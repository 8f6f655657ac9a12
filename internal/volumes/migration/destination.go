package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/hint"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
)

const (
	// maxTimestampWait is the longest wait for the last imported timestamp. Only a step of a cluster time exceeds it.
	maxTimestampWait = 2 * time.Second
	// publishPagesTimeout bounds what the pages for the first publishes add to a cut-over.
	publishPagesTimeout = 250 * time.Millisecond
)

// destination decides the incoming moves.
type destination struct {
	*core
}

func (s *destination) handlePrepare(ctx context.Context, peer string, proposal registry.Proposal) (outcome, error) {
	if err := cmp.Or(id.ValidateName(proposal.Name), s.checkRestoreConfirmed(ctx)); err != nil {
		return outcome{}, err
	}
	requireUnexpired, err := s.requireUnexpiredMove(ctx, peer, proposal.ID)
	if err != nil {
		return outcome{}, err
	}
	identity, err := s.Registry.GetPeerIdentity(ctx, peer)
	if err != nil {
		return outcome{}, err
	}
	move, err := s.createIncomingMove(ctx, peer, identity, proposal, requireUnexpired, s.Registry.AdmitMove(proposal.ID, peer))
	if err == nil {
		err = s.Registry.ReleaseSpace(ctx, peer, proposal.Name)
	}
	return getOutcome(move), err
}

// createIncomingMove returns the existing record of the move, if there is one.
func (s *destination) createIncomingMove(
	ctx context.Context, peer string, identity *registry.PeerIdentity, proposal registry.Proposal, conditions ...catalog.Option,
) (registry.Move, error) {
	return s.Registry.UpdateMove(ctx, proposal.ID, func(move *registry.Move) error {
		if move.State != "" {
			return cmp.Or(checkParty(*move, peer, registry.Incoming), registry.ErrUnchanged)
		}
		*move = s.newIncomingMove(peer, proposal)
		move.PeerIdentity = identity
		return nil
	}, conditions...)
}

func (s *destination) newIncomingMove(peer string, proposal registry.Proposal) registry.Move {
	return registry.Move{
		Proposal: proposal, Direction: registry.Incoming, Peer: peer,
		Volume: id.NewRandom[id.Volume](), State: registry.Warming, StartedAt: s.readTime(),
	}
}

// getOutcome reports Aborting as Aborted, because at the destination only cleanup is left of it.
func getOutcome(move registry.Move) outcome {
	if move.State == registry.Aborting {
		move.State = registry.Aborted
	}
	return outcome{State: move.State, Reason: move.Reason}
}

func (s *destination) handleRefuse(ctx context.Context, peer string, moveID id.Move) (outcome, error) {
	return s.refuseMove(ctx, peer, moveID, reasonAborted)
}

// refuseMove decides against a move, known or not, unless it is decided already.
func (s *destination) refuseMove(ctx context.Context, peer string, moveID id.Move, reason string) (outcome, error) {
	move, err := s.Registry.UpdateMove(ctx, moveID, func(move *registry.Move) error {
		if move.State == "" {
			*move = s.newIncomingMove(peer, registry.Proposal{ID: moveID})
		}
		move.Reason = hint.AddCluster(reason, s.Cluster) // The source shows it too.
		return cmp.Or(checkParty(*move, peer, registry.Incoming), newTransition(registry.Aborting, registry.Warming)(move))
	})
	if err != nil {
		return outcome{}, err
	}
	return s.reportOutcome(ctx, move)
}

// reportOutcome saves a refusal before the source learns of it. Without that record, a restore repeats the import.
func (s *destination) reportOutcome(ctx context.Context, move registry.Move) (outcome, error) {
	if move.State == registry.Aborting { // discardRefusedMove has saved that of an aborted move.
		if err := s.Handovers.SaveOutcome(ctx, move, handover.StageAborted); err != nil {
			return outcome{}, err
		}
	}
	return getOutcome(move), nil
}

// discardRefusedMove removes the snapshots that an import may have staged.
func (s *destination) discardRefusedMove(ctx context.Context, move registry.Move) error {
	if _, err := s.reportOutcome(ctx, move); err != nil {
		return err
	}
	staged, err := s.Catalog.ListSnapshots(ctx, move.Volume)
	if len(staged) > 0 {
		err = s.removeStagedSnapshots(ctx, move)
	}
	if err != nil {
		return err
	}
	_, err = s.Registry.UpdateMove(ctx, move.ID, func(move *registry.Move) error { return s.markAborted(move, move.Reason) })
	return err
}

// handleImport decides a move, unless it is decided already.
func (s *destination) handleImport(ctx context.Context, peer string, sealed offer) (outcome, error) {
	move, err := s.getPeerMove(ctx, peer, sealed.Move, registry.Incoming)
	if err == nil && move.State == registry.Warming {
		defect.PauseAt(ctx, defect.PointMoveOffered)
		if err = ignoreUnchanged(s.importVolume(ctx, move, sealed)); err == nil {
			move, err = s.Registry.GetMove(ctx, move.ID)
		}
		defect.PauseAt(ctx, defect.PointMoveImported)
	}
	if errors.Is(err, catalog.ErrExists) {
		return s.refuseMove(ctx, peer, sealed.Move, s.newNameConflictError(move.Name).Error())
	}
	for _, permanent := range []error{ErrRefused, standby.ErrRefused, registry.ErrUnknownMove, pool.ErrFull, pool.ErrNotFound, timeindex.ErrUnknownVersion, timeindex.ErrCorruptPage} {
		if errors.Is(err, permanent) {
			return s.refuseMove(ctx, peer, sealed.Move, err.Error())
		}
	}
	if err != nil {
		return outcome{}, err
	}
	return s.reportOutcome(ctx, move)
}

func (s *destination) importVolume(ctx context.Context, move registry.Move, sealed offer) error {
	if sealed.Volume == nil || sealed.Volume.Root.IsZero() {
		return fmt.Errorf("%w: the offer has no root", ErrRefused)
	}
	source, imports := *sealed.Volume, []id.Move{move.ID}
	if source.Name != move.Name {
		return fmt.Errorf("%w: the offer has the name %.300q instead of %q", ErrRefused, source.Name, move.Name)
	}
	if move.IsSwitchOver = sealed.IsSwitchOver; move.IsSwitchOver {
		s.Standbys.StoreSealedHead(ctx, move.Peer, source, s.Registry.RequireState(move.ID, registry.Warming))
	}
	index, err := s.openIndex(ctx, source.Root, imports, pool.GetOptions{})
	if err != nil {
		return err
	}
	// With these pages, writes are destaged even if the link fails right after the cut-over.
	prefetchContext, cancel := context.WithTimeout(ctx, publishPagesTimeout)
	_ = index.GetView().ReadPublishPages(prefetchContext)
	cancel()
	var snapshots []catalog.Snapshot
	if sealed.HasSnapshots {
		if snapshots, err = s.listSourceSnapshots(ctx, move); err != nil {
			return err
		}
	}
	if err := s.stageSnapshots(ctx, move, snapshots); err != nil {
		return err
	}
	// After a step back of the source, its ambiguous instants reach until the timestamp.
	isTimestampAmbiguous := slices.ContainsFunc(source.AmbiguousTimes, func(instants clock.Interval) bool { return instants.Contains(source.PublishedTime) })
	if err := s.waitForLastTimestamp(ctx, source.PublishedTime); err != nil && (!isTimestampAmbiguous || !errors.Is(err, ErrRefused)) {
		return err
	}
	manifest := registry.NewManifest(source, snapshots)
	move.Root = source.Root
	move.SetOwnership(source)
	if err := cmp.Or(s.Registry.StoreManifestPages(ctx, move.ID, manifest), s.Handovers.SaveIntent(ctx, move, manifest)); err != nil {
		return err
	}
	for {
		err := s.commitImport(ctx, move, manifest, index)
		if !errors.Is(err, catalog.ErrBelowFloor) {
			return err
		}
		if err := s.Pool.RefreshGeneration(ctx); err != nil {
			return err
		}
	}
}

// waitForLastTimestamp keeps timestamps from decreasing if the source's cluster time is ahead.
func (s *destination) waitForLastTimestamp(ctx context.Context, timestamp clock.Timestamp) error {
	if ahead := timestamp.Sub(s.Clock.ReadInterval().Latest); ahead > maxTimestampWait {
		return fmt.Errorf("%w: the last write is stamped %s after the time of cluster %q", ErrRefused, ahead.Round(time.Millisecond), s.Cluster)
	}
	return clock.WaitUntilPast(ctx, s.Clock, timestamp)
}

// commitImport records the move in the history of index, and creates the volume with the resulting root.
func (s *destination) commitImport(ctx context.Context, move registry.Move, manifest *registry.Manifest, index *timeindex.Index) error {
	now, imports := max(s.readTime(), manifest.Volume.PublishedTime+1), []id.Move{move.ID}
	event := timeindex.Event{Time: now, Kind: timeindex.EventMove, Detail: fmt.Sprintf("from cluster %s to cluster %s", move.Peer, s.Cluster)}
	update, err := index.Prepare(ctx, timeindex.Change{Events: []timeindex.Event{event}})
	if err != nil {
		return err
	}
	defer index.Discard(update)
	record := s.newImportedVolume(move, manifest.Volume)
	record.Root = update.Root
	if _, isAhead := datapath.MarkAmbiguousTimes(&record, s.Clock.ReadInterval(), now); isAhead {
		record.PublishedTime = now
	}
	pin := newImportPin(move, manifest.Volume.Root)
	isSwitchOver, hasLocalRoot := move.IsSwitchOver, false
	startHydration := s.Registry.ChangeMove(move.ID, func(move *registry.Move) error {
		move.IsSwitchOver, move.HasLocalRoot = isSwitchOver, hasLocalRoot
		move.Root, move.Pins, move.ImportedAt = pin.Root, []id.Pin{pin.ID}, now
		move.SetOwnership(manifest.Volume)
		blockCount, _ := index.EstimateRetainedData()
		move.BlockCount = max(move.BlockCount, blockCount) // The source's estimate has the snapshots, but not the last writes.
		return newTransition(registry.Hydrating, registry.Warming)(move)
	})
	steps := []catalog.Option{
		catalog.RequireFloorAtMost(update.MinGeneration), s.Standbys.CheckImport(move.Peer, manifest.Volume),
		s.Standbys.NewArrivalStep(move.Peer, manifest.Volume, record, isSwitchOver, &hasLocalRoot),
		s.Registry.SetManifest(move.ID, manifest), startHydration, catalog.AddPin(pin),
	}
	if !move.HeatRoot.IsZero() {
		steps = append(steps, catalog.SetPin(catalog.NewHeatPin(move.Volume, move.HeatRoot, imports)))
	}
	_, err = s.Catalog.CreateVolume(ctx, record, steps...)
	return err
}

func newImportPin(move registry.Move, root block.Hash) catalog.Pin {
	return catalog.Pin{ID: id.NewRandom[id.Pin](), Root: root, Volume: move.Volume, Imports: []id.Move{move.ID}, Purpose: catalog.PinImport}
}

// newImportedVolume returns the record that an incoming move gives to offered, the record at the source.
func (s *destination) newImportedVolume(move registry.Move, offered catalog.Volume) catalog.Volume {
	record := newDetachedCopy(offered, move.Volume, move.Name)
	record.Labels = move.Claim.AddGrant(record.Labels, s.Cluster)
	record.Lineage, record.OwnershipEpoch = offered.GetLineage(), move.Epoch
	record.Imports, record.ImportedTime = []id.Move{move.ID}, record.PublishedTime
	return record
}

// newDetachedCopy returns record under another ID and name, without its writer, log and move.
func newDetachedCopy(record catalog.Volume, volumeID id.Volume, name string) catalog.Volume {
	record.ChangeID(volumeID)
	record.AmbiguousTimes = slices.Clone(record.AmbiguousTimes)
	record.Name, record.ClaimedName, record.Leaving = name, "", 0
	record.Attachment, record.Segments, record.GCHold, record.LostTail, record.LeaseOutstanding = nil, nil, nil, nil, false
	record.LastRestore.RequestRevision = 0 // It orders restores only within one catalog.
	return record
}

// listSourceSnapshots also returns those that were deleted here since, because a clone may still need their blocks.
func (s *destination) listSourceSnapshots(ctx context.Context, move registry.Move) (snapshots []catalog.Snapshot, err error) {
	for {
		page, err := callPeer[[]catalog.Snapshot](ctx, s.core, move.Peer, snapshotsMethod, snapshotsRequest{Move: move.ID, Offset: uint(len(snapshots))})
		if snapshots = append(snapshots, page...); err != nil || len(page) < snapshotsPerPage {
			return snapshots, err
		}
	}
}

// requireUnexpiredMove returns the condition under which a new record of a move is not that of a
// delayed duplicate. A move that its source has open cannot have expired before that answer.
func (s *destination) requireUnexpiredMove(ctx context.Context, peer string, moveID id.Move) (catalog.Option, error) {
	expiryCount, err := s.Registry.GetExpiryCount(ctx, peer)
	if err == nil && expiryCount > 0 {
		var current offer
		if current, err = callPeer[offer](ctx, s.core, peer, offerMethod, moveID); current.State.IsFinal() {
			err = fmt.Errorf("%w: move %s is %s", ErrWrongState, moveID, current.State)
		}
	}
	return s.Registry.RequireExpiryCount(peer, expiryCount), err
}
