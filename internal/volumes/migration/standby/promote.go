package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const (
	// promotionConcurrency lets the members share the catalog's reads and syncs; see journal/commands-on-many-volumes.md.
	promotionConcurrency = 256
	// fenceTimeout includes the publish of the source's log.
	fenceTimeout = 30 * time.Second
	// probeTimeout is what a stopped source adds to a promotion.
	probeTimeout = time.Second
	// catchUpTimeout bounds the wait for the last writes of the fenced sources.
	catchUpTimeout      = time.Minute
	catchUpPollInterval = 200 * time.Millisecond
	// promotionsPerBatch volumes are created, and then made attachable. A follower does the latter after completionDelay.
	promotionsPerBatch = 4 * promotionConcurrency
	completionDelay    = 5 * time.Second
)

// promotion is set in the transaction that creates the volume of a standby.
type promotion struct {
	// To is the instant of the volume's state.
	To, CreatedAt clock.Timestamp
	// GroupHash identifies the names of the command, so that only a repetition continues at To.
	GroupHash uint64
	// Volume is the ID of the volume, and of the event.
	Volume id.Volume
	// IsFenced means that the source has answered the command.
	IsFenced bool `cbor:",omitempty"`
	// IsSettled means that the source has fenced its volume or has withdrawn its grant, and needs no further call.
	IsSettled bool `cbor:",omitempty"`
	// IsSwitchOver means that a move has created the volume instead.
	IsSwitchOver bool `cbor:",omitempty"`
}

// PromoteRequest holds the parameters of Service.Promote.
type PromoteRequest struct {
	Names []string
	// Time defaults to the newest instant that all standbys have.
	Time clock.Timestamp
	// IsSourceStopped is the administrator's statement that replaces the answer of a source.
	IsSourceStopped bool
}

// PromoteResult describes a promotion.
type PromoteResult struct {
	Time clock.Timestamp
	// UnfencedCount volumes have a source that has not confirmed its fence to this call.
	UnfencedCount int
}

// member is one standby of a promotion.
type member struct {
	standby  feed
	progress progress
	// fenceTime is zero unless the source has answered that it has no write after it.
	fenceTime clock.Timestamp
}

// Promote replaces standbys of this cluster by volumes that all have the state of one instant. It validates the
// request before it fences any source. A repetition with the same names completes an interrupted call at the same instant.
func (s *Service) Promote(ctx context.Context, request PromoteRequest) (result PromoteResult, _ error) {
	names := slices.Compact(slices.Sorted(slices.Values(request.Names)))
	groupHash := xxhash.Sum64String(strings.Join(names, " "))
	pending, promoted, instant, err := s.listMembers(ctx, names, groupHash, request.Time)
	if err := cmp.Or(err, s.checkEventsReplayed(ctx)); err != nil {
		return result, err
	}
	if err := s.completePromotions(ctx, promoted); err != nil || len(pending) == 0 {
		return PromoteResult{Time: instant}, err
	}
	if _, err := selectInstant(pending, instant); err != nil {
		return result, err
	}
	// A switch-over records its standby in the background. Without it, a restore would leave a fenced source and nothing to promote.
	if err := runConcurrently(pending, func(m *member) error {
		if s.Handovers.HasEvent(m.standby.getEventID()) {
			return nil
		}
		return s.saveEvent(ctx, m.standby.getEventID())
	}); err != nil {
		return result, err
	}
	if err := s.fenceSources(ctx, pending, request.IsSourceStopped); err != nil {
		return result, err
	}
	if instant == 0 {
		if err := s.waitForLastWrites(ctx, pending); err != nil {
			return result, err
		}
	}
	if result.Time, err = selectInstant(pending, instant); err != nil {
		return result, err
	}
	for _, m := range pending {
		if m.fenceTime == 0 {
			result.UnfencedCount++
		}
	}
	promote := func(m *member) error {
		return s.promoteMember(ctx, m, promotion{To: result.Time, GroupHash: groupHash, IsFenced: m.fenceTime != 0})
	}
	// The first transaction fixes the instant, for a repetition and for a concurrent call.
	if err := promote(pending[0]); err != nil {
		return result, err
	}
	for batch := range slices.Chunk(pending, promotionsPerBatch) {
		if err := errors.Join(runConcurrently(batch, promote), s.completePromotions(ctx, batch)); err != nil {
			return result, err
		}
	}
	return result, nil
}

