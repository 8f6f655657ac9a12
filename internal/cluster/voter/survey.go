package voter

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// Phase is what a node's Service is doing.
type Phase string

const (
	// PhaseUnreachable is shown for a node that does not answer.
	PhaseUnreachable Phase = "unreachable"
	// PhaseDestroyed is shown for an unreachable node that was declared destroyed.
	PhaseDestroyed Phase = "destroyed"
	// PhaseStarting means that the node has not verified its replica yet.
	PhaseStarting Phase = "starting"
	// PhaseWaiting means that the node runs no member.
	PhaseWaiting Phase = "waiting"
	// PhaseJoining means that the node has decided to start its member.
	PhaseJoining Phase = "joining"
	// PhaseRunning means that the member runs and is not the leader.
	PhaseRunning Phase = "running"
	// PhaseLeader means that the member considers itself the leader.
	PhaseLeader Phase = "leader"
)

// report is a node's answer to a poll.
type report struct {
	// Address is the advertised address, and endpoint the one that was polled.
	Address  string
	endpoint string
	Process  catalog.Member
	Phase    Phase
	State    storedState
	// Log is the end of the member's log when it last waited, or nil if it had no valid replica.
	Log *logPosition
	// StartFailure is the error that keeps the member from starting, or empty.
	StartFailure string

	// StatesIdentity is false only for release 0.1.0, whose reports are ignored.
	StatesIdentity bool
	// MemberID is the member that the process runs or is about to start, or zero.
	MemberID types.ID
	// ReplicaMembers lists the members in the database that belongs to Log. The replica can start as any of them.
	ReplicaMembers []types.ID
	// Term is the Raft term of the running member, or zero.
	Term uint64
	// IsFollowing means that the member has a leader and applies its commits.
	IsFollowing bool
	// Hints lists addresses from which members have polled this node.
	Hints []string
	// MovedNodeHints lists the new addresses of nodes that have polled this one.
	MovedNodeHints []string `json:",omitempty"`
	// IsReplicaFaulty means that the node may give up its replica, so that no other node may rely on Log to do the same.
	IsReplicaFaulty bool `json:",omitempty"`
	// HasFullDisk means that the running member has only its allocated space.
	HasFullDisk bool `json:",omitempty"`
	// MemberHistory is nil unless the member is the leader. Earlier releases send none.
	MemberHistory *memberHistory `json:",omitempty"`
	// DivergedNode has a replica with commits that the running catalog lacks, or is empty.
	DivergedNode id.Node `json:",omitempty"`
	// AwaitsRelease means that the replica is faulty, and may have commits that the intact quorum lacks.
	AwaitsRelease bool `json:",omitempty"`
	// IsReplicaReleased means that a cold start may proceed without the replica.
	IsReplicaReleased bool `json:",omitempty"`
	// LastAddition is memberMarker.LastAddition, or nil without that marker.
	LastAddition *logPosition `json:",omitempty"`
	// HasFrozenMarker is markerStore.isFrozen.
	HasFrozenMarker bool `json:",omitempty"`
	// HasFreshJoinFile and IsCreationAuthorized are the state of the creationGate.
	HasFreshJoinFile     bool `json:",omitempty"`
	IsCreationAuthorized bool `json:",omitempty"`
	// StartMarker is the path of the start marker that the process found at its start, or empty.
	StartMarker string `json:",omitempty"`
}

func (r report) isRunning() bool { return r.Phase == PhaseRunning || r.Phase == PhaseLeader }

func (r report) hasStartedAnyMember() bool { return r.isRunning() || r.Phase == PhaseJoining }

// hasStarted reports whether the process runs m or is about to.
func (r report) hasStarted(m member) bool {
	return r.hasStartedAnyMember() && cmp.Or(r.MemberID, m.ID) == m.ID
}

type logPosition struct {
	ClusterID, MemberID types.ID
	Term, Index         uint64
	// CurrentTerm is the last term that the member entered, with or without an entry.
	CurrentTerm uint64
	// HasPendingPromotion means that the log has a learner's promotion which the database lacks.
	HasPendingPromotion bool `json:",omitempty"`
}

func compareLogs(a, b *logPosition) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// survey is the result of polling the voters. It includes the polling node's own report.
type survey struct {
	catalogID id.Catalog
	// reports is keyed by endpoint. It excludes foreignReports, which are those of other catalogs.
	reports        map[string]report
	foreignReports []report
	// newest is the newest configuration in reports.
	newest configuration
	// isNewestVerified is false if newest is from a node that does not know its catalog ID yet.
	isNewestVerified bool
	destroyed        []catalog.Member
	firstVoters      []string
	registrations    registrationMap
	// seed is the newest in reports.
	seed seedRecord
}

