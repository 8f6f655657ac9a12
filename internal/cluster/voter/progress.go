package voter

import (
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3"
)

// progressHistory is the leader's record of the members that do not keep up. A node
// whose disk hangs, fails or is full still sends heartbeats, and thus counts as up.
type progressHistory map[types.ID]memberProgress

type memberProgress struct {
	matchIndex uint64
	// lastTime is when the member last was connected, and had all commits or had saved further entries.
	lastTime time.Time
}

// addObservation returns the history after status, the leader's own.
func (h progressHistory) addObservation(status raft.Status, connected []types.ID, now time.Time) progressHistory {
	next := progressHistory{}
	for rawID, progress := range status.Progress {
		memberID := types.ID(rawID)
		previous, isKnown := h[memberID]
		next[memberID] = previous
		if !isKnown || slices.Contains(connected, memberID) && (progress.Match >= status.GetCommit() || progress.Match > previous.matchIndex) {
			next[memberID] = memberProgress{matchIndex: progress.Match, lastTime: now}
		}
	}
	return next
}

func (h progressHistory) isStalledFor(m member, duration time.Duration, now time.Time) bool {
	progress, isKnown := h[m.ID]
	return isKnown && now.Sub(progress.lastTime) >= duration
}
