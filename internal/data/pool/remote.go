package pool

import (
	"context"
	"fmt"
)

type remoteWaitLimitKey struct{}

// WithRemoteWaitLimit makes a get under the result return a *RemoteWaitError instead of
// waiting for an unavailable cluster. It is for callers that hold a shared resource.
func WithRemoteWaitLimit(ctx context.Context) context.Context {
	return context.WithValue(ctx, remoteWaitLimitKey{}, true)
}

// HasRemoteWaitLimit reports whether ctx descends from a result of WithRemoteWaitLimit.
func HasRemoteWaitLimit(ctx context.Context) bool { return ctx.Value(remoteWaitLimitKey{}) != nil }

// RemoteWaitError reports blocks that another cluster has not sent in time. It does not imply that they are absent.
type RemoteWaitError struct {
	BlockCount int
	// WaitForBlocks returns once the blocks have arrived, or their get has failed.
	WaitForBlocks func(context.Context) error
}

func (e *RemoteWaitError) Error() string {
	return fmt.Sprintf("%d blocks have not arrived from another cluster", e.BlockCount)
}
