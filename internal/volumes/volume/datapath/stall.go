package datapath

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

const (
	// RequestStallTimeout is the wait of a request at which its volume counts as stalled.
	RequestStallTimeout = 5 * time.Second
	// destageStallTimeout exceeds the time over which the puts of a batch are paced.
	destageStallTimeout = time.Minute
)

// gateStallCauses describe the waits at the gates. A wait at gateWriteLimit is no stall.
var gateStallCauses = [gateCount]string{
	gateBulk: "the node's scheduler", gateLogBudget: "destage to free the log budget", gatePacing: "destage to free the log budget",
	gateSpace: "space in the log or the block pool", gatePayloadMemory: "memory of the node", gateTailMemory: "memory of the node",
	gateEarlierPayload: "the payload of an earlier write", gateStaging: "three copies in the block pool",
}

// stallDetector holds the samples of Writer.SampleStall. The writer's mutex guards the watches.
type stallDetector struct {
	writes, reads, destage scheduling.ProgressWatch
	activeReads            readCounter
}

// readCounter counts the reads in flight in two generations, so that one blocked read is noticed among many that end.
type readCounter struct {
	generation atomic.Uint64
	counts     [2]atomic.Int64
}

// addRead returns the count that the caller must pass to endRead.
func (c *readCounter) addRead() *atomic.Int64 {
	count := &c.counts[c.generation.Load()%2]
	count.Add(1)
	return count
}

// endRead takes the result of addRead. A preempted read counts until its repetitions have ended.
func endRead(ctx context.Context, count *atomic.Int64, err error) {
	if err == nil {
		count.Add(-1)
	} else {
		blockio.AfterRead(ctx, func() { count.Add(-1) })
	}
}

// advanceGeneration starts a generation if all reads of the previous one have ended, and returns the current one.
func (c *readCounter) advanceGeneration() uint64 {
	if c.counts[(c.generation.Load()+1)%2].Load() == 0 {
		c.generation.Add(1)
	}
	return c.generation.Load()
}

// SampleStall describes what has made no progress since earlier calls, or returns "". A wait for a write limit is no stall.
func (w *Writer) SampleStall() string {
	isConfirmationLate := w.log.IsConfirmationLate()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	writeCause := w.describeWriteWait()
	writeWait := w.stalls.writes.RecordSample(writeCause != "", uint64(w.tail.acknowledged))
	readWait := w.stalls.reads.RecordSample(true, w.stalls.activeReads.advanceGeneration())
	destageWait := w.stalls.destage.RecordSample(w.tail.isDestageDue(), uint64(w.tail.published))
	switch {
	case w.ctx.Err() != nil:
		return ""
	case len(w.tail.frozen) > 0 && errors.Is(w.tail.frozen[0].storeError, tail.ErrLostPatch):
		return tail.ErrLostPatch.Error()
	case writeWait >= RequestStallTimeout:
		return fmt.Sprintf("writes have waited %s for %s", writeWait, writeCause)
	case readWait >= RequestStallTimeout && isConfirmationLate:
		return describeReadStall(readWait) + ", or for a confirmation from the log's members"
	case readWait >= RequestStallTimeout:
		return describeReadStall(readWait)
	case destageWait >= destageStallTimeout && w.tail.frozen[0].stored != nil:
		return fmt.Sprintf("destage has waited %s to publish the index in the block pool and the catalog", destageWait)
	case destageWait >= destageStallTimeout:
		return fmt.Sprintf("destage has waited %s to store blocks in the block pool", destageWait)
	}
	return ""
}

// isDestageDue excludes the time in which the scheduler of a busy node may grant nothing. It requires the mutex.
func (t *logTail) isDestageDue() bool {
	return len(t.frozen) > 0 && (t.config.Scheduler.IsIdle() || t.urgency.flow.GetClass() == scheduling.ClassUrgent ||
		time.Since(t.frozen[0].firstWriteTime) > getMaxDeferralAge(t.config.Budget.limits.BatchAge))
}

// describeWriteWait returns what the oldest write waits for, or "". It requires the mutex.
func (w *Writer) describeWriteWait() string {
	switch pending := w.sequencer.pending; {
	case len(pending) > 0 && pending[0].lastSequence <= w.sequencer.durable:
		return "cluster time from the voters"
	case len(pending) > 0:
		return "three copies in the log"
	case len(w.stager.groups) > 0:
		return "three copies in the block pool"
	}
	if first := w.admission.findFirstTicket(); first != nil {
		return gateStallCauses[first.nextGate]
	}
	return ""
}

// SampleStall is as for Writer, but its calls must not be concurrent.
func (v *PastView) SampleStall() string {
	readWait := v.readWatch.RecordSample(true, v.activeReads.advanceGeneration())
	if readWait < RequestStallTimeout {
		return ""
	}
	return describeReadStall(readWait)
}

func describeReadStall(wait time.Duration) string {
	return fmt.Sprintf("a read has waited %s for the block pool", wait)
}
