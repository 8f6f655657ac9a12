package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const (
	assignmentInterval = 250 * time.Millisecond
	// headTimeout includes the publish of the source's log.
	headTimeout = 20 * time.Second
	// maxRetryDelay is the longest pause after repeated failures.
	maxRetryDelay       = 5 * time.Second
	settledPollInterval = time.Minute
	// reportedFailureCount failures in a row change the state. One is normal when a collection overtakes the fast path.
	reportedFailureCount = 2
	// upkeepInterval is the number of heads after which the source stores the watermark, and the GC hold of another follower is deleted.
	upkeepInterval = 10
)

// follower advances the head of one standby.
//
// The fast path pins nothing at the source and relies on the GC floor here, so a collection on either side can make it
// fail. The slow path has the source pin its root, and takes a GC hold. It serves the first attempt and each after a failure.
type follower struct {
	*Service
	standby feed
	// isFast selects the path of the next attempt.
	isFast bool
	// mayHavePin means that the source may retain a root for this standby.
	mayHavePin                 bool
	failureCount, requestCount int
	// writerKey is that of the last headResponse.
	writerKey uint64
	// putDelay paces the puts of the current attempt in this cluster.
	putDelay time.Duration
	// progressTime is when an attempt last stored a batch or a head.
	progressTime time.Time
}

// runFollowers keeps one follower running for each standby that this node owns. It returns nil when ctx ends.
func (s *Service) runFollowers(ctx context.Context) error {
	var followers sync.WaitGroup
	defer followers.Wait()
	running := map[feed]context.CancelFunc{}
	for retry.SleepAligned(ctx, assignmentInterval) == nil {
		members, standbys := s.Members.GetSnapshot(), s.Records.cachedStandbys.getFeeds()
		isOwned := func(standby feed) bool { return members.SelectCoordinator(uint64(standby.Volume)) == s.Self }
		for standby, cancel := range running {
			if standbys[standby.ID] != standby || !isOwned(standby) {
				cancel()
				delete(running, standby)
			}
		}
		for _, standby := range standbys {
			if running[standby] == nil && isOwned(standby) {
				followerContext, cancel := context.WithCancel(ctx)
				running[standby] = cancel
				followers.Go(func() {
					defer cancel()
					(&follower{Service: s, standby: standby, progressTime: time.Now()}).run(followerContext)
				})
			}
		}
	}
	return nil
}

func (f *follower) run(ctx context.Context) {
	// The random start keeps the followers of a restarted cluster from asking at once.
	for delay := rand.N(f.getSchedule().interval / 2); retry.Sleep(ctx, delay) == nil; {
		start, clusterStart := time.Now(), f.readTime()
		current, err := f.Records.progress.Get(ctx, f.standby.Name)
		step := f.advanceHead
		if current.Value.Promotion.To != 0 {
			step = f.settlePromotion
		}
		if err == nil {
			if err = step(ctx, current); err != nil && ctx.Err() == nil {
				f.handleFailure(ctx, current, err)
			}
		}
		if f.isFast = err == nil; f.isFast {
			f.failureCount, f.progressTime = 0, time.Now()
		}
		delay = max(f.getSchedule().computePause(clusterStart, f.writerKey)-time.Since(start), min(time.Duration(f.failureCount)*time.Second/2, maxRetryDelay))
		if current.Value.Promotion.IsSettled {
			delay = settledPollInterval
		}
	}
}

func (s *Service) getSchedule() schedule {
	return newSchedule(len(s.Records.cachedStandbys.getFeeds()))
}

func (f *follower) advanceHead(ctx context.Context, current catalog.Record[progress]) error {
	previous := current.Value.Head
	if previous.Root.IsZero() {
		if err := f.firstCopySlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer f.firstCopySlots.Release(1)
	}
	request := headRequest{Feed: f.standby.newRequest(), NeedsPin: !f.isFast, ReleasesPin: f.isFast && f.mayHavePin}
	if f.isFast {
		request.PutDelay = f.getSchedule().getPutDelay()
	}
	f.putDelay = request.PutDelay / 2
	f.requestCount++
	hasUpkeep := request.NeedsPin || request.ReleasesPin || f.requestCount%upkeepInterval == 0
	if hasUpkeep {
		request.Watermark = previous.Watermark
	}
	response, err := f.requestHead(ctx, request)
	if err != nil || response.IsDeferred && response.Head.Watermark <= previous.Watermark {
		return err
	}
	steps, err := f.storeHead(ctx, current, response.Head)
	if hasUpkeep {
		steps = append(steps, catalog.DeletePin(f.standby.HoldPin))
	}
	if err == nil {
		_, err = f.Catalog.Transact(ctx, steps...)
	}
	return err
}

