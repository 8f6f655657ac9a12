package datapath

import (
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

// getMaxDeferralAge returns the age from which the scheduler no longer defers the destage of a write.
// The default is 50 s, because findings must include a write within a minute.
func getMaxDeferralAge(batchAge time.Duration) time.Duration { return batchAge * 5 / 2 }

// destageUrgency holds the reasons, beside its backlog, for which the destage of a volume
// cannot be deferred. Each lasts until a sequence is published. Its methods require the mutex.
type destageUrgency struct {
	flow *scheduling.Flow
	// endExpedition is nil unless a request waits for expeditedThrough.
	endExpedition    func()
	expeditedThrough id.Sequence
	// floorRate is zero unless records through degradedThrough may have lost a copy.
	floorRate       float64
	degradedThrough id.Sequence
}

func (u *destageUrgency) expediteThrough(sequence id.Sequence) {
	u.expeditedThrough = max(u.expeditedThrough, sequence)
	if u.endExpedition == nil {
		u.endExpedition = u.flow.Expedite()
	}
}

// requireRedundancy sets a deadline for the records through sequence, which have byteCount.
func (u *destageUrgency) requireRedundancy(sequence id.Sequence, byteCount int64) {
	u.degradedThrough, u.floorRate = sequence, max(u.floorRate, destage.ComputeRedundancyRate(byteCount))
	u.flow.SetFloor(u.floorRate)
}

func (u *destageUrgency) notePublished(published id.Sequence) {
	if u.endExpedition != nil && published >= u.expeditedThrough {
		u.endExpedition()
		u.endExpedition = nil
	}
	if u.floorRate > 0 && published >= u.degradedThrough {
		u.floorRate = 0
		u.flow.SetFloor(0)
	}
}
