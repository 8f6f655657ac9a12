package voter

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/retry"
)

const (
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = 250 * time.Millisecond
	// slowPollInterval paces non-voters, of which there can be a thousand, and repeated copies.
	slowPollInterval = 2 * time.Second
	// copyFailuresBeforeReady lets a node whose replica cannot be written, as on a full
	// disk, serve its blocks while the other voters hold the quorum.
	copyFailuresBeforeReady = 5
	// rediscoveryInterval lets a non-voter find the voters if all were replaced while it was cut off.
	rediscoveryInterval = 5 * time.Minute
	// waitLogDelay keeps the waits of an ordinary start out of the log.
	waitLogDelay = 2 * time.Second
)

// superviseMember starts this node's member whenever that is due and safe.
func (s *Service) superviseMember(ctx context.Context, manager *manager) error {
	for ctx.Err() == nil {
		s.setPhase(PhaseStarting)
		running, err := s.waitAndStartMember(ctx)
		if err != nil {
			return err
		}
		s.running.Store(running)
		s.runMemberTasks(ctx, running, manager)
		running.stop()
		s.running.Store(nil)
	}
	return ctx.Err()
}

// runMemberTasks returns when ctx ends or the member stops, as a removed one does.
func (s *Service) runMemberTasks(ctx context.Context, running *server, manager *manager) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { manager.manageVoters(ctx, running) })
	tasks.Go(func() { s.forwardHeartbeats(ctx, running) })
	tasks.Go(func() { s.monitorWhileLeader(ctx, running) })
	tasks.Go(func() { running.adaptElectionTimeout(ctx) })
	select {
	case <-running.etcd.StoppingNotify():
	case <-ctx.Done():
	}
}

func (s *Service) inspectOwnReplica() error {
	if err := completeReplacement(s.config.Directory); err != nil {
		return err
	}
	position, stored, err := inspectReplica(s.getPath(replicaDirectoryName), s.config.Logger)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("catalog replica is corrupt and counts as empty", "error", err)
	}
	s.adoptConfiguration(stored)
	s.setWaiting(position)
	return nil
}

func (s *Service) setWaiting(position *logPosition) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.phase, s.log = PhaseWaiting, position
}

func (s *Service) waitAndStartMember(ctx context.Context) (*server, error) {
	waitStart, loggedReason, failedCopyCount := time.Now(), "", 0
	for {
		result := s.pollVoters(ctx, true)
		self, isMember := result.newest.findMember(s.config.Self.Address)
		if _, hasLeader := result.findLeader(); hasLeader && !isMember {
			s.idleAsNonVoter(ctx)
			waitStart = time.Now()
		} else if ctx.Err() == nil {
			running, err := s.tryStartMember(ctx, result, self)
			if err == nil {
				return running, nil
			}
			if hasLeader {
				failedCopyCount++
			}
			if failedCopyCount >= copyFailuresBeforeReady {
				s.markReady()
			}
			if time.Since(waitStart) > waitLogDelay && err.Error() != loggedReason {
				loggedReason = err.Error()
				s.config.Logger.Warn("waiting for the catalog", "reason", err)
			}
		}
		limit := maxPollInterval
		if failedCopyCount >= copyFailuresBeforeReady || !isMember && !slices.Contains(s.config.InitialVoters, s.config.Self.Address) {
			limit = slowPollInterval
		}
		if err := retry.Sleep(ctx, min(minPollInterval+time.Since(waitStart)/8, limit)); err != nil {
			return nil, err
		}
	}
}

func (s *Service) idleAsNonVoter(ctx context.Context) {
	s.markReady()
	s.setWaiting(nil)
	if err := os.RemoveAll(s.getPath(replicaDirectoryName)); err != nil {
		s.config.Logger.Warn("cannot remove the catalog replica of a former voter", "error", err)
	}
	select {
	case <-s.becameMember:
	case <-time.After(rediscoveryInterval):
	case <-ctx.Done():
	}
}

// tryStartMember returns the running member, or the reason why it cannot start yet.
func (s *Service) tryStartMember(ctx context.Context, result *survey, self member) (*server, error) {
	leader, hasLeader := result.findLeader()
	if !hasLeader {
		// Only a cold start reads the node's own replica.
		if result.reports[s.config.Self.Address].Phase == PhaseStarting {
			return nil, errors.Join(errors.New("no catalog leader answered"), s.inspectOwnReplica())
		}
		if plan := result.planColdStart(s.config.InitialVoters); !slices.Contains(plan.starters, s.config.Self.Address) {
			return nil, errors.New(plan.message)
		}
	}
	// From here on, other voters' cold starts count this member as running.
	s.setPhase(PhaseJoining)
	etcdConfig, incarnation := s.buildEtcdConfig(), result.newest.Incarnation
	var err error
	var minTerm uint64
	switch {
	case hasLeader:
		err = s.copyReplica(ctx, leader.Address, result.newest, self)
	case !result.newest.isEstablished():
		incarnation, err = s.prepareCreation(result, &etcdConfig)
	case !s.confirmColdStart(ctx, result.reports[s.config.Self.Address]):
		s.setPhase(PhaseWaiting)
		return nil, errors.New("another voter has changed its phase during the cold start")
	default:
		minTerm = result.findUnusedTerm()
	}
	if err != nil {
		s.setPhase(PhaseStarting)
		return nil, fmt.Errorf("prepare the catalog replica: %w", err)
	}
	running, err := s.startServer(etcdConfig, incarnation, minTerm)
	if s.recordStartResult(err); err != nil {
		return nil, fmt.Errorf("start the catalog member: %w", err)
	}
	s.config.Logger.Info("catalog member started", "copied_from_leader", hasLeader)
	return running, nil
}

// confirmColdStart repeats the survey once this node reports PhaseJoining. Of any members that
// start, the last to do so then counts all the others, however the first surveys interleaved.
func (s *Service) confirmColdStart(ctx context.Context, ownWaiting report) bool {
	result := s.pollVoters(ctx, true)
	result.addReport(ownWaiting)
	return slices.Contains(result.planColdStart(s.config.InitialVoters).starters, ownWaiting.Address)
}

func (s *Service) recordStartResult(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.startFailure = ""; err != nil {
		s.phase, s.startFailure = PhaseStarting, err.Error()
	}
}
