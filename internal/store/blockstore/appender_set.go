package blockstore

import (
	"math"
	"slices"
	"sync/atomic"
)

// appenderSet has an appender per disk, so that concurrent puts use all disks.
type appenderSet struct {
	*lifecycle
	disks    *diskSet
	packs    *packSet
	space    *spaceMeter
	reserves *reserveKeeper

	appenders                []*appender
	lastPackID, requestCount atomic.Uint32
}

// createAppenders is part of the recovery.
func (s *appenderSet) createAppenders(lastPackID packID) {
	s.lastPackID.Store(uint32(lastPackID))
	s.requestCount.Store(uint32(lastPackID)) // The rotation does not begin at the first disk after every restart.
	for i := range s.disks.readable {
		s.appenders = append(s.appenders, &appender{set: s, diskIndex: i, turn: make(chan struct{}, 1)})
	}
}

// appendRecords passes request to the least loaded appender that need not seal its pack for it. Ties rotate.
func (s *appenderSet) appendRecords(request *appendRequest) ([]location, error) {
	var selected *appender
	var selectedCost int64
	first := int((s.requestCount.Add(1) - 1) % uint32(len(s.appenders)))
	for i := range s.appenders {
		candidate := s.appenders[(first+i)%len(s.appenders)]
		cost := candidate.pendingBytes.Load()
		if newest := packID(candidate.newestPackID.Load()); newest != 0 && newest < request.minimumPack {
			cost = math.MaxInt64
		}
		if selected == nil || cost < selectedCost {
			selected, selectedCost = candidate, cost
		}
	}
	return selected.appendRecords(request)
}

// sealPacks ensures that nothing more is appended to packs, and returns them. It omits an active pack that holds the last reserve.
func (s *appenderSet) sealPacks(packs []*pack) []*pack {
	for _, a := range s.appenders {
		a.turn <- struct{}{}
		switch index := slices.Index(packs, a.active); {
		case index < 0:
		case a.set.reserves.holdsLastReserve(a.active):
			packs = slices.Delete(packs, index, index+1)
		default:
			a.sealPack()
		}
		<-a.turn
	}
	return packs
}
