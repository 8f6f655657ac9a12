package datapath

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/space"
)

const (
	// refusalDuration is how long a refusal extends to the data writes of all connections, which clients may have queued before it.
	refusalDuration = 500 * time.Millisecond
	// refusalExpiry is the time without a refused write after which a volume no longer counts as refused.
	refusalExpiry = time.Minute
	// rateInterval is the least time between two updates of the write rate.
	rateInterval = 100 * time.Millisecond
	// maxSpanBytes bounds the pool space that stays reserved for published writes.
	maxSpanBytes = 64 << 10
)

// spaceGate decides which writes of a volume are refused for lack of space, and holds the pool
// space of the sequenced ones until they are published. Its methods require the mutex, unless they say otherwise.
type spaceGate struct {
	*writerCore
	account *space.Account
	spans   []reservedSpan

	// rate includes the writes before rateTime, and unratedBytes are those since.
	rate         catalog.WriteRate
	rateTime     time.Time
	unratedBytes int64

	// refusal is the error of the last data write, at lastRefusal. The refusal began at firstRefusal.
	refusal                   error
	firstRefusal, lastRefusal time.Time
	refusalCount              int
	// refusedRate replaces rate while the volume keeps trying, because the refusals themselves lower its rate.
	refusedRate  catalog.WriteRate
	refusedBytes int64
	// wasRateExceeded means that some refusal since refusedRate was set had that cause.
	wasRateExceeded bool
	// isTailRefused means that even the pool's reserve had no room for the last put.
	isTailRefused bool
}

// reservedSpan is the pool space of the writes after the previous span and through last.
type reservedSpan struct {
	byteCount int64
	last      id.Sequence
}

// checkWrite returns the reason to refuse t, if there is one.
func (g *spaceGate) checkWrite(t *ticket) error {
	switch {
	case t.refusalCount != g.refusalCount: // An earlier write was refused while t waited.
		return cmp.Or(g.refusal, space.ErrFull)
	case !t.needsPoolSpace && g.account.RefusesZeros():
		return space.ErrFull
	case !t.needsPoolSpace:
		return nil
	case g.refusal != nil && time.Since(g.firstRefusal) < refusalDuration:
		return g.refusal
	default:
		return g.checkLevel(g.account.GetLevel(), t.spaceBytes)
	}
}

// checkWaitingWrite is checkWrite for a write that waits for a publish.
func (g *spaceGate) checkWaitingWrite(t *ticket) error {
	if g.isTailRefused {
		return space.ErrFull
	}
	return g.checkWrite(t)
}

func (g *spaceGate) checkLevel(level space.Level, byteCount int64) error {
	rate, wasRateExceeded := g.rate, false
	if g.hasRecentRefusal() {
		rate, wasRateExceeded = g.refusedRate, g.wasRateExceeded
	}
	return cmp.Or(level.CheckSize(byteCount), level.CheckRate(rate, wasRateExceeded))
}

func (g *spaceGate) hasRecentRefusal() bool {
	return g.refusal != nil && time.Since(g.lastRefusal) < refusalExpiry
}

func (g *spaceGate) recordRefusal(t *ticket, err error) {
	if !g.hasRecentRefusal() {
		g.refusedRate, g.wasRateExceeded = g.rate, false
		g.logger.Warn("writes are refused", "error", err)
	}
	g.lastRefusal, g.wasRateExceeded = time.Now(), g.wasRateExceeded || errors.Is(err, space.ErrRateExceeded)
	if g.refusal == nil || g.lastRefusal.Sub(g.firstRefusal) >= refusalDuration {
		g.refusal, g.firstRefusal, g.refusedBytes = err, g.lastRefusal, t.spaceBytes
	}
	if t.refusalCount == g.refusalCount { // Otherwise a queue that is never empty would be refused forever.
		g.refusalCount++
	}
	g.config.Budget.refusedWriteCount.Inc()
}

