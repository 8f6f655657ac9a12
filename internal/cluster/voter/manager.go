package voter

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmembership "go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

const (
	// manageInterval paces a check that reads only memory unless something has changed.
	manageInterval = 250 * time.Millisecond
	manageTimeout  = 15 * time.Second
)

// manager does the leader's work: it replaces voters, and keeps the catalog's records
// of the voters and of destroyed nodes current.
type manager struct {
	service        *Service
	catalog        *catalog.Catalog
	members        membership.View
	registry       *membership.Registry
	configurations *catalog.Collection[configuration]
	// published is what this node has stored during its current leadership.
	published   []member
	leaderSince time.Time
	learners    learnerHistory
	progress    progressHistory
}

// manageVoters returns when ctx ends.
func (m *manager) manageVoters(ctx context.Context, running *server) {
	m.published, m.leaderSince, m.learners, m.progress = nil, time.Now(), learnerHistory{}, nil
	var committedMembers []member
	for isReady := false; ; {
		membersChanged := m.members.Changed()
		interval := manageInterval
		occupant, _ := running.getConfiguration().findMemberAt(m.service.config.Self.Address)
		if !isReady || occupant.ID != running.etcd.MemberID() {
			isReady = m.confirmReady(ctx, running)
		}
		current := m.service.adoptMemberState(running)
		// A running quorum does not count a learner until its promotion.
		learner, _ := current.findLearner()
		if !isReady || running.isLeader() && slices.Contains(running.streams.listConnectedMembers(), learner.ID) {
			interval = minPollInterval
		}
		// A cold start reads the members from the database, and only a commit updates its size in use.
		if !slices.EqualFunc(current.Members, committedMembers, hasSameRole) || running.isOverQuota() {
			running.commitDatabase()
			committedMembers = current.Members
		}
		if !isReady || !running.isLeader() {
			m.published, m.leaderSince, m.learners, m.progress = nil, time.Now(), learnerHistory{}, nil
		} else if err := m.reconcileVoters(ctx, running); err != nil && ctx.Err() == nil && running.isLeader() {
			m.service.config.Logger.Warn("cannot update the voters; retrying", "error", err)
		}
		select {
		case <-time.After(retry.ComputeAlignedDelay(interval)):
		case <-membersChanged:
		case <-ctx.Done():
			return
		}
	}
}

// confirmReady marks the Service as ready if the member is verified and exchanges messages with a leader.
func (m *manager) confirmReady(ctx context.Context, running *server) bool {
	ctx, cancel := context.WithTimeout(ctx, manageTimeout)
	defer cancel()
	if !running.isVerified.Load() || running.etcd.Lead() == 0 || running.etcd.LinearizableReadNotify(ctx) != nil {
		return false
	}
	if err := running.commitOwnAddress(ctx, m.service.config.Self.Address); err != nil {
		return false
	}
	m.service.adoptMemberState(running)
	m.service.removeFiles(seedFileName, partialDirectoryName)
	running.hasCaughtUp.Store(true)
	m.service.markReady()
	return true
}

// commitOwnAddress updates the configuration after a cold start at a new address.
func (s *server) commitOwnAddress(ctx context.Context, address string) error {
	current := s.getConfiguration()
	if occupant, _ := current.findMemberAt(address); occupant.ID == s.etcd.MemberID() {
		return nil
	}
	// Raft drops a change of the configuration without a reply while another is pending.
	ctx, cancel := context.WithTimeout(ctx, electionTimeout+rand.N(electionTimeout))
	defer cancel()
	if err := s.releaseAddress(ctx, current, address); err != nil {
		return err
	}
	return s.setMemberAddress(ctx, s.etcd.MemberID(), address)
}

// releaseAddress gives the member at address, if there is one, a unique address
// with port 0, because etcd refuses two members at one address.
func (s *server) releaseAddress(ctx context.Context, current configuration, address string) error {
	occupant, exists := current.findMemberAt(address)
	if !exists {
		return nil
	}
	return s.setMemberAddress(ctx, occupant.ID, occupant.ID.String()+"@127.0.0.1:0")
}

