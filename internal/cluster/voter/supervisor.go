package voter

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/config"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = 250 * time.Millisecond
	// slowPollInterval paces non-voters, of which there can be a thousand, and repeated copies.
	slowPollInterval = 2 * time.Second
	// copyFailuresBeforeReady lets a node whose replica cannot be written, as on a full
	// disk, serve its blocks while the other voters hold the quorum.
	copyFailuresBeforeReady = 5
	// waitLogDelay keeps the waits of an ordinary start out of the log.
	waitLogDelay = creationDelay + time.Second
	// minRestartDelay is the first delay after a failure within etcd. Each such failure can leak open files or
	// memory, so the delay doubles up to maxRestartDelay, until a member has run for that delay and for minStableRunTime.
	minStableRunTime = time.Minute
	minRestartDelay  = time.Second
	maxRestartDelay  = time.Hour
)

// supervisor starts, stops and repairs this node's member. It belongs to the goroutine of superviseMember, and alone changes the replica of a stopped member.
type supervisor struct {
	*Service
	// replyTimeoutExtension doubles the wait for a database after each timeout, because the
	// leader syncs several times before it replies.
	replyTimeoutExtension time.Duration
	// databaseBytes is the size of the replica's pages at its last inspection.
	databaseBytes int64
	// isReplicaDurable means that rewriteReplica has succeeded since the last inspection.
	isReplicaDurable bool
	// isReplicaRefuted means that the running member has found its replica damaged, which an inspection may not show.
	isReplicaRefuted bool
	// hasDiverged means that the last leader that answered has never had the member of the replica.
	hasDiverged bool
	// hasLeakedFiles means that a failed etcd member holds the replica's files open.
	hasLeakedFiles  bool
	restartDelay    time.Duration
	earliestRestart time.Time
	fault           replicaFault
}

// superviseMember starts this node's member whenever that is due and safe.
func (s *supervisor) superviseMember(ctx context.Context, manager *manager) error {
	for ctx.Err() == nil {
		running, err := s.waitAndStartMember(ctx)
		if err != nil {
			return err
		}
		s.running.Store(running)
		startTime := time.Now()
		s.runMemberTasks(ctx, running, manager)
		s.hasLeakedFiles, s.isReplicaRefuted = !running.stop(), running.isDamaged.Load()
		if time.Since(startTime) > max(minStableRunTime, s.restartDelay) {
			s.restartDelay = 0
		}
		if err := running.failure.getError(); err != nil {
			s.config.Logger.Error("the catalog member has failed, and will start again", "error", err)
			s.recordFailure(err)
			s.delayRestart()
		}
		s.setPhase(PhaseStarting, 0)
		s.running.Store(nil)
	}
	return ctx.Err()
}

// runMemberTasks returns when ctx ends, the member stops as a removed one does, or a task requires it to stop.
func (s *supervisor) runMemberTasks(ctx context.Context, running *server, manager *manager) {
	var tasks sync.WaitGroup
	defer s.waitForTasks(&tasks, running)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { running.adaptElectionTimeout(ctx) })
	tasks.Go(func() { running.detectStalls(ctx) })
	tasks.Go(func() { running.commitPeriodically(ctx) })
	tasks.Go(func() { s.announceCatalog(ctx) })
	tasks.Go(func() { s.lockDatabasePages(ctx, running) })
	for _, task := range []func(context.Context, *server){manager.manageVoters, s.forwardHeartbeats, s.monitorWhileLeader, s.followPeers, s.maintainReserve, s.limitDatabaseGrowth, s.purgeFiles, s.waitUntilFenced, s.verifyContinuously} {
		tasks.Go(func() {
			defer cancel()
			task(ctx, running)
		})
	}
	select {
	case <-running.etcd.StoppingNotify():
	case <-running.failure.failed.Done():
	case <-ctx.Done():
	}
}

// waitForTasks gives up the tasks of a failed member that wait for one of its locks.
func (s *supervisor) waitForTasks(tasks *sync.WaitGroup, running *server) {
	done := make(chan struct{})
	go func() {
		tasks.Wait()
		close(done)
	}()
	if running.waitUnlessFailed(done) {
		return
	}
	running.halt()
	s.running.Store(nil)
	s.setPhase(PhaseStarting, 0)
	select {
	case <-done:
	case <-time.After(peerSilenceTimeout):
	}
}

