package api

import (
	"context"

	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// maxRunningRequests is the number of volumes that one command on a group works on at once.
const maxRunningRequests = 128

// requestLimiter makes further requests wait in order of arrival, where they load neither the catalog nor the processors.
// A request that is blocked stops counting, and changes never delay the reads that show why they are blocked.
type requestLimiter struct{ reads, changes scheduling.ExpiringSlots }

func newRequestLimiter() requestLimiter {
	return requestLimiter{reads: make(scheduling.ExpiringSlots, maxRunningRequests), changes: make(scheduling.ExpiringSlots, maxRunningRequests)}
}

// admitRequest waits until a request for method may run. The caller must call release when the request has ended.
func (l requestLimiter) admitRequest(ctx context.Context, method string) (release func(), err error) {
	slots := l.changes
	switch {
	case policy[method].skipsAdmission:
		return func() {}, nil
	case varvev1.IsReadOnlyMethod(method):
		slots = l.reads
	}
	if release, err = slots.AcquireSlot(ctx, scheduling.BlockedOperationTimeout); err != nil {
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	return release, nil
}