// buildSurvey evaluates reports for the catalog of the first one, which is the polling node's own.
// A node that holds no data prefers a catalog that has a leader.
func buildSurvey(reports []report, holdsData bool) *survey {
	result := &survey{reports: map[string]report{}, newest: reports[0].State.Configuration}
	for _, r := range reports {
		result.catalogID = cmp.Or(result.catalogID, r.State.CatalogID)
	}
	hasLeader := slices.ContainsFunc(reports, func(r report) bool { return r.Phase == PhaseLeader && r.State.CatalogID == result.catalogID })
	for _, r := range reports {
		if !holdsData && !hasLeader && r.Phase == PhaseLeader {
			result.catalogID = cmp.Or(r.State.CatalogID, result.catalogID)
		}
	}
	if areDifferentCatalogs(result.catalogID, reports[0].State.CatalogID) {
		reports = slices.Clone(reports)
		reports[0].State, result.newest = storedState{}, configuration{}
	}
	for _, r := range reports {
		result.addReport(r)
	}
	return result
}

func (s *survey) addReport(r report) {
	if areDifferentCatalogs(r.State.CatalogID, s.catalogID) {
		s.foreignReports = append(s.foreignReports, r)
		return
	}
	s.reports[r.endpoint] = r
	s.destroyed, s.firstVoters = append(s.destroyed, r.State.Destroyed...), append(s.firstVoters, r.State.FirstVoters...)
	if r.State.Configuration.isNewerThan(s.newest) {
		s.newest, s.isNewestVerified = r.State.Configuration, false
	}
	if r.State.CatalogID == s.catalogID {
		s.isNewestVerified = s.isNewestVerified || !s.newest.isNewerThan(r.State.Configuration)
		s.registrations = mergeRegistrations(s.registrations, r.State.Registrations)
		if r.State.Seed.Incarnation > s.seed.Incarnation {
			s.seed = r.State.Seed
		}
	}
}

func (s *survey) findLeader() (leader report, exists bool) {
	for _, r := range s.reports {
		if r.Phase == PhaseLeader && r.State.CatalogID == s.catalogID && s.newest.isEstablished() && r.State.Configuration.ClusterID == s.newest.ClusterID {
			return r, true
		}
	}
	return report{}, false
}

// findReport returns the report of the process that answers for m. Of several with its name, that is the one
// that has started m, or else the one at its address. If that leaves two, neither answers for m.
func (s *survey) findReport(m member) (found report, exists bool) {
	bestRank := 0
	for _, r := range s.reports {
		if !s.isNodeOfMember(r.Process.Node, m) && (r.MemberID != m.ID || !r.hasStarted(m)) {
			continue
		}
		rank := 1
		for _, isPreferred := range []bool{r.hasStarted(m), r.Process == m.Process, r.Process.Node == m.Process.Node, r.endpoint == m.Address, r.endpoint == r.Address} {
			rank *= 2
			if isPreferred {
				rank++
			}
		}
		if rank > bestRank {
			found, exists, bestRank = r, true, rank
		} else if rank == bestRank && r.Process != found.Process {
			found, exists = report{}, false
		}
	}
	return found, exists
}

// isComplete reports whether all members of an established configuration have answered at their addresses.
func (s *survey) isComplete() bool {
	return s.newest.isEstablished() && !slices.ContainsFunc(s.newest.Members, func(m member) bool {
		r, _ := s.findReport(m)
		return r.endpoint != m.Address
	})
}

// listSilentMembers returns the members whose logs are unknown. It includes learners,
// because one may have been promoted in a commit that only it still has.
func (s *survey) listSilentMembers() []member {
	return slices.DeleteFunc(slices.Clone(s.newest.Members), func(m member) bool {
		phase := s.getPhase(m)
		return phase != PhaseUnreachable && phase != PhaseStarting
	})
}

func (s *survey) getPhase(m member) Phase {
	if r, hasAnswered := s.findReport(m); hasAnswered {
		return r.Phase
	}
	if slices.Contains(s.destroyed, m.Process) {
		return PhaseDestroyed
	}
	return PhaseUnreachable
}

// describeObstacle returns what keeps m from running, if the reports show more than silence.
func (s *survey) describeObstacle(m member) string {
	if r, hasAnswered := s.findReport(m); hasAnswered {
		return r.StartFailure
	}
	for _, r := range s.foreignReports {
		if r.endpoint == m.Address {
			return fmt.Sprintf("the node at %s has a data directory of another catalog; check that its disk is mounted", m.Address)
		}
	}
	for _, r := range s.reports {
		if r.Process.Node == m.Process.Node {
			return "several processes have this name; stop the copies"
		}
	}
	if r, exists := s.reports[m.Address]; exists {
		return fmt.Sprintf("node %s answers at its address %s", r.Process.Node, m.Address)
	}
	return ""
}

// describeMembers returns the sorted labels of members, and a text that lists them with their obstacles.
func (s *survey) describeMembers(members []member) (labels []string, text string) {
	var descriptions []string
	for _, m := range members {
		description := m.getLabel()
		if obstacle := s.describeObstacle(m); obstacle != "" {
			description += " (" + obstacle + ")"
		}
		labels, descriptions = append(labels, m.getLabel()), append(descriptions, description)
	}
	slices.Sort(labels)
	slices.Sort(descriptions)
	return labels, strings.Join(descriptions, ", ")
}