func (s *supervisor) delayRestart() {
	s.restartDelay = min(max(2*s.restartDelay, minRestartDelay), maxRestartDelay)
	s.earliestRestart = time.Now().Add(s.restartDelay)
}

func (s *supervisor) setWaiting(replica replicaSummary) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.phase, s.replica = PhaseWaiting, replica
}

// inspectOwnReplica enters PhaseWaiting, unless the replica exists and cannot be read now.
func (s *supervisor) inspectOwnReplica() error {
	if err := completeReplacement(s.config.Directory); err != nil {
		return err
	}
	err := readAllFiles(s.getPath(replicaDirectoryName)) // A start rewrites all of them.
	if fileio.IsMediaError(err) {
		s.fault.recordInspection(err)
		return fmt.Errorf("read the replica: %w", err)
	}
	if s.hasLeakedFiles {
		if err := s.renewReplicaFiles(); err != nil {
			s.fault.recordInspection(err)
			return err
		}
		s.hasLeakedFiles = false
	}
	summary, err := inspectReplica(s.getPath(replicaDirectoryName), s.config.Logger)
	s.fault.recordInspection(err)
	if err == nil {
		if err = s.verifyMemberNames(summary.configuration.Members); err != nil {
			summary = replicaSummary{}
		}
	}
	switch {
	case errors.Is(err, errDamagedReplica):
		s.config.Logger.Warn("catalog replica is corrupt and counts as empty", "error", err)
	case err != nil && !isReplicaLost(err):
		return fmt.Errorf("read the replica: %w", err)
	case areDifferentCatalogs(summary.database.catalogID, s.GetCatalogID()):
		return fmt.Errorf("the replica is of catalog %s, expected %s", summary.database.catalogID, s.GetCatalogID())
	}
	s.databaseBytes, s.isReplicaDurable = summary.database.sizeBytes, false
	s.adoptConfiguration(summary.configuration)
	s.setWaiting(summary)
	return nil
}

// isOwnMember reports whether this process may join a running quorum as m. At another
// address it joins as a new member, so that Raft refuses any process that still runs m.
func (s *supervisor) isOwnMember(m member) bool {
	return m.Process.Node == s.config.Self.Name && m.Address == s.config.Self.Address
}

func (s *supervisor) waitAndStartMember(ctx context.Context) (*server, error) {
	waitStart, loggedReason, failedCopyCount := time.Now(), "", 0
	var watchdog leaderWatchdog
	for {
		result := s.pollVoters(ctx, true)
		if s.joinRestoredCatalog(result) {
			continue
		}
		leader, hasLeader := result.findLeader()
		self, isMember := result.newest.findMember(s.isOwnMember)
		isNamed := result.newest.hasNode(s.config.Self.Name)
		if isNamed && s.replaceUnreachableLeader(ctx, &watchdog, result) {
			s.markReady()
		}
		var running *server
		var err error
		switch {
		case ctx.Err() != nil:
		case !result.hasQuorum():
			if !isNamed {
				s.forwardDeclarations(ctx, result)
			}
			running, err = s.startWithoutLeader(ctx, result)
		case isNamed && !hasLeader:
			err = errUnreachableLeader
		case isMember:
			if !leader.State.Configuration.hasNode(s.config.Self.Name) { // A diverged replica can have the configuration with the highest index.
				err = s.checkReplicaObsolete(ctx, result)
			}
			if err != nil {
				s.recordFailure(err)
				break
			}
			running, err = s.startFromLeader(ctx, leader, result.newest, self)
			failedCopyCount++
		case isNamed: // The leader replaces the member once the node has registered its new address.
			s.markReady()
		default:
			if err = s.checkReplicaObsolete(ctx, result); err != nil {
				s.recordFailure(err)
				break
			}
			s.idleAsNonVoter(ctx)
			waitStart, failedCopyCount = time.Now(), 0
		}
		if running != nil || errors.Is(err, membership.ErrNameInUse) {
			return running, err
		}
		if failedCopyCount >= copyFailuresBeforeReady {
			s.markReady()
		}
		if err != nil && time.Since(waitStart) > waitLogDelay && err.Error() != loggedReason {
			loggedReason = err.Error()
			s.config.Logger.Warn("waiting for the catalog", "reason", err)
		}
		limit := maxPollInterval
		if failedCopyCount >= copyFailuresBeforeReady || !isNamed && !s.getIdentity().IsMember && !slices.Contains(s.config.InitialVoters, s.config.Self.Address) {
			limit = slowPollInterval
		}
		if err := retry.Sleep(ctx, min(minPollInterval+time.Since(waitStart)/8, limit)); err != nil {
			return nil, err
		}
	}
}

