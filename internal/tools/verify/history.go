package verify

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// volumeHistory is all that the records say about one volume.
type volumeHistory struct {
	name      string
	retention time.Duration
	// creation holds the attempts to create or clone the volume.
	creation []*Operation
	// snapshots holds the attempts to create each snapshot.
	snapshots map[string][]*Operation
	// expiries holds the attempts to expire a range.
	expiries []*Operation
	sessions []*sessionHistory
	// calls holds all operator requests and failed scans; callsSinceScan those after the last successful scan.
	calls, callsSinceScan []*Operation
	lastSentAt            Time
}

// sessionHistory is one scan, and the reads and writes on the connections of that attachment.
type sessionHistory struct {
	scan *Operation
	// transition holds the operator requests between the previous scan and this one.
	transition []*Operation
	// requests were sent before the response to fence, and fencedRequests after it.
	requests, fencedRequests []*Operation
	regions                  []*regionHistory
	// validity contains every instant at which the volume was in a state of this session.
	validity interval
	// fence is the first successful request that ended the session, or nil.
	fence *Operation
	// fenceSentAt is the time of the first attempt to end the session, or never.
	fenceSentAt Time
}

// buildHistories merges records. It returns the volumes by name.
func buildHistories(records []Record, clockUncertainty time.Duration) (map[string]*volumeHistory, error) {
	volumes := map[string]*volumeHistory{}
	sessions := map[uint64]*sessionHistory{}
	for _, record := range sortRecords(records) {
		for _, operation := range record.Operations {
			if operation.Volume == "" {
				continue
			}
			volume := volumes[operation.Volume]
			if volume == nil {
				if operation.Kind != KindCreate && !operation.Kind.isCopying() {
					return nil, fmt.Errorf("%s: no earlier record creates volume %s; give all records of the run", operation.Location, operation.Volume)
				}
				volume = &volumeHistory{name: operation.Volume, retention: record.Retention, snapshots: map[string][]*Operation{}}
				volumes[volume.name] = volume
			}
			if operation.SentAt.add(2*clockUncertainty) < volume.lastSentAt {
				return nil, fmt.Errorf("%s: two records use volume %s at the same time; give each record once, or a greater clock uncertainty than %s",
					operation.Location, volume.name, clockUncertainty)
			}
			if err := volume.addOperation(operation, sessions); err != nil {
				return nil, err
			}
		}
	}
	return volumes, nil
}

func sortRecords(records []Record) []Record {
	return slices.SortedStableFunc(slices.Values(records), func(a, b Record) int { return cmp.Compare(a.StartedAt, b.StartedAt) })
}

func (v *volumeHistory) addOperation(operation *Operation, sessions map[uint64]*sessionHistory) error {
	v.lastSentAt = operation.SentAt
	switch kind := operation.Kind; {
	case kind == KindScan && operation.isSuccessful():
		sessions[operation.Session] = v.addSession(operation)
	case kind == KindRead || kind.isWrite():
		session := sessions[operation.Session]
		if session == nil {
			return fmt.Errorf("%s: session %d has no scan", operation.Location, operation.Session)
		}
		session.addRequest(operation)
	default:
		v.addCall(operation)
	}
	return nil
}

func (v *volumeHistory) addCall(call *Operation) {
	v.calls, v.callsSinceScan = append(v.calls, call), append(v.callsSinceScan, call)
	switch {
	case call.Kind == KindCreate || call.Kind.isCopying():
		v.creation = append(v.creation, call)
	case call.Kind == KindExpire:
		v.expiries = append(v.expiries, call)
	case call.Kind == KindSnapshot:
		v.snapshots[call.Snapshot] = append(v.snapshots[call.Snapshot], call)
	case call.Kind.isFencing() && len(v.sessions) > 0:
		session := v.sessions[len(v.sessions)-1]
		session.fenceSentAt = min(session.fenceSentAt, call.SentAt)
		if session.fence == nil && call.isSuccessful() {
			session.fence = call
		}
	}
}

func (v *volumeHistory) addSession(scan *Operation) *sessionHistory {
	session := &sessionHistory{scan: scan, transition: v.callsSinceScan, validity: interval{0, never}, fenceSentAt: never}
	for _, base := range newImage(scan).splitByRegion() {
		session.regions = append(session.regions, &regionHistory{base: base})
	}
	if len(v.sessions) > 0 {
		change := interval{scan.SentAt, scan.ReceivedAt}
		for _, restore := range selectOperations(session.transition, KindRestore) {
			change.first = min(change.first, restore.SentAt)
			if restore.isSuccessful() {
				change.last = min(change.last, restore.ReceivedAt)
			}
		}
		session.validity.first, v.sessions[len(v.sessions)-1].validity.last = change.first, change.last
	}
	v.sessions, v.callsSinceScan = append(v.sessions, session), nil
	return session
}

func (s *sessionHistory) getRegion(sector int) *regionHistory {
	return s.regions[sector/sectorsPerRegion]
}

// addRequest compares times of one machine only: a fence from a later record is not yet known.
func (s *sessionHistory) addRequest(request *Operation) {
	if s.fence != nil && s.fence.ReceivedAt < request.SentAt {
		s.fencedRequests = append(s.fencedRequests, request)
		return
	}
	if s.requests = append(s.requests, request); request.Kind.isWrite() {
		s.getRegion(request.Sector).addWrite(request)
	}
}

func selectOperations(operations []*Operation, kind Kind) []*Operation {
	return slices.DeleteFunc(slices.Clone(operations), func(operation *Operation) bool { return operation.Kind != kind })
}
