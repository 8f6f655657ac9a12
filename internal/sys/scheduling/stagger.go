package scheduling

import (
	"context"
	"time"
)

// staggerPeriod divided by the node count is how long one operation may delay the next.
const staggerPeriod = time.Second

// StaggerSlot spaces out operations that each load all nodes, because dozens at once saturate a small
// cluster. They run one after the other, but the next starts beside one that is slow or blocked.
type StaggerSlot ExpiringSlots

// NewStaggerSlot returns a free slot.
func NewStaggerSlot() StaggerSlot { return make(StaggerSlot, 1) }

// RunOperation waits for the slot, and holds it until operation returns or its share of staggerPeriod has passed.
func (s StaggerSlot) RunOperation(ctx context.Context, nodeCount int, operation func() error) error {
	return ExpiringSlots(s).RunOperation(ctx, staggerPeriod/time.Duration(max(nodeCount, 1)), operation)
}
