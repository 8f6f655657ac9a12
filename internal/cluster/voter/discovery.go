package voter

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// sampledNodeCount is the number of other nodes that one poll asks about silent members.
	sampledNodeCount = 8
	// announcementInterval paces a running member's requests to former initial voters.
	announcementInterval = 500 * time.Millisecond
	// creationDelay is how long an initial voter must hear of no catalog before it creates an empty one.
	creationDelay = 3 * announcementInterval
	// minRediscoveryInterval limits the polls of a non-voter that has lost the catalog.
	minRediscoveryInterval = 3 * time.Second
)

// RequestDiscovery makes a non-voter poll for the voters, which may all have been replaced
// or have changed their addresses. It does not block.
func (s *Service) RequestDiscovery() { notify.Send(s.discoveryRequests) }

// pollVoters collects reports from the initial voters, from the members of every newer configuration
// that it learns of and from hinted addresses, and adopts what they know.
func (s *Service) pollVoters(ctx context.Context, stopAtLeader bool) *survey {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own, holdsData := s.buildReport(), s.holdsCatalogData()
	reports := []report{own}
	result := buildSurvey(reports, holdsData)
	addresses := slices.Concat(s.config.InitialVoters, own.Hints, s.sampleNodeAddresses())
	isPolled, replies, pendingCount := map[string]bool{own.endpoint: true}, make(chan *report), 0
	for ctx.Err() == nil {
		for _, address := range slices.Concat(addresses, listAddresses(result.newest.Members), s.addresses.listEndpoints(result.newest.Members)) {
			if !isPolled[address] {
				isPolled[address] = true
				pendingCount++
				go s.forwardReport(ctx, address, replies)
			}
		}
		if _, hasLeader := result.findLeader(); pendingCount == 0 || hasLeader && stopAtLeader || result.isComplete() {
			break
		}
		select {
		case reply := <-replies:
			pendingCount--
			if reply != nil && reply.Process != own.Process { // Another address may reach this process too.
				reports, addresses = append(reports, *reply), slices.Concat(reply.Hints, []string{reply.Address})
				result = buildSurvey(reports, holdsData)
			}
		case <-ctx.Done():
		}
	}
	s.adoptSurvey(result)
	return result
}

func (s *Service) adoptSurvey(result *survey) {
	_, hasLeader := result.findLeader()
	silentCount := len(result.listSilentMembers())
	s.isSearching.Store(!hasLeader && silentCount > 0 && (result.newest.hasNode(s.config.Self.Name) || silentCount == len(result.newest.Members)))
	s.addresses.updateRoutes(result)
	s.adoptCatalogID(result.catalogID)
	if result.isNewestVerified && result.catalogID == s.GetCatalogID() {
		s.adoptConfiguration(result.newest)
	}
	if result.catalogID == s.GetCatalogID() {
		s.adoptRegistrations(result.registrations)
		s.recordSeed(result.seed)
	}
	s.recordFirstVoters(result.firstVoters)
	_ = s.recordDestroyed(result.destroyed) // updateState logs the error and retries.
}

// sampleNodeAddresses returns some known nodes while members are missing. Any node
// that has kept its address lets voters that have changed theirs find each other.
func (s *Service) sampleNodeAddresses() (addresses []string) {
	if !s.isSearching.Load() {
		return nil
	}
	nodes := s.getNodes().ListNodes()
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), sampledNodeCount)] {
		addresses = append(addresses, nodes[index].Address)
	}
	return addresses
}

func (s *Service) forwardReport(ctx context.Context, address string, replies chan<- *report) {
	// The request outlives ctx, because canceling it would close a reusable connection.
	reply := s.fetchReport(context.WithoutCancel(ctx), address)
	select {
	case replies <- reply:
	case <-ctx.Done():
	}
}

// fetchReport returns the report of whichever process answers at address, or nil.
func (s *Service) fetchReport(ctx context.Context, address string) *report {
	return s.fetchReportWithin(ctx, address, pollTimeout)
}

func (s *Service) fetchReportWithin(ctx context.Context, address string, timeout time.Duration) *report {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply := &report{endpoint: address}
	err := s.callPeer(ctx, http.MethodGet, address, reportPath, nil, func(body io.Reader) error { return decodeMessage(body, reply) })
	if err != nil || !reply.StatesIdentity {
		return nil
	}
	return reply
}

// recordCaller notes where a polling process is, and that its catalog exists.
func (s *Service) recordCaller(request *http.Request) {
	caller, _ := parseIdentity(request.Header)
	ownID := s.GetCatalogID()
	if areDifferentCatalogs(caller.CatalogID, ownID) {
		return
	}
	isNewCatalog := caller.CatalogID != "" && ownID == ""
	if isNewCatalog {
		s.creation.postponeCreation()
	}
	if caller.IsMember || isNewCatalog {
		s.addresses.addHints(caller.Address, request.RemoteAddr)
	}
	if node, isListed := s.getNodes().GetNode(caller.Process.Node); isListed && !node.Up && node.Address != caller.Address {
		s.movedNodes.addHints(caller.Address, request.RemoteAddr)
	}
}

// announceCatalog polls the initial voters' addresses that no member has any more. Reimaged
// machines there know only of each other, and would create a second catalog.
func (s *Service) announceCatalog(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for retry.SleepAligned(ctx, announcementInterval) == nil {
		state := s.getState()
		for _, address := range state.FirstVoters {
			if _, isMember := state.Configuration.findMemberAt(address); !isMember {
				requests.Go(func() { s.fetchReport(ctx, address) })
			}
		}
	}
}

// followPeers keeps a running member's routes current, and does its part in a cold start. It returns when ctx
// ends, the member was removed, a restore has replaced its group, or a cold start needs the log of this learner.
func (s *Service) followPeers(ctx context.Context, running *server) {
	var watchdog leaderWatchdog
	for retry.SleepAligned(ctx, electionTimeout) == nil {
		hasFailedRequest := running.hasFailedRequest.Swap(false) || !watchdog.startTime.IsZero()
		learner, _ := s.getState().Configuration.findLearner()
		// A learner never campaigns, so it does not notice the loss of its leader.
		if hasFailedRequest || running.etcd.Lead() == 0 || learner.ID == running.etcd.MemberID() || s.addresses.hasRoutes() {
			result := s.pollVoters(ctx, false)
			s.replaceUnreachableLeader(ctx, &watchdog, result)
			var plan coldStart
			if _, hasLeader := result.findLeader(); !hasLeader {
				plan = result.planColdStart(s.config.InitialVoters)
			}
			if plan.runningLearner == running.etcd.MemberID() {
				s.config.Logger.Info("stopping the catalog learner for a cold start")
				return
			}
			s.registerForColdStart(plan)
		}
		newest := s.getState().Configuration
		if running.isRemovedIn(newest) {
			s.config.Logger.Info("stopping the catalog member, because it was replaced")
			return
		}
		if newest.Incarnation > running.incarnation {
			s.config.Logger.Warn("stopping the catalog member, because a restore has replaced its catalog")
			return
		}
	}
}

// isRemovedIn reports whether newest has removed the member. etcd learns that only from a former peer that still runs.
func (s *server) isRemovedIn(newest configuration) bool {
	return newest.ClusterID == s.etcd.Cluster().ID() && newest.Index > max(s.firstSnapshotIndex, s.etcd.AppliedIndex()) &&
		!slices.Contains(listMemberIDs(newest.Members), s.etcd.MemberID())
}
