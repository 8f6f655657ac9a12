package voter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// stallTimeout is the time in which a voter must apply a commit to count as running.
const stallTimeout = 3 * time.Second

// Status describes the voters as one node sees them.
type Status struct {
	// Available means that a leader answered, or a majority follows one. A leader without a quorum resigns within a second.
	Available bool
	// WaitingFor lists the names, or else the addresses, of the nodes that block a cold start.
	WaitingFor []string
	// Answering names the nodes that have answered while the catalog is unavailable, at any address.
	Answering []id.Node
	// Faulty names the running nodes whose faulty or lost replicas block a cold start until DeclareDestroyed gives them up.
	Faulty []id.Node
	// Message explains why the catalog is unavailable, and what to do.
	Message string
	// Problems is empty if an available catalog keeps its quorum after the loss of any two machines.
	Problems []string
	Warnings []string

	// redundancy is set if Available is.
	redundancy redundancy
}

// GetStatus polls the voters. It needs no quorum, and waits a second for a silent voter.
func (s *Service) GetStatus(ctx context.Context) Status {
	result := s.pollVoters(ctx, false)
	var status Status
	for _, r := range result.foreignReports {
		status.Warnings = append(status.Warnings, fmt.Sprintf(
			"node %s at %s belongs to another catalog (%s) of the same cluster name; stop it, and mount its disk or empty its data directory",
			r.Process.Node, r.endpoint, r.State.CatalogID))
	}
	status.Warnings = append(status.Warnings, listZoneWarnings(result.newest, s.getNodes())...)
	if _, text := result.describeMembers(result.listFrozenVoters()); text != "" {
		status.Warnings = append(status.Warnings, "the marker directory of "+text+" is not writable; such a voter stops when another is added, "+
			"and none is added if that would cost the quorum; repair it, or set --marker-dir to another directory")
	}
	slices.Sort(status.Warnings)
	if status.Available = result.hasQuorum(); status.Available {
		status.redundancy = result.getRedundancy()
		status.Problems = slices.Clone(status.redundancy.problems)
		if leader, _ := result.findLeader(); leader.DivergedNode != "" {
			status.Problems = append(status.Problems, fmt.Sprintf("the catalog has started from older disks, and lacks commits that node %s has, so volumes may have older content; "+
				"stop all nodes, save its replica with `varve cluster salvage`, and restore that", leader.DivergedNode))
		}
		return status
	}
	plan := result.planColdStart(s.config.InitialVoters)
	status.WaitingFor, status.Message = plan.waitingFor, plan.message
	for _, r := range result.listReleasableReports() {
		status.Faulty = append(status.Faulty, r.Process.Node)
	}
	status.Answering = s.listAnsweringNodes(ctx, result, nil, pollTimeout)
	return status
}

// listAnsweringNodes adds to the nodes in result those that answer at addresses, or at a new address that a voter knows.
func (s *Service) listAnsweringNodes(ctx context.Context, result *survey, addresses []string, timeout time.Duration) (names []id.Node) {
	for _, r := range result.reports {
		names, addresses = append(names, r.Process.Node), append(addresses, r.MovedNodeHints...)
	}
	addresses = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addresses))), func(address string) bool {
		_, hasAnswered := result.reports[address]
		return hasAnswered
	})
	replies := make(chan *report, len(addresses))
	for _, address := range addresses {
		go func() { replies <- s.fetchReportWithin(ctx, address, timeout) }()
	}
	for range addresses {
		if reply := <-replies; reply != nil && !areDifferentCatalogs(reply.State.CatalogID, result.catalogID) {
			names = append(names, reply.Process.Node)
		}
	}
	return names
}

// listStoppedVoters omits a voter only if its own process says that it runs that member under a leader.
func (s *survey) listStoppedVoters() []member {
	return slices.DeleteFunc(s.newest.listVoters(), func(m member) bool {
		r, _ := s.findReport(m)
		return r.Process == m.Process && r.isRunning() && r.MemberID == m.ID && r.IsFollowing
	})
}

func (s *survey) listRedundancyProblems() []string {
	voters, stopped := s.newest.listVoters(), s.listStoppedVoters()
	runningCount, requiredCount := len(voters)-len(stopped), computeQuorum(len(voters))+toleratedLossCount
	if runningCount >= requiredCount {
		return nil
	}
	advice := "another node becomes a voter as soon as one is available"
	if _, text := s.describeMembers(stopped); text != "" {
		advice = fmt.Sprintf("it waits for %s, or for another node to take over", text)
	}
	return []string{fmt.Sprintf("the catalog has %d running voters, but surviving the loss of two machines takes %d; %s", runningCount, requiredCount, advice)}
}

