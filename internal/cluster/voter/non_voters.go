package voter

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

const (
	// maxSilentNonVoterCount bounds report.SilentNonVoters.
	maxSilentNonVoterCount = 32
	maxLegacyAddressCount  = 1024
)

// nonVoterState belongs to the search for a later configuration, which a cold start with a lost replica makes. That replica
// and two older disks may be the quorum that replaced the voters. See journal/bugs/older-images-and-former-voters-revive-old-catalog.md.
// It is guarded by Service.mutex.
type nonVoterState struct {
	// hasPolledNonVoters means that enough non-voters have answered since this node's member last had a leader.
	hasPolledNonVoters bool
	silentNonVoters    []catalog.Member
	// callerAddresses has the address that each known node last stated in a poll of this one.
	callerAddresses map[id.Node]string
	// legacyAddresses lists the addresses at which callers of release 0.1.0, which state none, may listen.
	legacyAddresses []string
}

// planNonVoterPoll is complete if no replica is lost, or a voter with a recent view of the nodes has polled them.
// The view of an older disk may lack nodes, or list removed ones.
func (s *survey) planNonVoterPoll(replicas inventory) (plan coldStart, isComplete bool) {
	pollers := slices.Concat(replicas.started, slices.DeleteFunc(slices.Clone(replicas.candidates), func(r report) bool {
		return slices.ContainsFunc(replicas.candidates, func(other report) bool { return compareLogs(other.Log, r.Log) > 0 })
	}))
	if len(replicas.lost) == 0 || replicas.missingCount == 0 || len(pollers) == 0 || slices.ContainsFunc(pollers, func(r report) bool { return !r.AwaitsNonVoters }) {
		return coldStart{}, true
	}
	plan = coldStart{message: "the voters are asking the other nodes for a later configuration"}
	for _, r := range pollers {
		plan.nonVoterPollers = append(plan.nonVoterPollers, r.Process)
		for _, process := range r.SilentNonVoters {
			plan.waitingFor = append(plan.waitingFor, string(process.Node))
		}
	}
	if plan.waitingFor = slices.Compact(slices.Sorted(slices.Values(plan.waitingFor))); len(plan.waitingFor) > 0 {
		lostNames, _ := s.describeMembers(replicas.lost)
		plan.message = fmt.Sprintf("the catalog has lost the replica of %s, and waits for %s, which may have become its voters; "+
			"start them, upgrade any that still run release 0.1.0, or run `varve node remove NODE --destroyed` for each whose disk is lost", strings.Join(lostNames, " and "), strings.Join(plan.waitingFor, ", "))
	}
	return plan, false
}

// pollNonVoters adopts the newest configuration that the nodes outside result.newest know, if plan requires that of this process.
func (s *Service) pollNonVoters(ctx context.Context, result *survey, plan coldStart) {
	if !slices.Contains(plan.nonVoterPollers, s.getProcess()) {
		return
	}
	nodes := slices.DeleteFunc(s.getNodes().ListNodes(), func(node membership.Node) bool {
		return node.State == membership.Destroyed || result.newest.hasNode(node.Name) || slices.Contains(result.destroyed, catalog.Member{Node: node.Name, Boot: node.Boot})
	})
	addresses := s.listNodeAddresses(nodes)
	replies := make([]*report, len(addresses))
	var requests sync.WaitGroup
	for index, address := range addresses {
		requests.Go(func() { replies[index] = s.fetchReport(ctx, address) })
	}
	requests.Wait()
	states := map[id.Node]storedState{}
	for _, reply := range replies {
		if reply == nil {
			continue
		}
		if reply.State.CatalogID == s.GetCatalogID() {
			s.adoptConfiguration(reply.State.Configuration)
		} else if !reply.StatesIdentity && reply.State.Configuration.hasReplacedQuorumOf(result.newest) {
			continue // Release 0.1.0 states its catalog only once its member runs. Until then, it counts as silent.
		}
		states[reply.Process.Node] = reply.State
	}
	silent := result.listAwaitedNonVoters(nodes, states)
	s.recordNonVoterPoll(len(silent) == 0, silent[:min(len(silent), maxSilentNonVoterCount)])
}

// hasReplacedQuorumOf reports whether c is a later configuration of the group of older, with enough new members for a quorum.
func (c configuration) hasReplacedQuorumOf(older configuration) bool {
	added := slices.DeleteFunc(slices.Clone(c.Members), func(m member) bool { return older.hasNode(m.Process.Node) })
	return c.ClusterID == older.ClusterID && c.isNewerThan(older) && len(added) > toleratedLossCount
}

// listAwaitedNonVoters returns those of nodes that were last seen up and are not in states. It returns none if they are too
// few to hide a later configuration, or fewer than the nodes that have kept their state and would have learned of one.
func (s *survey) listAwaitedNonVoters(nodes []membership.Node, states map[id.Node]storedState) (silent []catalog.Member) {
	intactCount := 0
	for _, node := range nodes {
		if state, hasAnswered := states[node.Name]; !hasAnswered && (node.Up || node.WasUp) {
			silent = append(silent, catalog.Member{Node: node.Name, Boot: node.Boot})
		} else if state.Configuration.isEstablished() && !areDifferentCatalogs(state.CatalogID, s.catalogID) {
			intactCount++
		}
	}
	if len(silent) <= toleratedLossCount || len(silent) < intactCount {
		return nil
	}
	return silent
}

func (s *Service) recordNonVoterPoll(isComplete bool, silent []catalog.Member) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasPolledNonVoters, s.silentNonVoters = isComplete, silent
}

func (s *Service) recordCallerAddress(name id.Node, address string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callerAddresses[name] = address
}

// recordLegacyCaller records the host of remoteAddress with the port of each known non-voter.
func (s *Service) recordLegacyCaller(remoteAddress string) {
	host, _, hostErr := net.SplitHostPort(remoteAddress)
	var addresses []string
	for _, node := range s.getNodes().ListNodes() {
		if _, port, err := net.SplitHostPort(node.Address); err == nil && hostErr == nil && !node.Voter {
			addresses = append(addresses, net.JoinHostPort(host, port))
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	mergeList(&s.legacyAddresses, slices.Compact(addresses), maxLegacyAddressCount)
}

func (s *Service) listNodeAddresses(nodes []membership.Node) (addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, node := range nodes {
		if addresses = append(addresses, node.Address); s.callerAddresses[node.Name] != "" {
			addresses = append(addresses, s.callerAddresses[node.Name])
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(append(addresses, s.legacyAddresses...))))
}
