package voter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// CreationWindow is the time after `varve cluster init`, or after AuthorizeCreation, in which empty voters create a catalog.
const CreationWindow = 15 * time.Minute

// ErrCreationRefused reports a node's evidence that the cluster has had a catalog.
var ErrCreationRefused = errors.New("refusing to create a catalog")

// creationGate decides when this node agrees to an empty catalog. Reinstalled machines
// with an old join file look like new ones, and their catalog would be a second one.
type creationGate struct {
	// initTime is when `varve cluster init` ran.
	initTime time.Time
	// authorizationTime is nil until an administrator has asked for a catalog.
	authorizationTime atomic.Pointer[time.Time]
	// earliestTime leaves the voters of an existing catalog the time to announce it.
	earliestTime atomic.Pointer[time.Time]
}

func (g *creationGate) hasFreshJoinFile() bool { return time.Since(g.initTime).Abs() < CreationWindow }

func (g *creationGate) isAuthorized() bool {
	authorizationTime := g.authorizationTime.Load()
	return authorizationTime != nil && time.Since(*authorizationTime) < CreationWindow
}

func (g *creationGate) postponeCreation() { g.earliestTime.Store(new(time.Now().Add(creationDelay))) }

func (g *creationGate) isPostponed() bool { return time.Now().Before(*g.earliestTime.Load()) }

func (g *creationGate) serveAuthorization(http.ResponseWriter, *http.Request) {
	g.authorizationTime.Store(new(time.Now()))
}

// isCreationAuthorized needs an administrator's request at one initial voter, or a fresh join file by the clocks of all.
func (s *survey) isCreationAuthorized(initialVoters []string) bool {
	return slices.ContainsFunc(initialVoters, func(address string) bool { return s.reports[address].IsCreationAuthorized }) ||
		!slices.ContainsFunc(initialVoters, func(address string) bool { return !s.reports[address].HasFreshJoinFile })
}

// AuthorizeCreation lets the initial voters create an empty catalog, whatever the age of their join file. It returns nil once a catalog
// is available, ErrCreationRefused if one has existed and no voter has it, and otherwise catalog.ErrUnavailable with what the creation waits for.
func (s *Service) AuthorizeCreation(ctx context.Context) error {
	result := s.pollVoters(ctx, false)
	if result.hasQuorum() {
		return nil
	}
	plan := result.planColdStart(s.config.InitialVoters)
	hasStartMarker := slices.ContainsFunc(slices.Collect(maps.Values(result.reports)), func(r report) bool { return r.StartMarker != "" })
	if result.newest.isEstablished() { // A new catalog may be electing its leader.
		return fmt.Errorf("%w, and has been created: %s", catalog.ErrUnavailable, plan.message)
	}
	if hasStartMarker || result.catalogID != "" {
		return fmt.Errorf("%w, because the cluster has had one: %s", ErrCreationRefused, plan.message)
	}
	for _, address := range s.config.InitialVoters {
		if _, hasAnswered := result.reports[address]; hasAnswered {
			requestContext, cancel := context.WithTimeout(ctx, pollTimeout)
			_ = s.callPeer(requestContext, http.MethodPost, address, creationPath, nil, func(io.Reader) error { return nil }) // The caller repeats the request.
			cancel()
		}
	}
	return fmt.Errorf("%w: %s", catalog.ErrUnavailable, plan.message)
}

// planCreation starts a new group only if every initial voter confirms that it knows of
// no catalog, and all have staged the same backup or none.
func (s *survey) planCreation(initialVoters []string) coldStart {
	var silent, differing []string
	var digest string
	names, contentHashes := map[id.Node]bool{}, map[string]bool{}
	for _, address := range initialVoters {
		staged := s.reports[address].State.SeedDigest
		contentHashes[getContentHash(staged)] = true
		digest = max(digest, staged)
		names[s.reports[address].Process.Node] = true
	}
	for _, address := range initialVoters {
		switch r, hasAnswered := s.reports[address]; {
		case !hasAnswered || r.Address != address || r.Phase == PhaseStarting:
			silent = append(silent, address)
		case r.State.SeedDigest != digest || r.State.Configuration.isEstablished():
			differing = append(differing, string(r.Process.Node))
		}
	}
	switch {
	case len(silent) > 0:
		return coldStart{waitingFor: silent, message: "the catalog waits for the voters at " + strings.Join(silent, ", ") + " to start"}
	case len(differing) > 0 && s.hasAnyLeader():
		return coldStart{waitingFor: differing, message: "a catalog runs that was not restored from the backup that is staged here; to join it, stop this node and run " +
			"`varve cluster restore` with that catalog's backup and peers, or to replace it, stop all nodes and restore this backup on " + strings.Join(differing, ", ")}
	case len(differing) > 0 && len(contentHashes) == 1:
		return coldStart{waitingFor: differing, message: "a restore needs one release on all voters; stop " + strings.Join(differing, ", ") +
			", upgrade them, and run `varve cluster restore` there again"}
	case len(differing) > 0:
		return coldStart{waitingFor: differing, message: "the restore waits for `varve cluster restore` with the same backup on " + strings.Join(differing, ", ")}
	case len(names) < len(initialVoters):
		return coldStart{waitingFor: initialVoters, message: "two of the voters have the same name; give each its own with --name"}
	case digest == "" && s.catalogID != "":
		return coldStart{waitingFor: initialVoters, message: fmt.Sprintf("nodes hold data of catalog %s, but no voter has a replica of it; "+
			"mount or bring back the voters' disks, and only if those are gone for good, restore a backup", s.catalogID)}
	}
	for _, endpoint := range slices.Sorted(maps.Keys(s.reports)) {
		if r := s.reports[endpoint]; digest == "" && r.StartMarker != "" {
			return coldStart{waitingFor: initialVoters, message: fmt.Sprintf("the cluster has run before (node %s has the file %s), but no voter has a replica of its catalog; "+
				"mount or bring back the voters' disks, and only if those are gone for good, restore a backup or create another cluster with `varve cluster init`", r.Process.Node, r.StartMarker)}
		}
	}
	if digest == "" && !s.isCreationAuthorized(initialVoters) {
		return coldStart{waitingFor: initialVoters, message: "no voter has a catalog, and the join file is too old to create one by itself; " +
			"if this cluster has never run, run `varve cluster create`; otherwise start its current voters, mount their disks or restore a backup"}
	}
	plan := coldStart{starters: initialVoters, message: "the voters are creating the catalog"}
	for _, address := range initialVoters {
		if r := s.reports[address]; r.StartFailure != "" {
			plan.message += fmt.Sprintf("; %s cannot start: %s", r.Process.Node, r.StartFailure)
		}
	}
	return plan
}
