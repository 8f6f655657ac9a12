package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/store/hashindex"
)

// announceBatchSize keeps a message of directory entries below transport.MaxMessageSize.
const announceBatchSize = 16 << 10

var errNotFound = errors.New("no directory has the block")

// Put implements pool.Writer for the pages of the time index. The next publish announces them.
func (n *node) Put(ctx context.Context, pages []block.Block, _ pool.PutOptions) (id.Generation, error) {
	generation := n.written.getGeneration()
	if len(pages) == 0 {
		return generation, nil
	}
	var chunks chunkList
	for _, page := range pages {
		content, err := page.Encoded.AppendContent(nil)
		if err != nil {
			return 0, err
		}
		chunks.addRecord(record{Block: page}, content, maxRoundBytes)
	}
	durable := make(chan struct{})
	n.bulkStream.enqueueChunks(chunks, func() { close(durable) })
	n.bulkStream.sendRounds()
	if err := notify.Wait(ctx, durable); err != nil {
		return 0, err
	}
	for _, stored := range chunks {
		n.addLocations(stored.locations)
	}
	return generation, nil
}

// GetMany implements timeindex.Reader.
func (n *node) GetMany(ctx context.Context, hashes []block.Hash, _ pool.GetOptions, deliver func(index int, content []byte)) error {
	for index, hash := range hashes {
		content, err := n.getBlock(ctx, hash)
		if err != nil {
			return err
		}
		deliver(index, content)
	}
	return nil
}

// getBlock is the lookup by name: one hop to an owner of hash, and one to a member of the segment.
func (n *node) getBlock(ctx context.Context, hash block.Hash) ([]byte, error) {
	failures := []error{fmt.Errorf("%w: %s", errNotFound, hash)}
	for _, holder := range slices.Concat([]id.Node{n.self.getName()}, n.table.ListHolders(n.table.GetPartition(hash))) {
		reply, err := n.callNode(ctx, holder, locateMethod, hash[:])
		failures = append(failures, err)
		for _, location := range decodeLocations(reply) {
			if !location.Exists() || location.Hash != hash {
				continue
			}
			content, err := n.readBlock(ctx, location)
			if err == nil {
				return content, nil
			}
			failures = append(failures, err)
		}
	}
	return nil, errors.Join(failures...)
}

// readBlock returns the first copy at location that matches its hash. It prefers the local one.
func (n *node) readBlock(ctx context.Context, location hashindex.Entry) ([]byte, error) {
	members := segmentID(location.Pack).listMembers()
	first := max(slices.Index(members, n.self), 0)
	failures := []error{fmt.Errorf("no copy of %s is readable", location.Hash)}
	for _, member := range slices.Concat(members[first:], members[:first]) {
		content, err := n.callNode(ctx, member.getName(), readMethod, encodeLocations(location))
		if err == nil {
			content, err = block.Block{Hash: location.Hash, Encoded: content}.AppendVerifiedContent(nil)
		}
		if err == nil {
			return content, nil
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

// addLocations makes blocks readable by name on this node, and queues them for announceLocations.
func (n *node) addLocations(locations []hashindex.Entry) {
	n.written.addLocations(locations)
	n.entryMutex.Lock()
	defer n.entryMutex.Unlock()
	n.queueEntriesLocked(locations)
}

// removeLocations queues a tombstone for each block that has no newer copy than the one in locations.
func (n *node) removeLocations(locations []hashindex.Entry) error {
	n.entryMutex.Lock()
	defer n.entryMutex.Unlock()
	keys := make([]block.Hash, len(locations))
	for position, location := range locations {
		keys[position] = computeDirectoryKey(location.Hash, n.self)
	}
	current, err := n.directory.index.GetMany(keys)
	var tombstones []hashindex.Entry
	for position, entry := range current {
		if location := locations[position]; entry.Pack == location.Pack && entry.Offset == location.Offset {
			tombstones = append(tombstones, hashindex.Entry{Hash: location.Hash})
		}
	}
	n.queueEntriesLocked(tombstones)
	return err
}

func (n *node) queueEntriesLocked(entries []hashindex.Entry) {
	for _, entry := range entries {
		entry.Hash = computeDirectoryKey(entry.Hash, n.self)
		n.unannounced = append(n.unannounced, entry)
	}
	n.directory.applyEntries(n.unannounced[len(n.unannounced)-len(entries):])
}

// announceLocations stores each entry on the three owners of its hash, or on a spare for each owner that fails.
func (n *node) announceLocations(ctx context.Context, locations []hashindex.Entry) error {
	var failures [maxNodeCount]error
	for isComplete := false; !isComplete; {
		var batches [maxNodeCount][]hashindex.Entry
		for _, location := range locations {
			targetCount := 0
			for _, target := range n.table.GetTargets(n.table.GetPartition(location.Hash)) {
				if failures[target] == nil && targetCount < placement.OwnerCount {
					batches[target] = append(batches[target], location)
					targetCount++
				}
			}
			if targetCount < placement.OwnerCount {
				return errors.Join(failures[:]...)
			}
		}
		var calls sync.WaitGroup
		for target, batch := range batches {
			if len(batch) > 0 {
				calls.Go(func() {
					_, failures[target] = n.callNode(ctx, n.table.GetNodes()[target].Name, announceMethod, encodeLocations(batch...))
				})
			}
		}
		calls.Wait()
		isComplete = true
		for target, batch := range batches {
			isComplete = isComplete && (len(batch) == 0 || failures[target] == nil)
		}
	}
	return nil
}
