package pool

import (
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// putGroupDelay is how long a server collects paced puts for one sync. Each sync of
	// the pool can delay a sync of the write log on the same disk.
	putGroupDelay = 200 * time.Millisecond
	// putGroupBytes is the size at which a group is stored at once. The messages of one putQueue can reach it.
	putGroupBytes = maxPutMessagesInFlight * scheduling.QuantumBytes
)

// putGroup is the blocks of several messages with the same header.
type putGroup struct {
	blocks []block.Block
	size   int
	stored chan struct{}
	err    error
}

// putGrouper merges puts, so that a node's syncs do not grow with the number of its peers.
// A waiting put holds no lock of the table or the store.
type putGrouper struct {
	mutex      sync.Mutex
	openGroups map[putHeader]*putGroup
}

// storeInGroup returns the result of one call of store, by any member of the group. Unless canWait is set, that call starts at once.
func (g *putGrouper) storeInGroup(header putHeader, blocks []block.Block, canWait bool, store func([]block.Block) error) error {
	group, isFirst, hasClosed := g.joinGroup(header, blocks, canWait)
	if isFirst && !hasClosed {
		select {
		case <-group.stored:
		case <-time.After(putGroupDelay):
			hasClosed = g.closeGroup(header, group)
		}
	}
	if hasClosed {
		group.err = store(group.blocks)
		close(group.stored)
	}
	<-group.stored
	return group.err
}

func (g *putGrouper) joinGroup(header putHeader, blocks []block.Block, canWait bool) (group *putGroup, isFirst, hasClosed bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	group, isOpen := g.openGroups[header]
	if isOpen {
		group.blocks = append(group.blocks, blocks...)
	} else {
		group = &putGroup{blocks: blocks, stored: make(chan struct{})}
		g.openGroups[header] = group
	}
	for _, added := range blocks {
		group.size += getPutSize(added)
	}
	hasClosed = !canWait || group.size >= putGroupBytes
	if hasClosed {
		delete(g.openGroups, header)
	}
	return group, !isOpen, hasClosed
}

// closeGroup reports false if another member has closed group.
func (g *putGrouper) closeGroup(header putHeader, group *putGroup) (hasClosed bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.openGroups[header] != group {
		return false
	}
	delete(g.openGroups, header)
	return true
}
