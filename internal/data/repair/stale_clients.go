package repair

import (
	"context"
	"maps"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// clientQueryInterval paces the queries of one node, because all pairs of nodes need one after a cold start.
const clientQueryInterval = 100 * time.Millisecond

// staleClients tracks the processes that may still put to the predecessor of this one, until each has confirmed otherwise.
// One that crashes or is delisted never sends the age of its last put, so this node assumes a late put.
type staleClients struct {
	boots          map[id.Node]id.Boot
	hasEndedClient bool
}

func newStaleClients(first *view, self id.Node) staleClients {
	clients := staleClients{boots: map[id.Node]id.Boot{}}
	for _, node := range first.members.ListAllNodes() {
		_, isListed := first.table.FindNode(node.Name)
		if node.Name != self && (node.Up || isListed) {
			clients.boots[node.Name] = node.Boot
		}
	}
	return clients
}

// applyView reports whether this node must compare its partitions again. It defers that while another of the
// clients is down, which keeps the pool unhealthy, so that the start of a cluster needs few comparisons.
func (c *staleClients) applyView(current *view) (needsComparison bool) {
	hasDownClient := false
	for name, boot := range c.boots {
		member, _ := current.members.GetNode(name)
		switch _, isListed := current.table.FindNode(name); {
		case member.Boot != boot || member.State == membership.Destroyed || !member.Up && !isListed:
			delete(c.boots, name)
			c.hasEndedClient = true
		case !member.Up:
			hasDownClient = true
		}
	}
	if !hasDownClient {
		needsComparison, c.hasEndedClient = c.hasEndedClient, false
	}
	return needsComparison
}

// trackStaleClients requires the mutex. previous is nil for the first view.
func (b *backlog) trackStaleClients(previous *view) {
	if previous == nil {
		b.staleClients = newStaleClients(b.view, b.self)
		return
	}
	needsComparison := b.staleClients.applyView(b.view)
	if needsComparison {
		for _, partition := range b.view.table.ListPartitions(b.self) {
			b.requestWork(partition, true, 0)
		}
	}
}

// listStaleClients returns nil before the first view.
func (b *backlog) listStaleClients() map[id.Node]id.Boot {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return maps.Clone(b.staleClients.boots)
}

func (b *backlog) removeStaleClient(name id.Node) {
	b.lockAndRefresh() // If a later process of name has answered, the refresh records the end of the tracked one.
	defer b.mutex.Unlock()
	if member, _ := b.view.members.GetNode(name); member.Up { // A deferred comparison may wait for a client that is down.
		delete(b.staleClients.boots, name)
	}
}

// hasNotified reports whether this node knows of the process boot of name, and owes it no age of a put.
func (b *backlog) hasNotified(name id.Node, boot id.Boot) bool {
	b.lockAndRefresh()
	defer b.mutex.Unlock()
	if b.view == nil {
		return false
	}
	member, _ := b.view.members.GetNode(name)
	_, isUnnotified := b.unnotified[name]
	return member.Boot == boot && !isUnnotified
}

// queryStaleClients returns once no stale client is left.
func (s *Service) queryStaleClients(ctx context.Context) error {
	for retry.Sleep(ctx, clientQueryInterval) == nil {
		clients := s.backlog.listStaleClients()
		if clients != nil && len(clients) == 0 {
			break
		}
		for name := range clients {
			if member, _ := s.config.Members.GetSnapshot().GetNode(name); !member.Up {
				continue
			}
			hasNotified, err := transport.CallMonitored[bool](ctx, s.config.Endpoint, name, reportTimeout, checkViewMethod, s.config.Boot)
			if err == nil && hasNotified {
				s.backlog.removeStaleClient(name)
			}
			if err := retry.Sleep(ctx, clientQueryInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Service) handleCheckView(_ context.Context, from id.Node, boot id.Boot) (bool, error) {
	return s.backlog.hasNotified(from, boot), nil
}
