package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

const (
	// maxShardRootCount keeps a mark request well below transport.MaxMessageSize.
	maxShardRootCount = 8192
	// A worker gets up to maxShardsPerWorker shards of minShardBlockCount or more. That bounds what its loss
	// repeats, while the last, partial messages of each shard to every holder remain a small share.
	maxShardsPerWorker = 8
	minShardBlockCount = 1 << 24
)

// shardState is the coordinator's knowledge of one shard.
type shardState struct {
	// Worker is the last node that was asked to mark it.
	Worker   id.Node `cbor:",omitempty"`
	IsMarked bool    `cbor:",omitempty"`
}

// estimateBlockCounts returns the blocks that each measured volume retains.
func estimateBlockCounts(roots catalog.Roots) map[id.Volume]int64 {
	counts := make(map[id.Volume]int64, len(roots.Volumes))
	for _, volume := range roots.Volumes {
		if volume.Usage != nil {
			counts[volume.ID] = max(volume.Usage.RetainedBlocks, 0)
		}
	}
	return counts
}

// splitIntoShards returns shards of about equal size, the largest first. A group that blockCounts lacks counts as an average one.
func splitIntoShards(groups [][]root, blockCounts map[id.Volume]int64, workerCount int) (shards [][]root) {
	type bin struct {
		roots      []root
		blockCount int64
	}
	var knownCount, totalCount int64
	for _, count := range blockCounts {
		knownCount += count
	}
	sized := make([]bin, len(groups))
	for i, group := range groups {
		count, isKnown := blockCounts[group[0].Volume]
		if !isKnown {
			count = knownCount / int64(max(len(blockCounts), 1))
		}
		sized[i] = bin{group, count + int64(len(group))}
		totalCount += sized[i].blockCount
	}
	compareLargestFirst := func(a, b bin) int { return cmp.Compare(b.blockCount, a.blockCount) }
	slices.SortStableFunc(sized, compareLargestFirst)
	bins := make([]bin, workerCount*int(min(max(totalCount/int64(workerCount)/minShardBlockCount, 1), maxShardsPerWorker)))
	for _, group := range sized {
		smallest := &bins[0]
		for i := range bins {
			if bins[i].blockCount < smallest.blockCount {
				smallest = &bins[i]
			}
		}
		smallest.roots, smallest.blockCount = append(smallest.roots, group.roots...), smallest.blockCount+group.blockCount
	}
	slices.SortStableFunc(bins, compareLargestFirst)
	for _, filled := range bins {
		shards = slices.AppendSeq(shards, slices.Chunk(filled.roots, maxShardRootCount))
	}
	return shards
}

// markShards returns nil only after every shard was walked. The shard of a lost worker goes to another one.
func (c *cycle) markShards(ctx context.Context) error {
	workers := c.selectWorkers()
	pending, started := c.planShards(workers)
	c.startSaving(ctx)
	var remainingCount atomic.Int64
	if remainingCount.Store(int64(len(pending) + len(started))); remainingCount.Load() == 0 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	for worker := range workers {
		group.Go(func() error {
			for index, hasShard := started[worker]; ; hasShard = false {
				if !hasShard {
					select {
					case <-ctx.Done():
						return context.Cause(ctx)
					case index, hasShard = <-pending:
					}
				}
				if !hasShard {
					return nil
				}
				c.setShardState(index, shardState{Worker: worker})
				if err := c.markShard(ctx, worker, index); errors.Is(err, ErrUnreadableIndex) || err != nil && ctx.Err() != nil {
					return err
				} else if err != nil {
					c.excludeNode(worker, err.Error())
					pending <- index
					return nil
				}
				if c.setShardState(index, shardState{IsMarked: true}); remainingCount.Add(-1) == 0 {
					close(pending)
				}
			}
		})
	}
	if err := group.Wait(); err != nil || remainingCount.Load() == 0 {
		return err
	}
	return c.newNoNodeError()
}

// planShards divides the unmarked shards into those that a worker has started under an earlier coordinator, and the rest.
func (c *cycle) planShards(workers map[id.Node]sessionID) (pending chan int, started map[id.Node]int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.shardStates == nil {
		c.shards = splitIntoShards(c.rootGroups, c.blockCounts, max(len(workers), 1))
		c.shardStates = make([]shardState, len(c.shards))
	}
	pending, started = make(chan int, len(c.shardStates)), map[id.Node]int{}
	for index, state := range c.shardStates {
		_, isWorker := workers[state.Worker]
		_, isBusy := started[state.Worker]
		switch {
		case state.IsMarked:
		case isWorker && !isBusy:
			started[state.Worker] = index
		default:
			pending <- index
		}
	}
	return pending, started
}

func (c *cycle) setShardState(index int, state shardState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.shardStates[index] = state
}

// selectWorkers omits the partly connected nodes unless no other is left. They would wait for
// index pages, and exclude each holder that they cannot reach.
func (c *cycle) selectWorkers() map[id.Node]sessionID {
	members, workers := c.config.Members.GetSnapshot(), c.copySessions()
	maps.DeleteFunc(workers, func(name id.Node, _ sessionID) bool {
		node, _ := members.GetNode(name)
		return node.IsPartlyConnected
	})
	if len(workers) == 0 {
		return c.copySessions()
	}
	return workers
}

func (c *cycle) markShard(ctx context.Context, worker id.Node, index int) error {
	if initial, _ := c.config.Members.GetSnapshot().GetNode(worker); !initial.IsPartlyConnected {
		isUsable := func(node membership.Node) bool { return !node.IsPartlyConnected }
		var cancel context.CancelCauseFunc
		ctx, cancel = membership.BindToNode(ctx, c.config.Members, worker, isUsable, fmt.Errorf("%w: node %q has restarted or cannot reach all other nodes", errInterrupted, worker))
		defer cancel(nil)
	}
	request := markRequest{Sessions: c.copySessions(), Roots: c.shards[index], Shard: index + 1}
	response, err := callWhileUp[markResponse](ctx, c.config, worker, markMethod, request)
	for holder, cause := range response.FailedHolders {
		if !defect.IsEnabled(defect.SweepWithIncompleteMarks) {
			c.excludeNode(holder, cause)
		}
	}
	return err
}