// idleAsNonVoter requires a quorum of this node's catalog whose configuration does not name the node.
func (s *supervisor) idleAsNonVoter(ctx context.Context) {
	s.markReady()
	s.setWaiting(replicaSummary{})
	s.recordFailure(nil)
	*s = supervisor{Service: s.Service}
	s.clearFault()
	s.removeFiles(completeDirectoryName, replicaDirectoryName, partialDirectoryName, seedFileName)
	var discoveryRequests <-chan struct{}
	for minimumIdle := time.After(minRediscoveryInterval); ; {
		select {
		case <-minimumIdle:
			discoveryRequests = s.discoveryRequests
			continue
		case <-discoveryRequests:
		case <-s.becameMember:
		case <-ctx.Done():
		}
		return
	}
}

func (s *Service) removeFiles(names ...string) {
	for _, name := range names {
		if err := os.RemoveAll(s.getPath(name)); err != nil {
			s.config.Logger.Warn("cannot remove an obsolete catalog file", "error", err)
		}
	}
}

// checkStartable returns the reason why this process must not start a member now, if there is one.
func (s *supervisor) checkStartable(ctx context.Context, usesOwnReplica bool) error {
	if time.Now().Before(s.earliestRestart) {
		return errors.New(s.buildReport().StartFailure)
	}
	err := s.checkOwnAddress(ctx)
	if err == nil && s.isInFencedBackoff() {
		err = errFenced
	}
	if err == nil && usesOwnReplica {
		err = prepareForWrites(s.getPath(replicaDirectoryName), s.databaseBytes)
	}
	if err == nil && usesOwnReplica && !s.isReplicaDurable {
		err = rewriteReplica(s.getPath(replicaDirectoryName))
		s.isReplicaDurable = err == nil
	}
	return err
}

func (s *supervisor) startFromLeader(ctx context.Context, leader report, current configuration, self member) (*server, error) {
	err := s.checkStartable(ctx, false)
	if err == nil {
		s.keepFaultyReplica()
		s.setPhase(PhaseJoining, self.ID) // From here on, other voters' cold starts count this member as running.
		err = s.copyReplica(ctx, leader.endpoint, databasePath, current, func(m member) bool { return m.ID == self.ID && s.isOwnMember(m) })
		if isOutOfSpace(err) {
			running, rejoinErr := s.rejoinWithOwnReplica(ctx, leader, current, self)
			if rejoinErr == nil {
				s.markReady() // The member may be too far behind to catch up without space.
				return running, nil
			}
			err = fmt.Errorf("%w; %w", err, rejoinErr)
		}
	}
	if err != nil {
		s.setPhase(PhaseStarting, 0)
		s.recordFailure(err)
		return nil, err
	}
	s.hasLeakedFiles, s.isReplicaRefuted = false, false
	return s.startMember(s.buildEtcdConfig(), current.Incarnation, minHardState{})
}

func (s *supervisor) startMember(etcdConfig config.ServerConfig, incarnation clock.Timestamp, bounds minHardState) (running *server, err error) {
	err = prepareForWrites(etcdConfig.DataDir, s.databaseBytes)
	if err == nil {
		err = s.markers.recordLog(etcdConfig.DataDir)
	}
	if err == nil {
		running, err = s.startServer(etcdConfig, incarnation, bounds)
		if s.hasLeakedFiles = err != nil; err == nil {
			s.clearFault()
		} else if suggestsDamage(err) {
			s.fault.isLoadFailure = true
			s.fault.recordOccurrence()
		}
	}
	s.recordFailure(err)
	if s.hasLeakedFiles {
		s.delayRestart()
	}
	if err != nil {
		s.setPhase(PhaseStarting, 0)
		return nil, fmt.Errorf("start the catalog member: %w", err)
	}
	s.config.Logger.Info("catalog member started", "member", running.etcd.MemberID())
	return running, nil
}
