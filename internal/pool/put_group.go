package pool

import (
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/block"
)

const (
	// putGroupDelay is how long a server collects paced puts for one sync. Each sync of
	// the pool can delay a sync of the write log on the same disk.
	putGroupDelay = 200 * time.Millisecond
	// maxPutGroupBlockCount is the size from which a group takes no further put.
	maxPutGroupBlockCount = 64
)

// putGroup is the blocks of several messages with the same header.
type putGroup struct {
	blocks []block.Block
	stored chan struct{}
	err    error
}

// putGrouper merges paced puts, so that a node's syncs do not grow with the number of its peers.
// A waiting put holds no lock of the table or the store.
type putGrouper struct {
	mutex      sync.Mutex
	openGroups map[putHeader]*putGroup
}

// storeInGroup returns the result of the store function of the group's first caller.
func (g *putGrouper) storeInGroup(header putHeader, blocks []block.Block, store func([]block.Block) error) error {
	group, isFirst := g.joinGroup(header, blocks)
	if isFirst {
		time.Sleep(putGroupDelay)
		g.closeGroup(header, group)
		group.err = store(group.blocks)
		close(group.stored)
	}
	<-group.stored
	return group.err
}

func (g *putGrouper) joinGroup(header putHeader, blocks []block.Block) (group *putGroup, isFirst bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	group = g.openGroups[header]
	if isFirst = group == nil || len(group.blocks) >= maxPutGroupBlockCount; isFirst {
		group = &putGroup{stored: make(chan struct{})}
		g.openGroups[header] = group
	}
	group.blocks = append(group.blocks, blocks...)
	return group, isFirst
}

func (g *putGrouper) closeGroup(header putHeader, group *putGroup) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.openGroups[header] == group {
		delete(g.openGroups, header)
	}
}
