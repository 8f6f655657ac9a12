package gateway

import (
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
)

const (
	// maxShardBitsPerSecond is about what one TCP connection carries over 30 ms with Linux's default buffers.
	maxShardBitsPerSecond = 640_000_000
	// preferredShardBitsPerSecond applies as far as each shard has a node of its own, which sends three copies of what it pulls.
	preferredShardBitsPerSecond = 250_000_000
	minShardCount               = 2
	maxShardCount               = 64

	// payloadShare is the part of a budget that carries blocks. The rest covers headers,
	// and keeps the queue short on a link that is no faster than its budget.
	payloadShare = 0.94
	// pacingShare is the rate at which a source sends background replies. Its excess over payloadShare clears a backlog.
	pacingShare = 0.97
	// blockOverheadBytes is the framing of one block in a reply.
	blockOverheadBytes = 16
	// pageSizeEstimate is the nominal size of a pull with PriorityIndex.
	pageSizeEstimate = 16 << 10

	// batchDuration is the budget of one background request. Its reply is paced, so it does not delay a demand read.
	batchDuration = 12 * time.Millisecond
	minBatchCount = 4
	// burstDuration is how much unused budget is kept, and how far demand reads may run ahead of it.
	burstDuration = 5 * time.Millisecond
	// windowMargin is the time that a background pull may spend at the source without slowing the link.
	windowMargin = 50 * time.Millisecond
	// demandWindowMargin is the same time for a demand read. It bounds the replies that a stall leaves queued on the link.
	demandWindowMargin = 500 * time.Millisecond
	// A source counts as pacing after minLateReplyCount consecutive replies that exceeded windowMargin.
	minLateReplyCount = 8

	// Stamping a block that is present reads its three copies. The link does not limit that, so
	// it may run at stampRateFactor times the budget, or at minStampBytesPerSecond.
	stampRateFactor        = 3
	minStampBytesPerSecond = 64 << 20
)

// division is how a destination divides the budget of a link.
type division struct {
	bitsPerSecond uint64
	shardCount    int
}

func divideBudget(bitsPerSecond uint64, nodeCount int) division {
	countShards := func(shardBitsPerSecond uint64) int {
		return int(min((bitsPerSecond-1)/shardBitsPerSecond+1, maxShardCount))
	}
	return division{bitsPerSecond, max(countShards(maxShardBitsPerSecond), min(countShards(preferredShardBitsPerSecond), nodeCount), minShardCount)}
}

func (d division) getShardBytesPerSecond() float64 {
	return float64(d.bitsPerSecond) / 8 / float64(d.shardCount)
}

// budget paces the requests of one shard. A request is charged an estimate of its
// reply, and the difference when the reply arrives.
type budget struct {
	bytesPerSecond float64
	// chargedUntil is when the bytes charged so far will have passed at bytesPerSecond.
	chargedUntil time.Time
	recentSizes  [priorityCount]int
	minRoundTrip time.Duration
	// pendingBytes is the estimate of the replies that have not arrived and are not overdue.
	pendingBytes int
	// lateReplyCount counts only the priorities that are paced at the source.
	lateReplyCount int
	// stampedUntil is chargedUntil for blocks that were present.
	stampedUntil time.Time
}

func (b *budget) setDivision(link division) {
	b.bytesPerSecond = payloadShare * link.getShardBytesPerSecond()
}

func (b *budget) countBytes(duration time.Duration) int {
	return int(b.bytesPerSecond * duration.Seconds())
}

// estimateSize has a lower limit, which bounds the excess when content stops being compressible.
func (b *budget) estimateSize(priority Priority) int {
	nominal := block.Size
	if priority == PriorityIndex {
		nominal = pageSizeEstimate
	}
	if b.recentSizes[priority] == 0 {
		return nominal
	}
	return max(b.recentSizes[priority], nominal/4)
}

func (b *budget) getBatchLimit(priority Priority) int {
	return min(max(b.countBytes(batchDuration)/b.estimateSize(priority), minBatchCount), pool.MaxHashesPerGet)
}

// getDelay returns how long a request must wait. It is not positive if the request may be sent.
func (b *budget) getDelay(priority Priority, now time.Time) time.Duration {
	debt := max(b.chargedUntil.Sub(now), 0)
	if priority == PriorityDemand {
		// A demand read does not wait out the background batch before it.
		return debt - burstDuration - max(batchDuration, b.getDuration(minBatchCount*pageSizeEstimate))
	}
	return debt
}

// isWindowFull keeps background requests from queuing at a slow source, where a demand read could not overtake them.
func (b *budget) isWindowFull() bool { return b.pendingBytes > b.getWindowBytes(windowMargin) }

func (b *budget) getWindowBytes(margin time.Duration) int {
	return b.countBytes(b.getWindowDuration(margin))
}

func (b *budget) getWindowDuration(margin time.Duration) time.Duration {
	return b.minRoundTrip*3/2 + margin
}

func (b *budget) isSourcePacing() bool { return b.lateReplyCount >= minLateReplyCount }

func (b *budget) getDuration(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) / b.bytesPerSecond * float64(time.Second))
}

// chargeStamps returns how long a request must delay its reply. Its absent blocks wait for the link, and so pay for some present ones.
func (b *budget) chargeStamps(presentCount, absentCount int, now time.Time) time.Duration {
	blockCount := presentCount - stampRateFactor*absentCount
	if blockCount <= 0 {
		return 0
	}
	seconds := float64(blockCount*block.Size) / max(stampRateFactor*b.bytesPerSecond, minStampBytesPerSecond)
	delay := max(b.stampedUntil.Sub(now), 0)
	b.stampedUntil = now.Add(delay + time.Duration(seconds*float64(time.Second)))
	return delay
}

// charge is a request that is not settled.
type charge struct {
	priority              Priority
	blockCount, byteCount int
	sentAt                time.Time
}

func (b *budget) chargeRequest(priority Priority, blockCount int, now time.Time) charge {
	byteCount := blockCount * b.estimateSize(priority)
	b.chargeBytes(byteCount, now)
	b.pendingBytes += byteCount
	return charge{priority: priority, blockCount: blockCount, byteCount: byteCount, sentAt: now}
}

func (b *budget) chargeBytes(byteCount int, now time.Time) {
	if earliest := now.Add(-burstDuration); b.chargedUntil.Before(earliest) {
		b.chargedUntil = earliest
	}
	b.chargedUntil = b.chargedUntil.Add(b.getDuration(byteCount))
}

func (b *budget) settleRequest(request charge, replyBytes int, now time.Time) {
	byteCount := replyBytes + request.blockCount*blockOverheadBytes
	b.chargedUntil = b.chargedUntil.Add(b.getDuration(byteCount - request.byteCount))
	b.pendingBytes -= request.byteCount
	if replyBytes == 0 {
		return
	}
	b.recentSizes[request.priority] = (3*b.estimateSize(request.priority) + byteCount/request.blockCount) / 4
	roundTrip := now.Sub(request.sentAt)
	if b.minRoundTrip == 0 || roundTrip < b.minRoundTrip {
		b.minRoundTrip = roundTrip
	}
	if request.priority.isPacedAtSource() {
		if b.lateReplyCount++; roundTrip <= b.getWindowDuration(windowMargin) {
			b.lateReplyCount = 0
		}
	}
}
