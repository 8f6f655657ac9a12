package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// catalogProbeTimeout is how long a ping waits for a catalog quorum.
	catalogProbeTimeout = 500 * time.Millisecond
	// quorumLossTimeout exceeds the duration of an election.
	quorumLossTimeout = 5 * time.Second
)

// readinessProbe distinguishes a node that has no catalog quorum from one whose catalog calls are
// slow. A client abandons its call to a node that is not ready, which only adds load in an overload.
type readinessProbe struct {
	// readCatalog makes a linearizable read.
	readCatalog func(context.Context) error
	// extendTimeout is catalog.Client.ExtendTimeout.
	extendTimeout func(time.Duration) time.Duration

	reads     singleflight.Group
	hasFailed atomic.Bool
}

// isReady returns within catalogProbeTimeout. If the read has an extended timeout and is
// still pending then, the previous read decides. Concurrent callers share one read.
func (p *readinessProbe) isReady() bool {
	timeout := p.extendTimeout(catalogProbeTimeout)
	results := p.reads.DoChan("", func() (any, error) { return nil, p.checkQuorum(timeout) })
	select {
	case result := <-results:
		return result.Err == nil
	case <-time.After(catalogProbeTimeout):
		return timeout > catalogProbeTimeout && !p.hasFailed.Load()
	}
}

// checkQuorum returns nil if a linearizable read succeeds within timeout.
func (p *readinessProbe) checkQuorum(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	err := p.readCatalog(ctx)
	p.hasFailed.Store(err != nil)
	return err
}

// runWhileQuorumLasts cancels operation if the catalog loses its quorum, and then returns an error that makes the client repeat its request.
func (p *readinessProbe) runWhileQuorumLasts(ctx context.Context, operation func(context.Context) error) error {
	errQuorumLost := status.Error(codes.Unavailable, "the catalog lost its quorum during the request")
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for retry.Sleep(ctx, catalogProbeTimeout) == nil {
			if p.checkQuorum(quorumLossTimeout) != nil {
				cancel(errQuorumLost)
			}
		}
	}()
	err := operation(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errQuorumLost) {
		return errQuorumLost
	}
	return err
}
