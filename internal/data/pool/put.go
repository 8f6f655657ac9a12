package pool

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

// A put passes these steps. journal/put-flow-control.md has the measurements.
//  1. putAttempt.planCopies selects three targets per block, and divides each target's copies into batches.
//  2. The flow grants the batches one at a time, as putSpread makes them due.
//  3. The target's putQueue joins batches into messages.
//  4. The target's scheduler admits each message, and its putGrouper joins messages into one sync.

// putOutcome sorts the blocks of the attempts so far. Each block is judged as if it had been put alone, because
// a paced put reaches hundreds of nodes, and an event on one of them would otherwise repeat every put of the cluster.
type putOutcome struct {
	// generation is the lowest stamp of the blocks that have three copies.
	generation id.Generation
	// unfinished lacks three copies on the present processes. overlapping has them, but a holder started a repair meanwhile.
	unfinished, overlapping []block.Block
}

// Put implements Writer.
func (c *Client) Put(ctx context.Context, blocks []block.Block, options PutOptions) (id.Generation, error) {
	delay := putDelay{startTime: time.Now(), maxDelay: options.MaxDelay}
	outcome := putOutcome{generation: math.MaxUint64, unfinished: blocks}
	err := c.finishBlocks(ctx, &outcome, options, delay)
	if err == nil && len(outcome.overlapping) > 0 {
		// Once is enough: the repair of a later loss finds the copies of this repetition.
		outcome.unfinished, outcome.overlapping = outcome.overlapping, nil
		c.metrics.repeatedBlocks.Add(float64(len(outcome.unfinished)))
		err = c.finishBlocks(ctx, &outcome, options, delay)
	}
	if err != nil {
		return 0, fmt.Errorf("put %d blocks: %w", len(blocks), err)
	}
	c.metrics.putBlocks.Add(float64(len(blocks)))
	c.metrics.putSeconds.Observe(time.Since(delay.startTime).Seconds())
	return outcome.generation, nil
}

// finishBlocks makes attempts until outcome.unfinished is empty.
func (c *Client) finishBlocks(ctx context.Context, outcome *putOutcome, options PutOptions, delay putDelay) error {
	for {
		if err := c.attemptPut(ctx, outcome, options, delay); err != nil || len(outcome.unfinished) == 0 {
			return err
		}
		c.metrics.repeatedBlocks.Add(float64(len(outcome.unfinished)))
	}
}

func (c *Client) attemptPut(ctx context.Context, outcome *putOutcome, options PutOptions, delay putDelay) error {
	routing, err := c.waitForRouting(ctx)
	if err != nil {
		return err
	}
	generation, err := c.getGeneration(ctx)
	if err != nil {
		return err
	}
	attempt := &putAttempt{
		client: c, routing: routing, blocks: outcome.unfinished, options: options, delay: delay, start: readMonotonic(),
		header:          putHeader{version: routing.table.Version, generation: generation, reserve: options.Reserve},
		copies:          make([]copyState, len(outcome.unfinished)),
		incompleteCount: len(outcome.unfinished),
		failures:        map[placement.NodeIndex]targetFailure{},
		answers:         putAnswers{ready: make(chan struct{}, 1)},
	}
	defer attempt.withdrawBatches()
	if err := attempt.completeCopies(ctx); err != nil {
		return err
	}
	attempt.updateOutcome(outcome)
	return nil
}

func (a *putAttempt) updateOutcome(outcome *putOutcome) {
	members := a.client.config.Members.GetSnapshot()
	outcome.unfinished = nil
	for index, state := range a.copies {
		switch {
		case !state.isComplete() || a.hasRestartedHolder(index, members):
			outcome.unfinished = append(outcome.unfinished, a.blocks[index])
		case state.overlapsRepair:
			outcome.overlapping = append(outcome.overlapping, a.blocks[index])
		}
	}
	if len(outcome.unfinished) == 0 || len(outcome.unfinished) < len(a.blocks) {
		outcome.generation = min(outcome.generation, a.header.generation)
	}
}

// hasRestartedHolder reports whether a node restarted during the attempt and has a copy of the block at index.
// That node may have lost the copy and finished its repair before the other copies arrived.
func (a *putAttempt) hasRestartedHolder(index int, members *membership.Snapshot) bool {
	if members == a.routing.members {
		return false
	}
	for slot, target := range a.getTargets(index) {
		if a.copies[index].synced.hasSlot(slot) && a.routing.routes[target].hasRestarted(members) {
			return true
		}
	}
	return false
}
