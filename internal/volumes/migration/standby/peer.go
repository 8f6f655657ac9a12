package standby

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/coalesce"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
)

const minProbeInterval = 100 * time.Millisecond

// prober lets one caller probe an unreachable peer for all, so that the cost of an outage does not grow with the standbys.
type prober struct {
	isUnreachable atomic.Bool
	probes        coalesce.Reader[struct{}]
	// lastProbeTime is guarded by probes. Each caller that takes over from an expired one would otherwise start a new backoff.
	lastProbeTime time.Time
}

// callPeer waits for an answer until timeout, and for a connection at most peerTimeout. After ErrPeerUnavailable, the outcome is unknown.
func callPeer[Response, Request any](
	ctx context.Context, s *Service, peer string, timeout time.Duration, method transport.Method, request Request,
) (response Response, err error) {
	callContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connectContext, cancelConnect := context.WithTimeout(callContext, peerTimeout)
	defer cancelConnect()
	stored, _ := s.probers.LoadOrStore(peer, new(prober))
	shared := stored.(*prober)
	err = retry.UntilSuccess(callContext, func() (err error) {
		if err := shared.waitUntilReachable(connectContext, s.Link, peer); err != nil {
			return retry.Permanent(transport.ErrUnreachable)
		}
		response, err = link.Call[Response](callContext, s.Link, link.Route{Peer: peer}, method, request)
		if errors.Is(err, transport.ErrUnreachable) && connectContext.Err() == nil {
			shared.isUnreachable.Store(true)
			return err
		}
		return retry.Permanent(err)
	})
	switch {
	case err != nil && ctx.Err() != nil:
		err = context.Cause(ctx)
	case errors.Is(err, transport.ErrUnknownMethod):
		err = newVersionError(peer)
	case errors.Is(err, transport.ErrUnreachable), err != nil && callContext.Err() != nil:
		err = fmt.Errorf("%w; check the link and `varve cluster status --cluster %s`", ErrPeerUnavailable, peer)
	}
	return response, err
}

func (p *prober) waitUntilReachable(ctx context.Context, links *link.Link, peer string) error {
	if !p.isUnreachable.Load() {
		return nil
	}
	_, err := p.probes.Read(ctx, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, retry.UntilSuccess(ctx, func() error {
			if err := retry.Sleep(ctx, time.Until(p.lastProbeTime.Add(minProbeInterval))); err != nil {
				return err
			}
			p.lastProbeTime = time.Now()
			if _, err := link.Call[struct{}](ctx, links, link.Route{Peer: peer}, probeMethod, struct{}{}); errors.Is(err, transport.ErrUnreachable) || ctx.Err() != nil {
				return errors.Join(err, ctx.Err())
			}
			p.isUnreachable.Store(false)
			return nil
		})
	})
	return err
}
