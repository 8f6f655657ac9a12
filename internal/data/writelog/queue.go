package writelog

import (
	"fmt"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/store/logstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// targetBatchSize bounds a batch of several requests. With larger batches, a deep queue
	// moves as one batch, and the network and the disk no longer work at the same time.
	targetBatchSize = 128 << 10
	// maxBatchesInFlight bounds the batches of one volume that have no quorum yet.
	maxBatchesInFlight = 16
	// A queue of more than maxShallowRecordCount records is deep once its depthScore exceeds minDepthScore, which excludes short bursts.
	maxShallowRecordCount = 32
	minDepthScore         = 512
	// The last batch of a deep queue grows while deepPipelineDepth batches are in flight.
	deepPipelineDepth = 2
	// maxCommitSize is the largest request that an application probably waits for.
	maxCommitSize = 33 << 10
)

// batchKind selects the connection of a batch, and the latencies with which it is compared.
type batchKind uint8

const (
	smallBatch batchKind = iota
	bulkBatch
	batchKindCount
)

// batch is the unit of replication. Either a request ends at its last record, or
// none ends in it. A log that is cut to whole requests thus ends with a whole batch.
type batch struct {
	first       id.Sequence
	descriptors []byte
	payloads    [][]byte
	size        int
	isContinued bool
	// class is ClassBulk if all of the batch's requests have it.
	class          scheduling.Class
	firstTimestamp ClockReading
	// isFinal means that no request may be added. A batch is final once it has been sent.
	isFinal bool
	// transmission is the batch's state in the active segment, if it has been sent there.
	transmission *transmission
}

func (b *batch) getEnd() id.Sequence { return b.first + id.Sequence(len(b.payloads)) }

func (b *batch) canGrow() bool { return !b.isFinal && b.size < targetBatchSize }

func (b *batch) getKind() batchKind {
	if b.size > logstore.MaxSmallBodySize {
		return bulkBatch
	}
	return smallBatch
}

// encodeRequest returns the parts of an append request, without copying the payloads.
// With a deadline, it is one of timedAppendMethods.
func (b *batch) encodeRequest(durable position, deadline clock.Timestamp) [][]byte {
	header := make([]byte, 0, appendTimesSize+appendHeaderSize)
	if deadline != 0 {
		header = appendTimes{deadline, b.firstTimestamp.Time}.appendEncoding(header)
	}
	header = appendBatchHeader(header, durable, logstore.Batch{First: b.first, Count: uint32(len(b.payloads)), Continued: b.isContinued})
	parts := append(make([][]byte, 0, 2+len(b.payloads)), header, b.descriptors)
	return append(parts, b.payloads...)
}

// batchQueue holds the records after durable and before next.
type batchQueue struct {
	durable, next id.Sequence
	// lastCommit is the last record of a request of at most maxCommitSize bytes.
	lastCommit id.Sequence
	// depthScore rises with each request that finds a long queue, and falls with any other.
	depthScore int
	// lastTimestamp is that of the latest request.
	lastTimestamp ClockReading
	batches       []*batch
	// The first sentCount batches have been sent to the active segment. The first
	// committedCount have a quorum, but belong to a request that is not yet durable.
	committedCount, sentCount int
}

func (q *batchQueue) addRequest(class scheduling.Class, payloads [][]byte) {
	size := 0
	for _, payload := range payloads {
		if len(payload) > MaxRecordSize {
			panic(fmt.Sprintf("writelog: payload of %d bytes exceeds MaxRecordSize", len(payload)))
		}
		size += descriptorSize + len(payload)
	}
	if size == 0 {
		panic("writelog: request has no payload")
	}
	if q.isLong() {
		q.depthScore = min(q.depthScore+1, 2*minDepthScore)
	} else {
		q.depthScore = max(q.depthScore-1, 0)
	}
	last := q.reserveBatch(size)
	for index, payload := range payloads {
		if last.size+descriptorSize+len(payload) > logstore.MaxBodySize {
			last = q.addBatch()
		}
		last.class = min(last.class, class)
		last.isContinued = index < len(payloads)-1
		last.descriptors = appendDescriptor(last.descriptors, len(payload), last.isContinued)
		last.payloads = append(last.payloads, payload)
		last.size += descriptorSize + len(payload)
		q.next++
	}
	if size <= maxCommitSize && class != scheduling.ClassBulk {
		q.lastCommit = q.next - 1
	}
}

// reserveBatch returns the last batch if size more bytes may be added to it, or else a new one.
func (q *batchQueue) reserveBatch(size int) *batch {
	if count := len(q.batches); count > 0 {
		if last := q.batches[count-1]; !last.isFinal && last.size+size <= targetBatchSize {
			return last
		}
	}
	return q.addBatch()
}

func (q *batchQueue) addBatch() *batch {
	if count := len(q.batches); count > 0 {
		q.batches[count-1].isFinal = true
	}
	added := &batch{first: q.next, class: scheduling.ClassBulk, firstTimestamp: q.lastTimestamp}
	q.batches = append(q.batches, added)
	return added
}

// getUnsentBatch returns the next batch to send, or nil if there is none or too many are in flight.
func (q *batchQueue) getUnsentBatch() *batch {
	if q.sentCount == len(q.batches) {
		return nil
	}
	next, maxCount := q.batches[q.sentCount], maxBatchesInFlight
	if q.isDeep() && next.canGrow() {
		maxCount = deepPipelineDepth
	}
	if q.sentCount-q.committedCount >= maxCount {
		return nil
	}
	return next
}

func (q *batchQueue) isDeep() bool { return q.isLong() && q.isUsuallyLong() }

// isUsuallyLong stays true while a client refills a deep queue whose requests have all ended at once.
func (q *batchQueue) isUsuallyLong() bool { return q.depthScore > minDepthScore }

func (q *batchQueue) isLong() bool { return q.next-q.durable-1 > maxShallowRecordCount }

// markSent gives the result of getUnsentBatch its transmission.
func (q *batchQueue) markSent(started *transmission) {
	sent := q.batches[q.sentCount]
	sent.isFinal, sent.transmission = true, started
	q.sentCount++
}

func (q *batchQueue) listInFlight() []*batch { return q.batches[q.committedCount:q.sentCount] }

// advanceDurable moves durable over the leading batches that have a quorum, to a request boundary.
func (q *batchQueue) advanceDurable() {
	for q.committedCount < q.sentCount && q.batches[q.committedCount].transmission.hasQuorum() {
		committed := q.batches[q.committedCount]
		q.committedCount++
		if !committed.isContinued {
			q.sentCount -= q.committedCount
			q.committedCount = 0
			q.discardThrough(committed.getEnd() - 1)
		}
	}
}

// restartAfter makes the records through durable final, and marks all later batches as unsent.
func (q *batchQueue) restartAfter(durable id.Sequence) {
	q.committedCount, q.sentCount = 0, 0
	q.discardThrough(durable)
}

func (q *batchQueue) discardThrough(durable id.Sequence) {
	q.durable = durable
	for len(q.batches) > 0 && q.batches[0].first <= durable {
		q.batches[0] = nil
		q.batches = q.batches[1:]
	}
}
