package datapath

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/scheduling"
	"github.com/varve-storage/varve/internal/space"
)

const (
	// guaranteedBytes is the share of a volume however much the others use.
	guaranteedBytes = 2 << 20
	// nanosecondsPerByte is the pace at three quarters of a share: 500 MB/s.
	nanosecondsPerByte = 2
	// minPacingSleep is the resolution of Go's timers. Shorter delays accumulate.
	minPacingSleep = time.Millisecond
	maxPacingDelay = 100 * time.Millisecond
	// While a write waits for tail memory, all tails are destaged once per reclaimInterval, except
	// for small ones that together use at most 1/unreclaimedDivisor of the log budget.
	reclaimInterval    = 100 * time.Millisecond
	unreclaimedDivisor = 8
)

// Budget divides the log budget of a node among its volumes.
//
// A volume's share is the part of the node's budget that is still free. N saturated
// volumes thus settle at 1/(N+1) of the budget each, and leave as much to the others.
// A volume below its share may exceed it by one request, so a large request cannot starve.
// The pool memory.Tails bounds the sum of those excesses.
type Budget struct {
	limits    Limits
	memory    *scheduling.MemoryBudget
	usedBytes atomic.Int64
	space     *space.Account

	reclaimMutex sync.Mutex
	// reclaimSignals has one element per open writer.
	reclaimSignals   map[signal]struct{}
	lastReclaim      time.Time
	unreclaimedBytes int64

	waitSeconds                                                     [gateCount]prometheus.Counter
	delaySeconds, throttledSeconds, directBytes, directTimeoutCount prometheus.Counter
	refusedWriteCount                                               prometheus.Counter
}

// NewBudget returns an unused budget. registerer may be nil.
func NewBudget(limits Limits, memory *scheduling.MemoryBudget, account *space.Account, registerer prometheus.Registerer) *Budget {
	limits.NodeBytes = min(limits.NodeBytes, memory.Tails.GetHeavyCapacity())
	factory := promauto.With(registerer)
	b := &Budget{limits: limits, memory: memory, space: account, reclaimSignals: map[signal]struct{}{}}
	waitSeconds := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "varve_volume_admission_wait_seconds_total", Help: "Time that writes waited for admission.",
	}, []string{"reason"})
	for reason, name := range gateNames {
		b.waitSeconds[reason] = waitSeconds.WithLabelValues(name)
	}
	b.delaySeconds = factory.NewCounter(prometheus.CounterOpts{
		Name: "varve_volume_backpressure_seconds_total", Help: "Time that writes waited for the log budget.",
	})
	b.throttledSeconds = factory.NewCounter(prometheus.CounterOpts{
		Name: "varve_volume_throttled_seconds_total", Help: "Time that writes waited for the write limits of their volumes.",
	})
	b.directBytes = factory.NewCounter(prometheus.CounterOpts{
		Name: "varve_volume_direct_bytes_total", Help: "Written bytes that went to the pool without passing through the log.",
	})
	b.directTimeoutCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "varve_volume_direct_timeouts_total", Help: "Times that a volume logged its direct writes because a put was overdue.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "varve_volume_unpublished_bytes", Help: "Log budget that this node's writers use.",
	}, func() float64 { return float64(b.usedBytes.Load()) })
	b.refusedWriteCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "varve_volume_refused_writes_total", Help: "Writes that failed with ENOSPC.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "varve_volume_pool_full", Help: "1 while a full pool refuses all of this node's writes.",
	}, func() float64 {
		if account.GetLevel().IsFull() {
			return 1
		}
		return 0
	})
	return b
}

// Run destages all tails whenever a write of any node waits for their space, until ctx ends.
func (b *Budget) Run(ctx context.Context) {
	for notify.Wait(ctx, b.space.DestageNeeded()) == nil {
		b.requestReclaim(0)
	}
}

func (b *Budget) getShare() int64 {
	return min(max(b.limits.NodeBytes-b.usedBytes.Load(), guaranteedBytes), b.limits.VolumeBytes)
}

// getBatchLimit keeps a batch small enough that its destage starts before pacing does.
func (b *Budget) getBatchLimit() int64 { return min(b.limits.BatchBytes, b.getShare()/4) }

func (b *Budget) recordWait(reason gate, duration time.Duration) {
	b.waitSeconds[reason].Add(duration.Seconds())
	switch reason {
	case gateWriteLimit:
		b.throttledSeconds.Add(duration.Seconds())
	case gateLogBudget, gatePacing, gateTailMemory, gateStaging:
		b.delaySeconds.Add(duration.Seconds())
	}
}

// addTail makes requestReclaim notify reclaimNeeded, until removeTail.
func (b *Budget) addTail(reclaimNeeded signal) {
	b.reclaimMutex.Lock()
	defer b.reclaimMutex.Unlock()
	b.reclaimSignals[reclaimNeeded] = struct{}{}
}

func (b *Budget) removeTail(reclaimNeeded signal) {
	b.reclaimMutex.Lock()
	defer b.reclaimMutex.Unlock()
	delete(b.reclaimSignals, reclaimNeeded)
}

// requestReclaim asks all writers to destage now, because an idle one would keep its memory for Limits.BatchAge.
// Small tails that together use at most unreclaimedBytes are exempt.
func (b *Budget) requestReclaim(unreclaimedBytes int64) {
	b.reclaimMutex.Lock()
	defer b.reclaimMutex.Unlock()
	if time.Since(b.lastReclaim) < reclaimInterval {
		return
	}
	b.lastReclaim, b.unreclaimedBytes = time.Now(), unreclaimedBytes
	for reclaimNeeded := range b.reclaimSignals {
		reclaimNeeded.notify()
	}
}

// getReclaimThreshold returns the size in bytes from which a tail follows requestReclaim.
func (b *Budget) getReclaimThreshold() int64 {
	b.reclaimMutex.Lock()
	defer b.reclaimMutex.Unlock()
	return b.unreclaimedBytes / int64(max(len(b.reclaimSignals), 1))
}

// pacer slows the writes of a volume to the rate of its destage. Without it, a saturated
// volume would alternate between full speed and a stall as long as a publish.
type pacer struct {
	next time.Time
}

// reserveDelay returns how long a request must sleep, given share/2 < usedBytes < share.
// The delay per byte grows from zero without bound over that range, so the usage settles
// where admission and destage have the same rate, and that rate need not be measured.
func (p *pacer) reserveDelay(now time.Time, requestBytes, usedBytes, share int64) time.Duration {
	pressure := float64(usedBytes-share/2) / float64(share-usedBytes)
	if earliest := now.Add(-minPacingSleep); p.next.Before(earliest) {
		p.next = earliest
	}
	p.next = p.next.Add(min(time.Duration(pressure*nanosecondsPerByte*float64(requestBytes)), maxPacingDelay))
	if delay := p.next.Sub(now); delay >= minPacingSleep {
		return delay
	}
	return 0
}
