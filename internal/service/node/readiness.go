package node

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// catalogProbeTimeout is how long a ping waits for a catalog quorum.
const catalogProbeTimeout = 500 * time.Millisecond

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
