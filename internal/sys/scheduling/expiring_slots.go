package scheduling

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// ExpiringSlots limits concurrent operations to its capacity, but does not count those that are slow or blocked.
type ExpiringSlots chan struct{}

// BlockedOperationTimeout is the time after which work on one volume counts as blocked, and stops delaying that on others.
const BlockedOperationTimeout = 5 * time.Second

// AcquireSlot waits for a slot, and holds it until release is called or timeout has passed.
func (s ExpiringSlots) AcquireSlot(ctx context.Context, timeout time.Duration) (release func(), err error) {
	select {
	case s <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	expiry := time.AfterFunc(timeout, func() { <-s })
	return func() {
		if expiry.Stop() {
			<-s
		}
	}, nil
}

// RunOperation waits for a slot, and holds it until operation returns or timeout has passed.
func (s ExpiringSlots) RunOperation(ctx context.Context, timeout time.Duration, operation func() error) error {
	release, err := s.AcquireSlot(ctx, timeout)
	if err != nil {
		return err
	}
	defer release()
	return operation()
}

// StartOperation waits for a slot, and then runs operation in group. The slot expires after BlockedOperationTimeout.
func (s ExpiringSlots) StartOperation(group *errgroup.Group, operation func() error) {
	release, _ := s.AcquireSlot(context.Background(), BlockedOperationTimeout) // The context never ends.
	group.Go(func() error {
		defer release()
		return operation()
	})
}