func (s *server) setMemberAddress(ctx context.Context, memberID types.ID, address string) error {
	_, err := s.etcd.UpdateMember(ctx, etcdmembership.Member{ID: memberID, RaftAttributes: etcdmembership.RaftAttributes{PeerURLs: []string{"https://" + address}}})
	return err
}

func (m *manager) reconcileVoters(ctx context.Context, running *server) error {
	ctx, cancelAtLeaderChange := running.limitToCurrentLeader(ctx)
	defer cancelAtLeaderChange()
	ctx, cancel := context.WithTimeout(ctx, manageTimeout)
	defer cancel()
	input := planInput{
		current: running.getConfiguration(), nodes: m.members.GetSnapshot(), now: time.Now(), leaderSince: m.leaderSince,
		targetCount: len(m.service.config.InitialVoters), replacementDelay: m.service.config.ReplacementDelay,
		connected: append(running.streams.listConnectedMembers(), running.etcd.MemberID()), learners: m.learners,
	}
	m.progress = m.progress.addObservation(running.raftNode.Status(), input.connected, input.now)
	input.progress = m.progress
	if err := m.publishConfiguration(ctx, input.current); err != nil {
		return err
	}
	if self, _ := input.nodes.GetNode(m.service.config.Self.Name); !self.Up {
		return nil // The view is still the cached one.
	}
	if err := m.updateNodeRecords(ctx, input); err != nil {
		return err
	}
	next := input.planChange()
	if next.kind == addLearner && !m.service.pollVoters(ctx, false).canAddMember() {
		return nil // GetStatus names the voters.
	}
	m.learners.recordPlan(input.current, next, input.now)
	return m.applyChange(ctx, running, input.current, next)
}

func (m *manager) publishConfiguration(ctx context.Context, current configuration) error {
	if slices.Equal(m.published, current.Members) {
		return nil
	}
	_, err := m.catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		// Every node watches the record, so an election alone does not rewrite it.
		stored, _, err := m.configurations.Read(tx, configurationKey)
		if err != nil || !current.isNewerThan(stored.Value) || slices.Equal(current.Members, stored.Value.Members) {
			return err
		}
		return m.configurations.Write(tx, configurationKey, current)
	})
	if err == nil {
		m.published = current.Members
	}
	return err
}

func (m *manager) updateNodeRecords(ctx context.Context, input planInput) error {
	destroyed := m.service.getState().Destroyed
	var errs []error
	for _, node := range input.nodes.ListNodes() {
		found, isMember := input.current.findMemberAt(node.Address)
		if isVoter := isMember && !found.IsLearner && found.Process.Node == node.Name; isVoter != node.Voter {
			errs = append(errs, m.registry.SetVoter(ctx, node.Name, isVoter))
		}
		if process := (catalog.Member{Node: node.Name, Boot: node.Boot}); node.State != membership.Destroyed && slices.Contains(destroyed, process) {
			errs = append(errs, m.applyDeclaration(ctx, process))
		}
	}
	return errors.Join(errs...)
}

func (m *manager) applyDeclaration(ctx context.Context, process catalog.Member) error {
	if apply := m.service.config.ApplyDeclaration; apply != nil {
		return apply(ctx, process)
	}
	return m.registry.MarkDestroyed(ctx, process)
}

func (m *manager) applyChange(ctx context.Context, running *server, planned configuration, next change) (err error) {
	switch next.kind {
	case noChange:
		return nil
	case addLearner:
		if err := running.releaseAddress(ctx, planned, next.member.Address); err != nil {
			return err
		}
		learner := etcdmembership.NewMemberAsLearner(formatMemberName(next.member.Process), buildPeerURLs(next.member.Address), "", nil)
		learner.ID = types.ID(rand.Uint64() | 1) // etcd derives the ID from the address, and refuses one that was removed.
		_, err = running.etcd.AddMember(ctx, *learner)
	case promoteLearner:
		_, err = running.etcd.PromoteMember(ctx, uint64(next.member.ID))
	case removeMember:
		if next.member.ID == running.etcd.MemberID() {
			running.transferLeadership()
			return nil
		}
		_, err = running.etcd.RemoveMember(ctx, uint64(next.member.ID))
	}
	if err == nil {
		m.service.config.Logger.Info("changed the voters", "change", next.kind, "member", next.member.getLabel())
	}
	return err
}
