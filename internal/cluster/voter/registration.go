package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	// maxNonMemberCount bounds the registrations of members that were removed, or whose addition is not known yet.
	maxNonMemberCount = 8
	// fencedBackoff is the time in which a fenced process does not register again, so that its successor can join a quorum.
	fencedBackoff = 6 * electionTimeout
)

var errFenced = errors.New("another process has taken over the catalog member")

// registration names the only process that may run a member. A greater one replaces it, and thus fences that process.
type registration struct {
	Epoch   int64
	Process catalog.Member
}

func compareRegistrations(a, b registration) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Process.Boot, b.Process.Boot))
}

// registrationMap holds the greatest known registration of each member. It is immutable.
type registrationMap map[types.ID]registration

func mergeRegistrations(a, b registrationMap) registrationMap {
	merged := registrationMap{}
	maps.Copy(merged, a)
	for memberID, candidate := range b {
		if compareRegistrations(candidate, merged[memberID]) > 0 {
			merged[memberID] = candidate
		}
	}
	return merged
}

// pruneRegistrations returns the registrations of the members of current, and the maxNonMemberCount greatest others.
func pruneRegistrations(all registrationMap, current configuration) registrationMap {
	if !current.isEstablished() {
		return all
	}
	pruned := maps.Clone(all)
	nonMembers := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(memberID types.ID) bool {
		return slices.Contains(listMemberIDs(current.Members), memberID)
	})
	slices.SortStableFunc(nonMembers, func(a, b types.ID) int { return compareRegistrations(all[b], all[a]) })
	for _, memberID := range nonMembers[min(len(nonMembers), maxNonMemberCount):] {
		delete(pruned, memberID)
	}
	return pruned
}

// fencingState is guarded by Service.mutex.
type fencingState struct {
	// registrationsContext ends when state.Registrations changes.
	registrationsContext       context.Context
	cancelRegistrationsContext context.CancelFunc
	// lastFenced is when another process last replaced a registration of this one.
	lastFenced time.Time
}

func (s *Service) getRegistrationsContext() context.Context {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.registrationsContext
}

func (s *Service) isInFencedBackoff() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.lastFenced) < fencedBackoff
}

// adoptRegistrations merges received, which must be of this node's catalog. The result applies even if it cannot be saved.
func (s *Service) adoptRegistrations(received registrationMap) {
	if known := s.getState().Registrations; maps.Equal(known, mergeRegistrations(known, received)) {
		return // Requests do not retry a failed save.
	}
	_ = s.updateState(func(state *storedState) bool {
		merged := pruneRegistrations(mergeRegistrations(state.Registrations, received), state.Configuration)
		if maps.Equal(merged, state.Registrations) {
			return false
		}
		for memberID, current := range merged {
			if state.Registrations[memberID].Process == s.getProcess() && current.Process != s.getProcess() {
				s.lastFenced = time.Now()
			}
		}
		state.Registrations = merged
		s.cancelRegistrationsContext()
		s.registrationsContext, s.cancelRegistrationsContext = context.WithCancel(context.Background())
		return true
	})
}

// adoptPeerRegistrations ignores a peer without this node's catalog ID, because all catalogs of one join file
// start with the same member IDs. A member that is creating the catalog may learn that ID after its peers.
func (s *Service) adoptPeerRegistrations(peer peerIdentity) {
	if own := s.getIdentity(); peer.CatalogID == own.CatalogID || own.CatalogID == "" && own.MemberID != 0 {
		s.adoptRegistrations(peer.Registrations)
	}
}

// registerProcess fences every other process of memberID. process must not be running that member.
// The clock orders the new registration after one that no surviving disk could save.
func (s *Service) registerProcess(memberID types.ID, process catalog.Member) {
	known, epoch := s.getState().Registrations, time.Now().UnixMicro()
	if known[memberID].Process == process {
		return
	}
	for _, other := range known {
		epoch = max(epoch, other.Epoch+1)
	}
	s.adoptRegistrations(registrationMap{memberID: {Epoch: epoch, Process: process}})
}

// registerForColdStart makes the registrations that plan requires of this process, except for a member that it runs.
func (s *Service) registerForColdStart(plan coldStart) {
	for _, m := range plan.silentSpareMembers {
		s.registerProcess(m.ID, m.Process)
	}
	for _, memberID := range plan.dueRegistrations[s.getProcess()] {
		if !s.isInFencedBackoff() && memberID != s.getIdentity().MemberID {
			s.registerProcess(memberID, s.getProcess())
		}
	}
}

// checkRegistered returns errFenced if another process than the given one is registered for memberID.
func (s *Service) checkRegistered(memberID types.ID, process catalog.Member) error {
	if current, exists := s.getState().Registrations[memberID]; exists && current.Process != process {
		return fmt.Errorf("%w %s: %s replaces %s", errFenced, memberID, formatMemberName(current.Process), formatMemberName(process))
	}
	return nil
}

// waitUntilFenced also returns when ctx ends.
func (s *Service) waitUntilFenced(ctx context.Context, running *server) {
	for ctx.Err() == nil {
		changed := s.getRegistrationsContext().Done()
		if err := s.checkRegistered(running.etcd.MemberID(), s.getProcess()); err != nil {
			s.config.Logger.Warn("stopping the catalog member; check that no copy of this node's data directory is running", "reason", err)
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// planRegistrations delays a cold start until no process outside the survey can take part in a quorum:
// each member's registered process has answered, and each member has answered with knowledge of that registration.
func (s *survey) planRegistrations() (plan coldStart, isComplete bool) {
	plan = coldStart{message: "the voters are registering with each other", dueRegistrations: map[catalog.Member][]types.ID{}}
	hasAnswered, isKnownToAll := map[catalog.Member]bool{}, true
	for _, r := range s.reports {
		hasAnswered[r.Process] = true
	}
	for _, m := range s.newest.Members {
		registered, isRegistered := s.registrations[m.ID]
		if m.IsLearner && !isRegistered { // It has never started, and its node may not know of it.
			continue
		}
		successor, exists := s.findReport(m)
		if !exists { // The node of m is destroyed, and the learner of another may have started as m.
			successor, exists = s.findReport(member{ID: m.ID, Process: registered.Process})
		}
		if exists && !hasAnswered[registered.Process] {
			plan.dueRegistrations[successor.Process] = append(plan.dueRegistrations[successor.Process], m.ID)
		}
		for _, other := range s.newest.Members {
			if r, exists := s.findReport(other); exists && r.State.Registrations[m.ID] != registered {
				isKnownToAll = false
			}
		}
	}
	plan.silentSpareMembers = s.listSilentSpareMembers()
	return plan, isKnownToAll && len(plan.dueRegistrations)+len(plan.silentSpareMembers) == 0
}