// detectStalls maintains isStalled until ctx ends. Raft still learns of commits while the disk hangs.
func (s *server) detectStalls(ctx context.Context) {
	var awaitedIndex uint64
	for waitStart := time.Now(); retry.SleepAligned(ctx, electionTimeout) == nil; {
		if s.etcd.AppliedIndex() >= awaitedIndex {
			status := s.raftNode.Status()
			awaitedIndex, waitStart = status.GetCommit(), time.Now()
		}
		s.isStalled.Store(time.Since(waitStart) > stallTimeout)
	}
}

func listZoneWarnings(current configuration, nodes *membership.Snapshot) (warnings []string) {
	for zone, voterCount := range countVotersByZone(current, nodes, member{}) {
		isInOtherZone := func(node membership.Node) bool { return node.Zone != zone && node.State != membership.Destroyed }
		if zone != "" && voterCount > toleratedLossCount && slices.ContainsFunc(nodes.ListNodes(), isInOtherZone) {
			warnings = append(warnings, fmt.Sprintf(
				"%d voters are in zone %s, so its loss would stop the catalog; a voter moves once a zone with fewer than %d has a node to spare",
				voterCount, zone, toleratedLossCount))
		}
	}
	return warnings
}

// maxPollRetryCount lets DeclareDestroyed succeed on an overloaded node, where one poll may get no reply in time.
const maxPollRetryCount = 4

// ErrRunning reports an attempt to declare a node destroyed that still answers.
var ErrRunning = errors.New("is running; stop it first, or drain it by leaving out --destroyed")

// DeclareDestroyed records on all reachable voters that the disk of a node is lost, so
// that a cold start no longer waits for it. It needs no quorum. The leader, once there
// is one, sets the node's state to Destroyed. The declaration does not apply to a later
// process of that name. An unknown name returns catalog.ErrNotFound. Of a node in Status.Faulty, it gives up only the replica.
func (s *Service) DeclareDestroyed(ctx context.Context, name id.Node, nodes *membership.Snapshot) error {
	result := s.pollVoters(ctx, false)
	for retryCount := 0; len(result.reports) == 1 && retryCount < maxPollRetryCount; retryCount++ {
		result = s.pollVoters(ctx, false)
	}
	for _, r := range result.listReleasableReports() {
		if r.Process.Node == name {
			return s.callPeer(ctx, http.MethodPost, r.endpoint, releasePath, nil, func(io.Reader) error { return nil })
		}
	}
	var processes []catalog.Member
	var addresses, recipients []string
	if node, exists := nodes.GetNode(name); exists {
		processes, addresses = append(processes, catalog.Member{Node: name, Boot: node.Boot}), append(addresses, node.Address)
	}
	for _, m := range result.newest.Members {
		if m.Process.Node == name {
			processes, addresses = append(processes, m.Process), append(addresses, m.Address)
		} else if reply, hasAnswered := result.findReport(m); hasAnswered {
			recipients = append(recipients, reply.endpoint)
		}
	}
	// An overloaded node misses a poll.
	if slices.Contains(s.listAnsweringNodes(ctx, result, addresses, peerSilenceTimeout), name) {
		return fmt.Errorf("node %s %w", name, ErrRunning)
	}
	if len(processes) == 0 {
		return fmt.Errorf("node %q: %w", name, catalog.ErrNotFound)
	}
	errs := s.sendDeclaration(ctx, processes, recipients)
	// One copy suffices, because a cold start merges the declarations of all voters.
	if !slices.Contains(errs, nil) {
		return errors.Join(fmt.Errorf("%w: no voter recorded that %s is destroyed; start a voter and retry", catalog.ErrUnavailable, name), errors.Join(errs...))
	}
	return nil
}

func (s *Service) sendDeclaration(ctx context.Context, processes []catalog.Member, recipients []string) []error {
	body, err := json.Marshal(processes)
	if err != nil {
		return []error{err}
	}
	ctx, cancel := context.WithTimeout(ctx, peerSilenceTimeout)
	defer cancel()
	errs := make([]error, len(recipients))
	var group sync.WaitGroup
	for index, address := range recipients {
		group.Go(func() {
			errs[index] = s.callPeer(ctx, http.MethodPost, address, destroyedPath, body, func(io.Reader) error { return nil })
		})
	}
	group.Wait()
	return errs
}

// forwardDeclarations restores the declarations that voters have lost with their disks. They do not poll a non-voter that has one.
func (s *supervisor) forwardDeclarations(ctx context.Context, result *survey) {
	for _, destroyed := range result.newest.Members {
		if result.getPhase(destroyed) != PhaseDestroyed {
			continue
		}
		var recipients []string
		for _, m := range result.newest.Members {
			if reply, hasAnswered := result.findReport(m); hasAnswered && !slices.Contains(reply.State.Destroyed, destroyed.Process) {
				recipients = append(recipients, reply.endpoint)
			}
		}
		_ = s.sendDeclaration(ctx, []catalog.Member{destroyed.Process}, recipients) // The next survey shows a failure.
	}
}
