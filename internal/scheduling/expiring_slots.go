package scheduling

import (
	"context"
	"time"
)

// ExpiringSlots limits concurrent operations to its capacity, but does not count those that are slow or blocked.
type ExpiringSlots chan struct{}

// RunOperation waits for a slot, and holds it until operation returns or timeout has passed.
func (s ExpiringSlots) RunOperation(ctx context.Context, timeout time.Duration, operation func() error) error {
	select {
	case s <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	expiry := time.AfterFunc(timeout, func() { <-s })
	err := operation()
	if expiry.Stop() {
		<-s
	}
	return err
}
