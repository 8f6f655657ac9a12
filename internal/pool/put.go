package pool

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/blockstore"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/placement"
	"github.com/varve-storage/varve/internal/version"
)

const (
	// maxPutBytesInFlight bounds the unpaced puts of one client. A larger put runs alone.
	maxPutBytesInFlight = 128 << 20
	// windowBlocksPerNode scales a window with the cluster, so that each node still receives large messages.
	windowBlocksPerNode = 20
	// putPlanInterval is how often a waiting put looks for overdue targets.
	putPlanInterval = 25 * time.Millisecond
	// putRetryDelay is how long a put waits before it sends to a failed target again.
	putRetryDelay = 100 * time.Millisecond
)

var errRoutingChanged = errors.New("the table changed or a target restarted")

// Put implements Writer. In the background it sends one window of blocks at a time, so concurrent
// puts alternate whatever their sizes, and log syncs do not queue behind a burst on the disks.
func (c *Client) Put(ctx context.Context, blocks []block.Block, options PutOptions) (id.Generation, error) {
	if options.Flow == nil {
		return c.putWindow(ctx, blocks, Pacing{}, options.Reserve)
	}
	routing, err := c.waitForRouting(ctx)
	if err != nil {
		return 0, fmt.Errorf("put %d blocks: %w", len(blocks), err)
	}
	windowCount := max(1, len(blocks)/(windowBlocksPerNode*len(routing.routes)))
	pacing := Pacing{Deadline: time.Now().Add(options.MaxDelay), Expedited: options.Flow.Expedited()}
	lowest := id.Generation(math.MaxUint64)
	for index := range windowCount {
		window := blocks[index*len(blocks)/windowCount : (index+1)*len(blocks)/windowCount]
		if err := options.Flow.Acquire(ctx, len(window)*block.Size); err != nil {
			return 0, err
		}
		generation, err := c.putWindow(ctx, window, pacing.divideTime(windowCount-index), options.Reserve)
		if err != nil {
			return 0, err
		}
		lowest = min(lowest, generation)
	}
	return lowest, nil
}

func (c *Client) putWindow(ctx context.Context, blocks []block.Block, pacing Pacing, reserve blockstore.Reserve) (id.Generation, error) {
	start := time.Now()
	for isRepeated := false; ; {
		generation, overlapsRepair, err := c.attemptPut(ctx, blocks, pacing, reserve)
		if err == nil && overlapsRepair && !isRepeated {
			// Once is enough: the repair of a later loss finds the copies of this attempt.
			isRepeated = true
			continue
		}
		if err == nil {
			c.metrics.putBlocks.Add(float64(len(blocks)))
			c.metrics.putSeconds.Observe(time.Since(start).Seconds())
			return generation, nil
		}
		if !errors.Is(err, errRoutingChanged) {
			return 0, fmt.Errorf("put %d blocks: %w", len(blocks), err)
		}
	}
}

// selectReserve limits reserve to the values that all nodes accept.
func (c *Client) selectReserve(reserve blockstore.Reserve) blockstore.Reserve {
	if reserve == blockstore.BackgroundReserve && c.config.Members.GetSnapshot().GetClusterVersion() < version.Cluster2 {
		return blockstore.IndexReserve
	}
	return reserve
}

func (c *Client) attemptPut(ctx context.Context, blocks []block.Block, pacing Pacing, reserve blockstore.Reserve) (generation id.Generation, overlapsRepair bool, err error) {
	routing, err := c.waitForRouting(ctx)
	if err != nil {
		return 0, false, err
	}
	if generation, err = c.getGeneration(ctx); err != nil {
		return 0, false, err
	}
	attempt := &putAttempt{
		client: c, routing: routing, blocks: blocks,
		header:          putHeader{version: routing.table.Version, generation: generation, reserve: c.selectReserve(reserve)},
		copies:          make([]copyState, len(blocks)),
		incompleteCount: len(blocks),
		failures:        map[placement.NodeIndex]targetFailure{},
		hasAnswers:      make(chan struct{}, 1),
	}
	defer attempt.releaseBlocks()
	start := readMonotonic()
	if period := pacing.selectPeriod(len(routing.routes)); period > 0 {
		err = attempt.runPaced(ctx, period, pacing.Expedited)
	} else {
		err = attempt.runUnpaced(ctx)
	}
	return generation, attempt.lastRepairStart >= start, err
}
