// Package notify wakes goroutines through channels that carry no value.
//
// Invariant: on a channel of capacity one, notifications may merge, but the last one is never lost.
package notify

import "context"

// Send makes a notification pending on channel, unless its buffer is full. It never blocks.
func Send(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Wait returns once channel has a notification or is closed, or returns the cause of ctx if that ends first.
func Wait(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