// storeHead validates head and pulls what it adds. It returns the steps of the transaction that makes it the standby's head.
func (f *follower) storeHead(ctx context.Context, current catalog.Record[progress], head volume.Head) ([]catalog.Option, error) {
	previous := current.Value.Head
	if err := f.checkHead(previous, head); err != nil {
		return nil, err
	}
	t := f.startTransfer(ctx, previous.Root.IsZero())
	defer t.close()
	next, steps, err := f.planProgress(t.ctx, t.reader, current.Value, head)
	if err == nil && head.Root != previous.Root {
		var requireStored catalog.Option
		requireStored, err = t.storeRoot(previous.Root, head)
		steps = append(steps, requireStored, catalog.SetPin(f.newPin(f.standby.Pin, head)))
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(t.ctx), err)
	}
	r := f.Records
	return append(steps, r.progress.AssumeRecord(current), requireFeed(r.standbys, f.standby), r.replaceProgress(current, next)), nil
}

func (f *follower) requestHead(ctx context.Context, request headRequest) (headResponse, error) {
	f.mayHavePin = f.mayHavePin || request.NeedsPin
	response, err := callPeer[headResponse](ctx, f.Service, f.standby.Peer, headTimeout, headMethod, request)
	if errors.Is(err, errStopped) || errors.Is(err, ErrPeerUnavailable) {
		return response, err
	}
	if err != nil { // As text, so that a full pool of the source does not count as this cluster's.
		return response, fmt.Errorf("request to cluster %q: %s", f.standby.Peer, err.Error())
	}
	f.mayHavePin, f.writerKey = request.NeedsPin, response.WriterKey
	return response, nil
}

func (f *follower) checkHead(previous, head volume.Head) error {
	if err := head.Validate(); err != nil {
		return fmt.Errorf("%w: %s", errInvalidHead, err.Error())
	}
	if limit := f.Clock.ReadInterval().Latest.Add(maxClockSkew); head.Watermark > limit || head.Watermark < previous.Watermark {
		return fmt.Errorf("the time of cluster %q is %s, expected %s to %s; check the clocks of both clusters' voters", f.standby.Peer, head.Watermark, previous.Watermark, limit)
	}
	return nil
}

// handleFailure releases a GC hold that only keeps garbage, and records cause for the status.
func (f *follower) handleFailure(ctx context.Context, current catalog.Record[progress], cause error) {
	f.failureCount++
	next := current.Value
	next.Failure = f.classifyFailure(cause)
	if next.Failure.State != Interrupted || time.Since(f.progressTime) >= slowPathTimeout {
		_ = f.Catalog.RemovePin(ctx, f.standby.HoldPin) // The next failure repeats it.
	}
	if f.failureCount < reportedFailureCount && !errors.Is(cause, ErrPeerUnavailable) || next.Failure == current.Value.Failure {
		return
	}
	if next.Failure.State != current.Value.Failure.State {
		f.Logger.Warn("a standby does not follow its source", "standby", f.standby.Name, "state", next.Failure.State, "cause", next.Failure.Cause)
	}
	_, _ = f.Catalog.Transact(ctx, f.Records.replaceProgress(current, next)) // The next failure repeats it.
}

func (f *follower) classifyFailure(cause error) failure {
	state := Interrupted
	switch {
	case errors.Is(cause, errStopped):
		state = Stopped
	case errors.Is(cause, pool.ErrFull):
		state, cause = Blocked, f.newFullPoolError()
	case errors.Is(cause, timeindex.ErrCorruptPage), errors.Is(cause, timeindex.ErrUnknownVersion):
		state, cause = Blocked, fmt.Errorf("%w: %w", errInvalidHead, cause)
	case errors.Is(cause, volume.ErrPoolFull), errors.Is(cause, errInvalidHead), errors.Is(cause, errTooManyGuards):
		state = Blocked
	}
	return failure{State: state, Cause: sanitizeText(cause.Error())}
}
