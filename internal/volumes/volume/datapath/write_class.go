package datapath

import (
	"time"

	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// A commit has at most maxCommitBytes, and follows fewer unacknowledged ones.
	maxCommitBytes = 64 << 10
	// A bulk write is longer than a commit, or follows more than minBulkQueueBytes.
	minBulkQueueBytes = 1 << 20
	// commitPriorityDuration is how long after a commit the bulk writes of its volume are not delayed.
	// Acknowledgements are in order, so the volume's next commit would wait behind them.
	commitPriorityDuration = 100 * time.Millisecond
	// A large write after minSmallRunCount small ones has that priority too, unless the volume streams. Its next writes are
	// probably commits: of an idle volume, or of one with a backlog, which no write finds shallow while pacing maintains it.
	minSmallRunCount = 64
	// A volume streams while it writes streamWindowBytes per streamWindowDuration, and less than one in writesPerStreamCommit looks like a commit.
	// Both conditions are needed: an overloaded database has a deep queue too, and the first writes of a deep queue find it empty.
	streamWindowBytes     = 32 << 20
	streamWindowDuration  = time.Second
	writesPerStreamCommit = 3
)

// bulkGate separates the commits of a volume, whose latency drives the node's scheduler,
// from the bulk writes that the scheduler may delay. Its methods require the mutex.
type bulkGate struct {
	flow                          *scheduling.Flow
	lastCommitTime, lastGrantTime time.Time
	// hasGrantedWrites lasts from a grant until the volume has no unacknowledged write.
	hasGrantedWrites bool
	// smallRunCount counts the writes since the last large one.
	smallRunCount int
}

func isCommit(dataBytes int, queuedBytes int64) bool {
	return dataBytes <= maxCommitBytes && queuedBytes < maxCommitBytes
}

func (g *bulkGate) noteAdmission(dataBytes int, isStreaming bool) {
	if g.smallRunCount++; dataBytes > maxCommitBytes || isStreaming {
		g.smallRunCount = 0
	}
}

// noteAcknowledgement recognizes the commits of a volume that streams, as a database does that flushes
// many pages. Unlike the first writes of a deep queue, they also leave the queue shallow.
func (g *bulkGate) noteAcknowledgement(acknowledged *request, queuedBytes int64) {
	if acknowledged.isShallow && isCommit(acknowledged.dataBytes, queuedBytes) {
		g.lastCommitTime = time.Now()
	}
	if g.hasGrantedWrites && queuedBytes == 0 {
		g.hasGrantedWrites = false
		g.flow.NoteCompletion()
	}
}

func (g *bulkGate) hasCommitPriority() bool {
	return time.Since(g.lastCommitTime) < commitPriorityDuration
}

// selectFlow returns the flow of the volume's bulk writes, or nil while they have the priority of its commits.
func (g *bulkGate) selectFlow() *scheduling.Flow {
	if g.hasCommitPriority() {
		return nil
	}
	return g.flow
}

// selectLogClass gives the small writes among bulk ones their class. The log would otherwise
// report them as commits, to which the bulk writes of the same volume then yield.
func (g *bulkGate) selectLogClass() scheduling.Class {
	if time.Since(g.lastGrantTime) >= commitPriorityDuration {
		return scheduling.ClassForeground
	}
	return g.selectFlow().GetClass()
}

// tryPass returns zero, or untilNotified while t waits for t.bulkGrant.
func (g *bulkGate) tryPass(t *ticket, queuedBytes int64) time.Duration {
	if t.bulkGrant == nil {
		if t.dataBytes > maxCommitBytes && g.smallRunCount >= minSmallRunCount {
			g.lastCommitTime = time.Now()
		}
		isBulk := t.dataBytes > maxCommitBytes || queuedBytes > minBulkQueueBytes
		if !isBulk || g.selectFlow() == nil {
			return 0
		}
		t.bulkGrant = g.flow.StartAcquire(t.dataBytes)
	}
	if !t.bulkGrant.IsGranted() {
		return untilNotified
	}
	t.bulkGrant, g.lastGrantTime, g.hasGrantedWrites = nil, time.Now(), true
	return 0
}

// streamDetector recognizes a client that writes as fast as it can. Destage bounds its rate
// however long its tail may be, and evicted payloads would only lower that bound.
type streamDetector struct {
	windowStart                        time.Time
	byteCount, writeCount, commitCount int
	streamingUntil                     time.Time
}

func (d *streamDetector) noteWrite(now time.Time, dataBytes int, isCommit bool) {
	if d.writeCount == 0 {
		d.windowStart = now
	}
	if isCommit {
		d.commitCount++
	}
	d.byteCount, d.writeCount = d.byteCount+dataBytes, d.writeCount+1
	if d.byteCount < streamWindowBytes {
		return
	}
	if now.Sub(d.windowStart) < streamWindowDuration && d.commitCount*writesPerStreamCommit < d.writeCount {
		d.streamingUntil = now.Add(streamWindowDuration)
	}
	*d = streamDetector{streamingUntil: d.streamingUntil}
}

func (d *streamDetector) isStreaming(now time.Time) bool { return now.Before(d.streamingUntil) }
