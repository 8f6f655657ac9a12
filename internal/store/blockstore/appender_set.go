package blockstore

import (
	"math"
	"slices"
	"sync/atomic"
)

// appenderSet has an appender per disk, so that concurrent puts use all disks.
type appenderSet struct {
	appenders                []*appender
	lastPackID, requestCount atomic.Uint32
}

func newAppenderSet(e *engine, lastPackID packID) *appenderSet {
	set := &appenderSet{}
	set.lastPackID.Store(uint32(lastPackID))
	set.requestCount.Store(uint32(lastPackID)) // The rotation does not begin at the first disk after every restart.
	for i := range e.disks {
		set.appenders = append(set.appenders, &appender{engine: e, diskIndex: i, turn: make(chan struct{}, 1)})
	}
	return set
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
		case a.engine.holdsLastReserve(a.active):
			packs = slices.Delete(packs, index, index+1)
		default:
			a.sealPack()
		}
		<-a.turn
	}
	return packs
}
