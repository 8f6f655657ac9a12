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

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
)

// Status describes the voters as one node sees them.
type Status struct {
	// Available means that a leader answered. A leader without a quorum resigns within a second.
	Available bool
	// WaitingFor lists the names, or else the addresses, of the nodes that block a cold start.
	WaitingFor []string
	// Message explains why the catalog is unavailable, and what to do.
	Message string
}

// GetStatus polls the voters. It needs no quorum, and waits a second for a silent voter.
func (s *Service) GetStatus(ctx context.Context) Status {
	result := s.pollVoters(ctx, false)
	if _, hasLeader := result.findLeader(); hasLeader {
		return Status{Available: true}
	}
	plan := result.planColdStart(s.config.InitialVoters)
	return Status{WaitingFor: plan.waitingFor, Message: plan.message}
}

// ErrRunning reports an attempt to declare a node destroyed that still answers.
var ErrRunning = errors.New("is running; stop it first, or drain it by leaving out --destroyed")

// DeclareDestroyed records on all reachable voters that the disk of a node is lost, so
// that a cold start no longer waits for it. It needs no quorum. The leader, once there
// is one, sets the node's state to Destroyed. The declaration does not apply to a later
// process of that name. An unknown name returns catalog.ErrNotFound.
func (s *Service) DeclareDestroyed(ctx context.Context, name id.Node, nodes *membership.Snapshot) error {
	result := s.pollVoters(ctx, false)
	var processes []catalog.Member
	if node, exists := nodes.GetNode(name); exists {
		processes = append(processes, catalog.Member{Node: name, Boot: node.Boot})
	}
	var recipients []string
	for _, m := range result.newest.Members {
		if reply, hasAnswered := result.reports[m.Address]; hasAnswered && reply.Process.Node == name {
			return fmt.Errorf("node %s %w", name, ErrRunning)
		}
		if m.Process.Node == name {
			processes = append(processes, m.Process)
		} else if _, hasAnswered := result.reports[m.Address]; hasAnswered {
			recipients = append(recipients, m.Address)
		}
	}
	if len(processes) == 0 {
		return fmt.Errorf("node %q: %w", name, catalog.ErrNotFound)
	}
	body, err := json.Marshal(processes)
	if err != nil {
		return err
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
	// One copy suffices, because a cold start merges the declarations of all voters.
	if !slices.Contains(errs, nil) {
		return errors.Join(fmt.Errorf("%w: no voter recorded that %s is destroyed; start a voter and retry", catalog.ErrUnavailable, name), errors.Join(errs...))
	}
	return nil
}