func runConcurrently[Item any](items []Item, operation func(Item) error) error {
	var group errgroup.Group
	group.SetLimit(promotionConcurrency)
	for _, item := range items {
		group.Go(func() error { return operation(item) })
	}
	return group.Wait()
}

// listMembers returns the standbys in names, and requested or the instant of those that are promoted.
func (s *Service) listMembers(ctx context.Context, names []string, groupHash uint64, requested clock.Timestamp) (pending, promoted []*member, _ clock.Timestamp, _ error) {
	if len(names) == 0 {
		return nil, nil, 0, fmt.Errorf("%w: a promotion needs the name of a standby", volume.ErrInvalidArgument)
	}
	members := map[string]*member{}
	if err := s.visitStandbys(ctx, func(standby feed, current progress) {
		members[standby.Name] = &member{standby: standby, progress: current}
	}); err != nil {
		return nil, nil, 0, err
	}
	for _, name := range names {
		m := members[name]
		if m == nil {
			return nil, nil, 0, newNotFoundError(name)
		}
		switch done := m.progress.Promotion; {
		case done.To == 0:
			pending = append(pending, m)
		case done.GroupHash != groupHash || done.To != cmp.Or(requested, done.To):
			return nil, nil, 0, newPromotedError(name, done)
		default:
			requested, promoted = done.To, append(promoted, m)
		}
	}
	return pending, promoted, requested, runConcurrently(pending, func(m *member) error { return s.checkNameFree(ctx, m.standby.Name) })
}

func newPromotedError(name string, done promotion) error {
	if done.IsSwitchOver {
		return fmt.Errorf("%w: the volume of standby %q has moved to this cluster; `varve standby clone` reads the standby's history", volume.ErrExists, name)
	}
	return fmt.Errorf("%w: standby %q was promoted to %s; to complete that command, repeat it with the same names and without --at", volume.ErrExists, name, done.To)
}

// selectInstant checks that all members have requested or, if that is zero, returns the newest instant that they all have.
func selectInstant(members []*member, requested clock.Timestamp) (clock.Timestamp, error) {
	instant := requested
	if requested == 0 {
		instant = slices.MinFunc(members, func(a, b *member) int { return cmp.Compare(a.progress.Head.Watermark, b.progress.Head.Watermark) }).progress.Head.Watermark
	}
	for index := 0; index < len(members); index++ {
		m := members[index]
		if _, err := m.progress.selectHead(m.standby.Name, instant); err != nil {
			refused := slices.IndexFunc(m.progress.Head.RefusedTimes, func(times clock.Interval) bool { return times.Contains(instant) })
			if requested != 0 || refused < 0 || instant == 0 {
				return 0, err
			}
			instant, index = max(m.progress.Head.RefusedTimes[refused].Earliest, 1)-1, -1
		}
	}
	return instant, nil
}

// fenceSources ignores failures if isSourceStopped. The followers then repeat the call until it is answered.
func (s *Service) fenceSources(ctx context.Context, members []*member, isSourceStopped bool) error {
	var failuresByPeer sync.Map // A silent peer costs one timeout, and not one for each standby.
	timeout, peers := fenceTimeout, map[string]bool{}
	if isSourceStopped {
		timeout = optionalPeerTimeout
		for _, m := range members {
			peers[m.standby.Peer] = true
		}
	}
	_ = runConcurrently(slices.Collect(maps.Keys(peers)), func(peer string) error { // failuresByPeer has the errors.
		if _, err := callPeer[struct{}](ctx, s, peer, probeTimeout, probeMethod, struct{}{}); errors.Is(err, ErrPeerUnavailable) {
			failuresByPeer.Store(peer, err)
		}
		return nil
	})
	return runConcurrently(members, func(m *member) (err error) {
		if failure, hasFailed := failuresByPeer.Load(m.standby.Peer); hasFailed {
			err = failure.(error)
		} else if m.fenceTime, err = callPeer[clock.Timestamp](ctx, s, m.standby.Peer, timeout, supersedeMethod, m.standby.newRequest()); errors.Is(err, ErrPeerUnavailable) {
			failuresByPeer.Store(m.standby.Peer, err)
		}
		if err == nil || isSourceStopped {
			return ctx.Err()
		}
		return fmt.Errorf("%w: cluster %q has not fenced the writer of %q (%s); repeat the command, with --source-is-stopped if no workload can write there",
			ErrSourceNotFenced, m.standby.Peer, m.standby.Name, sanitizeText(err.Error()))
	})
}

