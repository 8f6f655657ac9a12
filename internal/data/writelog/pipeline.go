package writelog

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// intervalDivisor is the inverse of the weight of an arrival in the mean interval.
	intervalDivisor = 32
	// commitMemory is how long after a commit the bulk batches of its node stay limited.
	commitMemory = time.Second
	// A bulk batch waits while its node has this many bulk bytes in flight: if the node
	// has no recent commit, if a commit is queued behind the batch or such a batch has overtaken it, and otherwise.
	unsharedBulkWindow = 8 << 20
	urgentBulkWindow   = 2 << 20
	sharedBulkWindow   = 256 << 10
	// A node is loaded while the mean interval between its arrivals is below loadedInterval.
	loadedInterval = 3500 * time.Microsecond
	// A loaded node has up to maxRoundCount rounds in flight, which a round trip of milliseconds needs. Beyond minRoundCount,
	// an arrival starts one only minRoundInterval after the last, so that a burst shares its batches. See journal/log-rounds.md.
	minRoundCount, maxRoundCount = 3, 8
	minRoundInterval             = 250 * time.Microsecond
)

// pipeline decides when the batches of all Writers of one node are sent.
//
// The batches that are sent together form a round, and share the messages, syncs and replies of their members.
// A loaded node limits its rounds in flight, so rounds grow with the load, and the work per write falls.
type pipeline struct {
	// mutex follows Writer.mutex.
	mutex                                          sync.Mutex
	lastArrivalTime, lastCommitTime, lastRoundTime time.Time
	meanInterval                                   time.Duration
	inFlight                                       pipelineShare
	// bulkBatchCount orders the turns of the waiting Writers.
	bulkBatchCount uint64
	// overtakeCount counts the bulk batches that only urgentBulkWindow has admitted.
	overtakeCount uint64
	waiting       []*Writer
}

// pipelineShare is what a batch holds until it has a quorum, is late, or is abandoned.
type pipelineShare struct{ roundCount, bulkBytes int }

// pipelineTurn is the state of one Writer. pipeline.mutex guards it.
type pipelineTurn struct {
	isWaiting bool
	// lastBulkBatch is the value of pipeline.bulkBatchCount after the Writer's last bulk batch.
	lastBulkBatch uint64
	// While isDelayed, the Writer's next bulk batch has waited since pipeline.overtakeCount had the value overtakeCount.
	isDelayed     bool
	overtakeCount uint64
}

// round is one pass over the Writers. Only its first batch that could still grow needs room in the pipeline.
type round struct {
	isAdmitted bool
	// isReplacement means that another round has just ended. It ignores minRoundInterval, or new arrivals could starve the waiting Writers.
	isReplacement bool
}

// noteArrival counts the requests of one Dispatch as one arrival.
func (p *pipeline) noteArrival(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	interval := min(now.Sub(p.lastArrivalTime), intervalDivisor*loadedInterval)
	p.meanInterval, p.lastArrivalTime = p.meanInterval+(interval-p.meanInterval)/intervalDivisor, now
}

func (p *pipeline) isLoaded() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isLoadedLocked()
}

func (p *pipeline) isLoadedLocked() bool { return p.meanInterval < loadedInterval }

func (p *pipeline) canStartRoundLocked(next *round, now time.Time) bool {
	limit := minRoundCount
	if next.isReplacement || now.Sub(p.lastRoundTime) >= minRoundInterval {
		limit = maxRoundCount
	}
	return p.inFlight.roundCount < limit || !p.isLoadedLocked()
}

// admitBatch takes the share of next, the first unsent batch of w. If that has no room, a later
// releaseShare resumes w. The caller holds w.mutex.
func (p *pipeline) admitBatch(w *Writer, next *batch, current *round, now time.Time) (share pipelineShare, isAdmitted bool) {
	// A deep queue limits its own batches. It would hold all rounds, and the commits of other volumes would wait for them.
	if next.canGrow() && !current.isAdmitted && !w.queue.isDeep() {
		share.roundCount = 1
	}
	if next.getKind() == bulkBatch {
		share.bulkBytes = next.size
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	bulkWindow, isUrgent := unsharedBulkWindow, w.queue.lastCommit >= next.first
	switch {
	case isUrgent:
		bulkWindow, p.lastCommitTime = urgentBulkWindow, now
	case now.Sub(p.lastCommitTime) >= commitMemory:
	case w.turn.isDelayed && w.turn.overtakeCount < p.overtakeCount: // Urgent batches could keep the smaller window full forever.
		bulkWindow = urgentBulkWindow
	default:
		bulkWindow = sharedBulkWindow
	}
	if share.bulkBytes > 0 && p.inFlight.bulkBytes >= bulkWindow || share.roundCount > 0 && !p.canStartRoundLocked(current, now) {
		if !w.turn.isWaiting {
			w.turn.isWaiting, p.waiting = true, append(p.waiting, w)
		}
		if share.bulkBytes > 0 && !w.turn.isDelayed {
			w.turn.isDelayed, w.turn.overtakeCount = true, p.overtakeCount
		}
		return pipelineShare{}, false
	}
	if w.turn.isDelayed = false; isUrgent && share.bulkBytes > 0 && p.inFlight.bulkBytes >= sharedBulkWindow {
		p.overtakeCount++
	}
	p.inFlight.addShare(share)
	if share.roundCount > 0 {
		current.isAdmitted, p.lastRoundTime = true, now
	}
	if share.bulkBytes > 0 {
		p.bulkBatchCount++
		w.turn.lastBulkBatch = p.bulkBatchCount
	}
	return share, true
}

func (s *pipelineShare) addShare(added pipelineShare) {
	s.roundCount += added.roundCount
	s.bulkBytes += added.bulkBytes
}

// releaseShare sends the batches that waited, as one round. The caller holds no Writer.mutex.
func (p *pipeline) releaseShare(share pipelineShare) {
	if share == (pipelineShare{}) {
		return
	}
	p.mutex.Lock()
	p.inFlight.addShare(pipelineShare{-share.roundCount, -share.bulkBytes})
	resumed := p.waiting
	p.waiting = nil
	slices.SortStableFunc(resumed, func(a, b *Writer) int { return cmp.Compare(a.turn.lastBulkBatch, b.turn.lastBulkBatch) })
	for _, w := range resumed {
		w.turn.isWaiting = false
	}
	p.mutex.Unlock()
	shared := round{isReplacement: share.roundCount > 0}
	for _, w := range resumed {
		w.sendBatches(&shared)
	}
}
