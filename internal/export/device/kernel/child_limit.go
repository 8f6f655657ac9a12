package kernel

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// childSlotCount limits the child processes of each operation. Each takes about 7 MiB outside the memory budget.
	childSlotCount = 8
	// childSlotTimeout frees the slot of a child that may wait for its device's I/O, so that it cannot stop other devices.
	childSlotTimeout = 2 * time.Second
)

// childSlots maps each operation to its *semaphore.Weighted.
var childSlots sync.Map

// canWaitForIO is false for the operations that wait only for the lock of generic netlink, which their successors need too.
func (o operation) canWaitForIO() bool {
	return o != operationReconnect && o != operationQueryDisconnected
}

// acquireChildSlot waits until a child may start. After success, release must follow.
func (o operation) acquireChildSlot(ctx context.Context) (release func(), _ error) {
	stored, _ := childSlots.LoadOrStore(o, semaphore.NewWeighted(childSlotCount))
	slots := stored.(*semaphore.Weighted)
	if slots.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	releaseSlot := sync.OnceFunc(func() { slots.Release(1) })
	if !o.canWaitForIO() {
		return releaseSlot, nil
	}
	timer := time.AfterFunc(childSlotTimeout, releaseSlot)
	return func() {
		timer.Stop()
		releaseSlot()
	}, nil
}