// waitForLastWrites updates the progress of members until each with a fenced source has the instant of the last fence, or cannot get it.
// Its own fence would not suffice, because the group takes the least watermark.
func (s *Service) waitForLastWrites(ctx context.Context, members []*member) error {
	start := time.Now()
	lastFenceTime := slices.MaxFunc(members, func(a, b *member) int { return cmp.Compare(a.fenceTime, b.fenceTime) }).fenceTime
	catchUpContext, cancel := context.WithTimeout(ctx, maxCatchUpTime)
	defer cancel()
	_ = runConcurrently(members, func(m *member) (err error) { // The followers pull what this does not.
		if m.fenceTime != 0 {
			_, err = callPeer[struct{}](catchUpContext, s, m.standby.Peer, maxCatchUpTime, catchUpMethod, m.standby.newRequest())
		}
		return err
	})
	for {
		progressByName, err := listValues(ctx, s.Records.progress)
		if err != nil {
			return err
		}
		isComplete := true
		for _, m := range members {
			m.progress = progressByName[m.standby.Name]
			state := m.progress.Failure.State
			isComplete = isComplete && (m.fenceTime == 0 || m.progress.Head.Watermark >= lastFenceTime || state == Blocked || state == Stopped || m.progress.Promotion.To != 0)
		}
		if isComplete || time.Since(start) > catchUpTimeout {
			return nil
		}
		if err := retry.Sleep(ctx, catchUpPollInterval); err != nil {
			return err
		}
	}
}

// promoteMember creates the volume of m, which completePromotions makes attachable, and sets the promotion of m.
func (s *Service) promoteMember(ctx context.Context, m *member, decided promotion) error {
	r, standby := s.Records, m.standby
	if m.progress.Promotion.To == 0 {
		err := s.Volumes.PromoteHead(ctx, r.selectHeadInstant(standby.Name, decided.To), func(tx *catalog.Transaction, created catalog.Volume) error {
			_, current, err := r.readStandby(tx, standby.Name)
			if err != nil || current.Promotion.To != 0 {
				return cmp.Or(err, catalog.ErrExists)
			}
			if _, isStale, err := r.events.Read(tx, getSupersessionID(standby.Lineage).String()); err != nil || isStale {
				return cmp.Or(err, fmt.Errorf("%w: the volume of standby %q was in this cluster since, and has been superseded", ErrRefused, standby.Name))
			}
			decided.CreatedAt, decided.Volume = s.readTime(), created.ID
			return cmp.Or(requireFeed(r.standbys, standby)(tx), r.markPromoted(tx, standby, current, decided),
				r.putEvent(event{ID: id.Move(created.ID), Kind: standbyPromoted, Feed: standby, Promotion: decided, Volume: &created})(tx))
		})
		if !errors.Is(err, catalog.ErrExists) {
			if err == nil {
				m.progress.Promotion = decided
			}
			return err
		}
		current, err := r.progress.Get(ctx, standby.Name)
		if m.progress = current.Value; err != nil {
			return err
		}
	}
	switch done := m.progress.Promotion; done.To {
	case decided.To:
		return nil
	case 0:
		return s.newNameConflictError(standby.Name)
	default:
		return newPromotedError(standby.Name, done)
	}
}

func (r *Records) markPromoted(tx *catalog.Transaction, standby feed, current progress, decided promotion) error {
	standby.IsPromoted, current.Promotion, current.Failure = true, decided, failure{}
	return errors.Join(r.standbys.Write(tx, standby.Name, standby), r.progress.Write(tx, standby.Name, current), catalog.DeletePin(standby.HoldPin)(tx))
}

// completePromotions saves the events of the promoted members, and then makes their volumes attachable.
func (s *Service) completePromotions(ctx context.Context, members []*member) error {
	members = slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.progress.Promotion.To == 0 })
	if len(members) == 0 {
		return nil
	}
	// Any later backup has the volumes.
	backupTimes, err := s.Catalog.GetBackupTimes(ctx)
	if err != nil {
		return err
	}
	return runConcurrently(members, func(m *member) error {
		volumeID := m.progress.Promotion.Volume
		if err := s.saveEvent(ctx, id.Move(volumeID)); err != nil {
			return fmt.Errorf("record the promotion of %q: %w", m.standby.Name, err)
		}
		return s.Volumes.CompletePromotion(ctx, volumeID, backupTimes.Latest)
	})
}
