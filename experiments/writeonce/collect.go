package main

import (
	"context"
	"slices"
	"sync"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/store/hashindex"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// relocationBatchSize is the number of live blocks that a collection reads and stores at once.
const relocationBatchSize = 56

// segmentContent is what a writer knows about one of its segments.
type segmentContent struct {
	// locations grows to recordCount as the records are published.
	locations   []hashindex.Entry
	recordCount int
	isFull      bool
	generation  id.Generation
}

// segmentTable lists the blocks in the segments of one writer.
type segmentTable struct {
	mutex      sync.Mutex
	contents   map[segmentID]*segmentContent
	generation id.Generation
}

// addRound counts the records of sent. If the round fails, they are never published there, and its segment is never collected.
func (t *segmentTable) addRound(sent *round, isLast bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if sent.offset == 0 {
		t.contents[sent.segment] = &segmentContent{}
	}
	content := t.contents[sent.segment]
	content.isFull = isLast
	for _, next := range sent.chunks {
		content.recordCount += len(next.locations)
	}
}

func (t *segmentTable) addLocations(locations []hashindex.Entry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, location := range locations {
		content := t.contents[segmentID(location.Pack)]
		content.locations, content.generation = append(content.locations, location), t.generation
	}
}

func (t *segmentTable) getGeneration() id.Generation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.generation
}

// advanceGeneration returns the segments that were completely published before the generation that it ends.
func (t *segmentTable) advanceGeneration() (candidates map[segmentID][]hashindex.Entry, floor id.Generation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	candidates = map[segmentID][]hashindex.Entry{}
	for segment, content := range t.contents {
		if content.isFull && len(content.locations) == content.recordCount && content.generation < t.generation {
			candidates[segment] = content.locations
		}
	}
	t.generation++
	return candidates, t.generation - 1
}

func (t *segmentTable) removeSegment(segment segmentID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.contents, segment)
}

// collectGarbage recycles this node's segments that are at least half dead. It marks only from this node's volumes,
// which suffices while volumes neither move nor share copies.
func (n *node) collectGarbage(ctx context.Context) error {
	n.publishMutex.Lock()
	defer n.publishMutex.Unlock()
	candidates, floor := n.written.advanceGeneration()
	n.floor = floor
	isLive := map[block.Hash]bool{n.rootsHash: true}
	markLive := func(hash block.Hash) { isLive[hash] = true }
	walker := n.indexes.NewWalker(n, markLive, markLive)
	for _, v := range n.volumes {
		if err := walker.Walk(ctx, v.index.GetRoot()); err != nil {
			return err
		}
	}
	for segment, locations := range candidates {
		var live, dead []hashindex.Entry
		liveBytes := 0
		for _, location := range locations {
			if isLive[location.Hash] {
				live, liveBytes = append(live, location), liveBytes+int(location.StoredSize)
			} else {
				dead = append(dead, location)
			}
		}
		if liveBytes > n.segmentSize/2 {
			delete(candidates, segment)
			continue
		}
		for batch := range slices.Chunk(live, relocationBatchSize) {
			if err := n.relocateBlocks(ctx, batch); err != nil {
				return err
			}
		}
		if err := n.removeLocations(dead); err != nil {
			return err
		}
	}
	if err := n.announceQueuedLocations(ctx); err != nil {
		return err
	}
	for segment := range candidates {
		n.written.removeSegment(segment)
		for _, member := range segment.listMembers() {
			_, _ = n.callNode(ctx, member.getName(), recycleMethod, byteOrder.AppendUint32(nil, uint32(segment))) // A failure only wastes the file.
		}
	}
	return nil
}

func (n *node) relocateBlocks(ctx context.Context, locations []hashindex.Entry) error {
	blocks, isRead := make([]block.Block, len(locations)), make(chan struct{})
	n.segments.startReads(locations, func(reads []fileio.Read) {
		for position, read := range reads {
			blocks[position] = block.Block{Hash: locations[position].Hash, Encoded: slices.Clone(read.Bytes)}
		}
		close(isRead)
	})
	<-isRead
	for position, local := range blocks {
		if hash, err := local.Encoded.ComputeHash(); err != nil || hash != local.Hash {
			content, err := n.readBlock(ctx, locations[position])
			if err != nil {
				return err
			}
			blocks[position] = block.New(content)
		}
	}
	_, err := n.Put(ctx, blocks, pool.PutOptions{})
	return err
}
