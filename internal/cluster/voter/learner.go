package voter

import (
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/varve-storage/varve/internal/base/id"
)

// learnerTimeoutStep is the time in which the first learner of a replacement must catch up.
// Each further one gets that much more, so that a slow copy completes in the end.
const learnerTimeoutStep = time.Minute

// learnerHistory is the leader's record of the learners of one replacement. A node can be up and
// yet never catch up, because its disk is full or its advertised address is wrong.
type learnerHistory struct {
	attemptCounts map[id.Node]int
	// memberID, startTime and timeout describe the last learner.
	memberID  types.ID
	startTime time.Time
	timeout   time.Duration
}

func (h *learnerHistory) hasTimedOut(now time.Time) bool {
	return h.memberID != 0 && now.Sub(h.startTime) >= h.timeout
}

// recordPlan starts the timeout of a new learner in current, and clears the history once no replacement is due.
func (h *learnerHistory) recordPlan(current configuration, next change, now time.Time) {
	switch learner, hasLearner := current.findLearner(); {
	case !hasLearner && next.kind == noChange:
		*h = learnerHistory{}
	case !hasLearner:
		h.memberID = 0
	case learner.ID != h.memberID:
		if h.attemptCounts == nil {
			h.attemptCounts = map[id.Node]int{}
		}
		h.attemptCounts[learner.Process.Node]++
		h.memberID, h.startTime, h.timeout = learner.ID, now, h.timeout+learnerTimeoutStep
	}
}
