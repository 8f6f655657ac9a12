package pool

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

// A put passes these steps. journal/put-flow-control.md has the measurements.
//  1. putAttempt.planCopies selects three targets per block, and divides each target's copies into batches.
//  2. The flow grants the batches one at a time.
//  3. The target's putQueue joins batches into messages.
//  4. The target's scheduler admits each message, and its putGrouper joins messages into one sync.

var errRoutingChanged = errors.New("the table changed or a target restarted")

// Put implements Writer.
func (c *Client) Put(ctx context.Context, blocks []block.Block, options PutOptions) (id.Generation, error) {
	start := time.Now()
	for isRepeated := false; ; {
		generation, overlapsRepair, err := c.attemptPut(ctx, blocks, options, putDelay{startTime: start, maxDelay: options.MaxDelay})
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

func (c *Client) attemptPut(
	ctx context.Context, blocks []block.Block, options PutOptions, delay putDelay,
) (generation id.Generation, overlapsRepair bool, err error) {
	routing, err := c.waitForRouting(ctx)
	if err != nil {
		return 0, false, err
	}
	if generation, err = c.getGeneration(ctx); err != nil {
		return 0, false, err
	}
	attempt := &putAttempt{
		client: c, routing: routing, blocks: blocks, options: options, delay: delay,
		header:          putHeader{version: routing.table.Version, generation: generation, reserve: options.Reserve},
		copies:          make([]copyState, len(blocks)),
		incompleteCount: len(blocks),
		failures:        map[placement.NodeIndex]targetFailure{},
		answers:         putAnswers{ready: make(chan struct{}, 1)},
	}
	defer attempt.withdrawBatches()
	start := readMonotonic()
	err = attempt.completeCopies(ctx)
	return generation, attempt.lastRepairStart >= start, err
}
