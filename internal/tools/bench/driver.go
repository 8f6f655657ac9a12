package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/export/nbd"
)

const (
	// maxQueueDepth limits a volume's requests in flight. Later ones wait in its backlog,
	// and the wait counts as latency.
	maxQueueDepth = 128
	maxBacklog    = 1 << 20
	// maxInlineLength is the largest request, in blocks, that the pacing goroutine sends itself.
	maxInlineLength = 4
	// sweepLength and sweepDepth shape the prefill and the final verification.
	sweepLength = 256
	sweepDepth  = 4
)

// blockState bounds the version that a read of one block may return.
type blockState struct {
	issued, acknowledged Version
}

// driver sends and verifies the requests of one volume. It uses one connection, so the
// versions of a block take effect in ascending order.
type driver struct {
	target    Target
	client    *nbd.Client
	content   Content
	startTime time.Time // of the warm-up
	timeline  *timelineRecorder
	slots     chan struct{}
	pending   sync.WaitGroup // counts submitted operations until they complete

	mutex sync.Mutex
	// backlog[0] is the operation that drainBacklog is sending. While the backlog is not
	// empty no other goroutine sends, which keeps requests in order.
	backlog        []operation
	blocks         []blockState
	latencies      [classCount]Histogram
	longestRequest LongestDelay
	writtenBlocks  uint64
	allWrites      WriteTotals // since startTime
	lastCompletion time.Duration
	failures       Failures
}

// submitOperation never waits for the export, so a stalled volume does not delay the others.
func (d *driver) submitOperation(next operation) error {
	d.mutex.Lock()
	if len(d.backlog) >= maxBacklog {
		d.mutex.Unlock()
		return fmt.Errorf("%w: volume %s is %d requests behind its schedule; lower the rate", ErrOverloaded, d.target.Name, maxBacklog)
	}
	d.pending.Add(1)
	inline := len(d.backlog) == 0 && len(d.slots) < cap(d.slots) && next.class != classBulk && next.length <= maxInlineLength
	if !inline {
		if d.backlog = append(d.backlog, next); len(d.backlog) == 1 {
			d.pending.Go(d.drainBacklog)
		}
	}
	d.mutex.Unlock()
	if inline {
		d.sendOperation(next, d.slots)
	}
	return nil
}

func (d *driver) drainBacklog() {
	d.mutex.Lock()
	for len(d.backlog) > 0 {
		next := d.backlog[0]
		d.mutex.Unlock()
		d.sendOperation(next, d.slots)
		d.mutex.Lock()
		d.backlog = d.backlog[1:]
	}
	d.mutex.Unlock()
}

// sweepVolume writes or reads all blocks in order, and waits for the replies.
func (d *driver) sweepVolume(ctx context.Context, kind class, queueDepth int) {
	slots := make(chan struct{}, queueDepth)
	for first := 0; first < len(d.blocks) && ctx.Err() == nil; first += sweepLength {
		d.pending.Add(1)
		d.sendOperation(operation{class: kind, first: block.Index(first), length: int32(min(sweepLength, len(d.blocks)-first))}, slots)
	}
	d.pending.Wait()
}

// sendOperation waits for one of slots, which it holds until the reply.
func (d *driver) sendOperation(next operation, slots chan struct{}) {
	slots <- struct{}{}
	versions := d.assignVersions(next)
	buffer := bufferpool.Get(len(versions) * block.Size)
	done := func(err error) {
		d.completeOperation(next, versions, buffer.Bytes, err)
		buffer.Release()
		<-slots
		d.pending.Done()
	}
	if next.class == classRead {
		d.client.StartRead(next.first.Offset(), buffer.Bytes, done)
		return
	}
	for index, version := range versions {
		d.content.FillBlock(buffer.Bytes[index*block.Size:], next.first+block.Index(index), version)
	}
	d.client.StartWrite(next.first.Offset(), buffer.Bytes, done)
}

// assignVersions returns, per block, the version that a write stores or the oldest that a read may return.
func (d *driver) assignVersions(next operation) []Version {
	versions := make([]Version, next.length)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index := range versions {
		state := &d.blocks[next.first:][index]
		if next.class == classRead {
			versions[index] = state.acknowledged
		} else {
			state.issued++
			versions[index] = state.issued
		}
	}
	return versions
}

func (d *driver) completeOperation(completed operation, versions []Version, data []byte, err error) {
	now := time.Since(d.startTime)
	if err == nil && completed.class == classRead {
		for index, oldest := range versions {
			d.verifyBlock(data[index*block.Size:][:block.Size], completed.first+block.Index(index), oldest)
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil {
		message := fmt.Sprintf("volume %s, offset %d: %v", d.target.Name, completed.first.Offset(), err)
		d.failures.addFailures(Failures{ErrorCount: 1, FirstError: message})
		return
	}
	if completed.class != classRead {
		for index, version := range versions {
			state := &d.blocks[completed.first:][index]
			state.acknowledged = max(state.acknowledged, version)
		}
		d.allWrites.addTotals(WriteTotals{RequestCount: 1, BlockCount: uint64(completed.length)})
	}
	if completed.measured {
		d.latencies[completed.class].RecordLatency(now - completed.scheduledAt)
		d.longestRequest.recordDelay(d.startTime.Add(completed.scheduledAt), now-completed.scheduledAt)
		d.lastCompletion = max(d.lastCompletion, now)
		if completed.class == classCommit {
			d.timeline.recordCommit(completed.scheduledAt, now-completed.scheduledAt)
		}
		if completed.class != classRead {
			d.writtenBlocks += uint64(completed.length)
		}
	}
}

func (d *driver) verifyBlock(data []byte, index block.Index, oldest Version) {
	version := d.content.IdentifyBlock(data, index)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var problem string
	switch newest := d.blocks[index].issued; {
	case version == 0 && (oldest > 0 || d.target.Zeroed) && !block.IsZeroContent(data):
		problem = "the content matches no write to this block"
	case version < oldest || version > newest:
		problem = fmt.Sprintf("read version %d, expected %d to %d", version, oldest, newest)
	default:
		return
	}
	d.failures.addFailures(Failures{MismatchCount: 1, FirstMismatch: fmt.Sprintf("volume %s, offset %d: %s", d.target.Name, index.Offset(), problem)})
}
