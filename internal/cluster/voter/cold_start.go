package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmembership "go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// startWithoutLeader returns the running member, or the reason why it cannot start yet.
func (s *supervisor) startWithoutLeader(ctx context.Context, result *survey) (*server, error) {
	own := result.reports[s.config.Self.Address]
	if s.updateFaultyReplica(result) {
		return nil, errors.New("no catalog leader answered")
	}
	if own.Phase == PhaseStarting { // Only a cold start reads the node's own replica.
		err := s.inspectOwnReplica()
		if err != nil {
			s.recordFailure(err)
		}
		return nil, errors.Join(errors.New("no catalog leader answered"), err)
	}
	plan := result.planColdStart(s.config.InitialVoters)
	isStarter, isCreation := slices.Contains(plan.starters, own.endpoint), !result.newest.isEstablished()
	err := s.checkStartable(ctx, own.Log != nil)
	if err == nil && isCreation && isStarter && own.Log == nil {
		_, err = s.readSeed(own.State.SeedDigest, own.State.Configuration.Incarnation)
	}
	s.recordFailure(err)
	if fileio.IsMediaError(err) {
		s.fault.recordOccurrence()
	} else if err == nil && own.Log != nil && !s.fault.isLoadFailure { // Every file was read and written.
		s.clearFault()
	}
	if !errors.Is(err, membership.ErrNameInUse) { // The others need the registrations even if this process cannot start.
		s.registerForColdStart(plan)
	}
	if err != nil {
		return nil, err
	}
	s.registerSpareNode(result, plan)
	memberID, isAssigned := plan.memberIDs[own.endpoint]
	if isAssigned && !isStarter && plan.seedSource != "" {
		return nil, s.reseedReplica(ctx, plan.seedSource, result.newest, memberID)
	}
	if !isStarter || isCreation && own.State.SeedDigest == "" && s.creation.isPostponed() {
		return nil, errors.New(plan.message)
	}
	etcdConfig, incarnation := s.buildEtcdConfig(), result.newest.Incarnation
	startedID := cmp.Or(memberID, cmp.Or(own.Log, &logPosition{}).MemberID)
	if isCreation {
		incarnation = s.configureCreation(result, &etcdConfig)
		startedID = cmp.Or(startedID, etcdmembership.NewMember("", etcdConfig.PeerURLs, etcdConfig.InitialClusterToken, nil).ID)
	}
	s.setPhase(PhaseJoining, startedID)
	s.registerProcess(startedID, s.getProcess())
	result, isConfirmed := s.confirmColdStart(ctx, own, memberID)
	if !isConfirmed {
		s.setPhase(PhaseWaiting, 0)
		return nil, errors.New("another voter has changed its phase during the cold start")
	}
	if isCreation {
		s.recordSeed(seedRecord{Incarnation: incarnation, Digest: own.State.SeedDigest})
		if err := s.createFirstReplica(own, incarnation); err != nil {
			s.setPhase(PhaseStarting, 0)
			return nil, fmt.Errorf("prepare the catalog replica: %w", err)
		}
		return s.startMember(etcdConfig, incarnation, minHardState{})
	}
	if isAssigned && memberID != own.Log.MemberID {
		s.config.Logger.Info("starting the catalog replica as another member", "previous", own.Log.MemberID, "member", memberID)
		if err := reassignReplica(s.config.Directory, result.newest.Incarnation, memberID); err != nil {
			s.setPhase(PhaseStarting, 0)
			s.recordFailure(err)
			return nil, fmt.Errorf("assign the catalog replica to member %s: %w", memberID, err)
		}
	}
	return s.startMember(etcdConfig, result.newest.Incarnation, minHardState{term: result.findUnusedTerm(), commitIndex: result.newest.findCommitIndex(own.Log)})
}

// reseedReplica gives this node a replica of the voter memberID, which the next plan compares like any other.
func (s *supervisor) reseedReplica(ctx context.Context, sourceAddress string, current configuration, memberID types.ID) error {
	if err := s.copyReplica(ctx, sourceAddress, appliedDatabasePath, current, func(m member) bool { return m.ID == memberID }); err != nil {
		return fmt.Errorf("copy the replica of a surviving voter: %w", err)
	}
	s.config.Logger.Info("copied the catalog replica of a surviving voter", "source", sourceAddress)
	s.setPhase(PhaseStarting, 0)
	return nil
}

// confirmColdStart repeats the survey once this process is registered and reports PhaseJoining. Of any members
// that start, the last to do so then counts all the others, however the first surveys interleaved.
func (s *supervisor) confirmColdStart(ctx context.Context, ownWaiting report, memberID types.ID) (result *survey, isConfirmed bool) {
	ownWaiting.State.Registrations = s.getState().Registrations
	result = s.pollVoters(ctx, true)
	result.addReport(ownWaiting)
	_, hasLeader := result.findLeader() // A leader remembers what an earlier process has acknowledged.
	plan := result.planColdStart(s.config.InitialVoters)
	return result, !hasLeader && slices.Contains(plan.starters, ownWaiting.endpoint) && plan.memberIDs[ownWaiting.endpoint] == memberID
}
