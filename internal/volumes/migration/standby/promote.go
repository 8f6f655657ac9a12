package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	promotionConcurrency = 64
	// fenceTimeout includes the publish of the source's log.
	fenceTimeout = 30 * time.Second
	// catchUpTimeout bounds the wait for the last writes of the fenced sources.
	catchUpTimeout      = time.Minute
	catchUpPollInterval = 200 * time.Millisecond
)

// promotion is set in the transaction that creates the volume of a standby.
type promotion struct {
	// To is the instant of the volume's state.
	To, CreatedAt clock.Timestamp
	// GroupHash identifies the names of the command, so that only a repetition continues at To.
	GroupHash uint64
	// IsSettled means that the source has fenced its volume or has withdrawn its grant, and needs no further call.
	IsSettled bool `cbor:",omitempty"`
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
	pending, instant, err := s.listPendingMembers(ctx, names, groupHash, request.Time)
	if err != nil || len(pending) == 0 {
		return PromoteResult{Time: instant}, err
	}
	if _, err := selectInstant(pending, instant); err != nil {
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
		return s.promoteMember(ctx, m.standby, promotion{To: result.Time, GroupHash: groupHash})
	}
	// The first transaction fixes the instant, for a repetition and for a concurrent call.
	if err := promote(pending[0]); err != nil {
		return result, err
	}
	return result, runForMembers(pending[1:], promote)
}

func runForMembers(members []*member, operation func(*member) error) error {
	var group errgroup.Group
	group.SetLimit(promotionConcurrency)
	for _, m := range members {
		group.Go(func() error { return operation(m) })
	}
	return group.Wait()
}

// listPendingMembers returns the standbys that are not promoted yet, and requested or the instant of the others.
func (s *Service) listPendingMembers(ctx context.Context, names []string, groupHash uint64, requested clock.Timestamp) (pending []*member, _ clock.Timestamp, _ error) {
	if len(names) == 0 {
		return nil, 0, fmt.Errorf("%w: a promotion needs the name of a standby", volume.ErrInvalidArgument)
	}
	members := map[string]*member{}
	if err := s.visitStandbys(ctx, func(standby feed, current progress) {
		members[standby.Name] = &member{standby: standby, progress: current}
	}); err != nil {
		return nil, 0, err
	}
	for _, name := range names {
		m := members[name]
		if m == nil {
			return nil, 0, newNotFoundError(name)
		}
		switch done := m.progress.Promotion; {
		case done.To == 0:
			pending = append(pending, m)
		case done.GroupHash != groupHash || done.To != cmp.Or(requested, done.To):
			return nil, 0, newPromotedError(name, done)
		default:
			requested = done.To
		}
	}
	return pending, requested, runForMembers(pending, func(m *member) error { return s.checkNameFree(ctx, m.standby.Name) })
}

func newPromotedError(name string, done promotion) error {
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
	timeout := fenceTimeout
	if isSourceStopped {
		timeout = optionalPeerTimeout
	}
	var failuresByPeer sync.Map // A silent peer costs one timeout, and not one for each standby.
	return runForMembers(members, func(m *member) (err error) {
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

// waitForLastWrites updates the progress of members until each has all writes of its fenced source, or cannot get them.
func (s *Service) waitForLastWrites(ctx context.Context, members []*member) error {
	for start := time.Now(); ; {
		progressByName, err := listValues(ctx, s.Records.progress)
		if err != nil {
			return err
		}
		isComplete := true
		for _, m := range members {
			m.progress = progressByName[m.standby.Name]
			state := m.progress.Failure.State
			isComplete = isComplete && (m.progress.Head.Watermark >= m.fenceTime || state == Blocked || state == Stopped || m.progress.Promotion.To != 0)
		}
		if isComplete || time.Since(start) > catchUpTimeout {
			return nil
		}
		if err := retry.Sleep(ctx, catchUpPollInterval); err != nil {
			return err
		}
	}
}

func (s *Service) promoteMember(ctx context.Context, standby feed, decided promotion) error {
	r := s.Records
	decided.CreatedAt = s.readTime()
	err := s.Volumes.PromoteHead(ctx, r.selectHeadInstant(standby.Name, decided.To), requireFeed(r.standbys, standby), func(tx *catalog.Transaction) error {
		_, current, err := r.readStandby(tx, standby.Name)
		if err != nil || current.Promotion.To != 0 {
			return cmp.Or(err, catalog.ErrExists)
		}
		promoted := standby
		promoted.IsPromoted, current.Promotion, current.Failure = true, decided, failure{}
		return errors.Join(
			r.standbys.Write(tx, standby.Name, promoted), r.progress.Write(tx, standby.Name, current), catalog.DeletePin(standby.HoldPin)(tx),
			r.promotedLineages.Write(tx, fmt.Sprintf("%016x", uint64(standby.Lineage)), standby.Lineage))
	})
	if !errors.Is(err, catalog.ErrExists) {
		return err
	}
	current, err := r.progress.Get(ctx, standby.Name)
	switch done := current.Value.Promotion; {
	case err != nil || done.To == decided.To:
		return err
	case done.To != 0:
		return newPromotedError(standby.Name, done)
	}
	return s.newNameConflictError(standby.Name)
}

// settlePromotion repeats the fence of the source until that answers. It deletes the standby once its minimum retention has
// passed too. Until then, the standby lets an interrupted promotion continue, and keeps its guards.
func (f *follower) settlePromotion(ctx context.Context, current catalog.Record[progress]) error {
	next := current.Value
	if next.Promotion.IsSettled {
		horizon, _, err := f.Volumes.GetHorizon(ctx, next.MinRetention)
		if err != nil || next.Promotion.CreatedAt >= horizon {
			return err
		}
		return f.Delete(ctx, f.standby.Name, requireFeed(f.Records.standbys, f.standby))
	}
	_, err := callPeer[clock.Timestamp](ctx, f.Service, f.standby.Peer, fenceTimeout, supersedeMethod, f.standby.newRequest())
	if err == nil || errors.Is(err, errStopped) {
		_, err = callPeer[struct{}](ctx, f.Service, f.standby.Peer, peerTimeout, endMethod, f.standby.newRequest())
	}
	if err != nil && !errors.Is(err, errStopped) {
		return fmt.Errorf("the source's volume is not known to be fenced: %w", err)
	}
	next.Promotion.IsSettled, next.Failure = true, failure{}
	_, err = f.Catalog.Transact(ctx, f.Records.replaceProgress(current, next))
	return err
}

// handleSupersede returns an instant after which the volume has no write under its name.
func (s *Service) handleSupersede(ctx context.Context, peer string, request feedRequest) (clock.Timestamp, error) {
	grant, err := s.getGrant(ctx, peer, request)
	if err != nil {
		return 0, err
	}
	newName, err := s.Volumes.Supersede(ctx, grant.Volume, grant.Name)
	if err != nil {
		return 0, s.translateMissingVolume(grant, err)
	}
	s.Logger.Warn("a peer promotes the standby of a volume, which is fenced, renamed and on hold", "volume", grant.Name, "name", newName, "peer", peer)
	return s.Clock.ReadInterval().Latest, nil
}

// ListPromotedLineages returns the lineages that a promotion in this cluster has ended. A restored source must not revive them.
func (r *Records) ListPromotedLineages(ctx context.Context) (lineages []id.Lineage, _ error) {
	records, err := r.promotedLineages.List(ctx, "")
	for _, record := range records {
		lineages = append(lineages, record.Value)
	}
	return lineages, err
}