func (g *spaceGate) recordAdmission(t *ticket) {
	if t.needsPoolSpace && t.refusalCount == g.refusalCount { // Otherwise t passed the gate before the refusal.
		g.refusal = nil
	}
	g.unratedBytes += int64(t.dataBytes)
}

func (g *spaceGate) updateRate(minElapsed time.Duration) {
	if elapsed := time.Since(g.rateTime); elapsed >= minElapsed {
		g.rate, g.rateTime, g.unratedBytes = space.AdvanceRate(g.rate, g.unratedBytes, elapsed), g.rateTime.Add(elapsed), 0
	}
}

// loadRate continues the rate and the refusal of an earlier writer. A restore has undone that writer's excess.
func (g *spaceGate) loadRate(volume catalog.Volume) {
	if g.rateTime = time.Now(); volume.WriteRate == nil {
		return
	}
	saved := *volume.WriteRate
	elapsed := max(0, g.config.Clock.ReadInterval().Earliest.Sub(saved.Time))
	g.rate = space.DecayRate(saved, elapsed)
	if volume.LastRestore.UndoTime >= saved.Time {
		g.rate.RecentBytesPerSecond, g.rate.ExcessBytes = 0, 0
	} else if saved.Refused != nil {
		g.refusal, g.refusedRate, g.lastRefusal = space.ErrRateExceeded, *saved.Refused, g.rateTime.Add(-elapsed-saved.Time.Sub(saved.Refused.Time))
		g.wasRateExceeded = saved.WasExceeded
	}
	g.rate.Refused, g.rate.WasExceeded = nil, false
}

// saveRate runs in the transaction of a publish, without the mutex.
func (g *spaceGate) saveRate(volume *catalog.Volume) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.updateRate(0)
	g.rate.Time = g.config.Clock.ReadInterval().Earliest
	volume.WriteRate = new(g.rate)
	if g.hasRecentRefusal() {
		g.refusedRate.Time = g.rate.Time.Add(-time.Since(g.lastRefusal))
		volume.WriteRate.Refused, volume.WriteRate.WasExceeded = new(g.refusedRate), g.wasRateExceeded
	}
}

// keepUntilPublished takes over the reservation of a sequenced request. logTail counts its log space from now on.
func (g *spaceGate) keepUntilPublished(sequenced *request) {
	g.account.AddUsage(space.Amount{LogBytes: -sequenced.spaceBytes})
	if sequenced.group != nil {
		g.account.NoteStored(sequenced.spaceBytes)
		return
	}
	if count := len(g.spans); count == 0 || g.spans[count-1].byteCount >= maxSpanBytes {
		g.spans = append(g.spans, reservedSpan{})
	}
	span := &g.spans[len(g.spans)-1]
	span.byteCount, span.last = span.byteCount+sequenced.spaceBytes, sequenced.lastSequence
}

// inheritTail reserves the pool space of the records through last, whose writer has released or lost it.
func (g *spaceGate) inheritTail(byteCount int64, last id.Sequence) {
	g.account.AddUsage(space.Amount{PoolBytes: byteCount})
	g.spans = append(g.spans, reservedSpan{byteCount: byteCount, last: last})
}

func (g *spaceGate) releaseThrough(published id.Sequence) {
	var byteCount int64
	count := 0
	for ; count < len(g.spans) && g.spans[count].last <= published; count++ {
		byteCount += g.spans[count].byteCount
	}
	if count > 0 {
		g.spans, g.isTailRefused = slices.Delete(g.spans, 0, count), false
		g.account.NoteStored(byteCount)
	}
}

// releaseUnused returns space that was reserved for a write and is not needed.
func (g *spaceGate) releaseUnused(byteCount int64) {
	g.account.AddUsage(space.Amount{PoolBytes: -byteCount, LogBytes: -byteCount})
}

// IsRefusingWrites reports whether the last data write was recently refused for lack of space, and would be again.
func (w *Writer) IsRefusingWrites() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.space.hasRecentRefusal() && (w.space.isTailRefused || w.space.checkLevel(w.space.account.GetLevel(), max(1, w.space.refusedBytes)) != nil)
}
