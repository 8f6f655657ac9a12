package repair

import (
	"time"

	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
)

// staleViewTimeout exceeds the time until a node that is cut off from the catalog counts as down.
const staleViewTimeout = 40 * time.Second

// staleClients tracks the processes that may still put to the predecessor of this one.
// One that crashes or is delisted never sends the age of its last put, so this node assumes a late put.
type staleClients struct {
	boots map[id.Node]id.Boot
	// A process that is up after deadline has seen the registration of this one.
	deadline       time.Time
	hasEndedClient bool
}

func newStaleClients(first *view) staleClients {
	clients := staleClients{boots: map[id.Node]id.Boot{}, deadline: time.Now().Add(staleViewTimeout)}
	for _, node := range first.nodes {
		clients.boots[node.name] = node.boot
	}
	return clients
}

// applyView reports whether this node must compare its partitions again. It defers that while another of the
// clients is down, which keeps the pool unhealthy, so that the start of a cluster needs few comparisons.
func (c *staleClients) applyView(previous, current *view) (needsComparison bool) {
	hasDownClient, isPastDeadline := false, time.Now().After(c.deadline)
	for name, boot := range c.boots {
		before, _ := previous.members.GetNode(name)
		member, _ := current.members.GetNode(name)
		switch _, isListed := current.table.FindNode(name); {
		case before.Up && isPastDeadline:
			delete(c.boots, name)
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
		b.staleClients = newStaleClients(b.view)
		return
	}
	needsComparison := b.staleClients.applyView(previous, b.view)
	if needsComparison {
		for _, partition := range b.view.table.ListPartitions(b.self) {
			b.requestWork(partition, true, 0)
		}
	}
}
