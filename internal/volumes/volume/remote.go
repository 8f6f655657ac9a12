package volume

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	// writerRetryInterval separates the calls to a writer that is starting or being replaced.
	writerRetryInterval = 200 * time.Millisecond
	// writerTimeout is how long a writer's node may be silent before a command proceeds without it.
	writerTimeout = 500 * time.Millisecond
	// writerProgressTimeout is the same limit for a node that answers, but may be cut off from the catalog or its log.
	writerProgressTimeout = 5 * time.Second
	// targetTimeout is how long a node that a command needs may be silent before the command fails.
	targetTimeout = 10 * time.Second
	// registrationTimeout is how long such a node may be unreachable, as it is after a restart until this node has its new record.
	registrationTimeout = 2 * time.Second
)

var (
	pingMethod       = transport.Method{Code: 0x0501, Lane: transport.LaneRead, Name: "volume.ping"}
	attachMethod     = transport.Method{Code: 0x0502, Lane: transport.LaneRead, Name: "volume.attach"}
	detachMethod     = transport.Method{Code: 0x0503, Lane: transport.LaneRead, Name: "volume.detach"}
	stopFencedMethod = transport.Method{Code: 0x0504, Lane: transport.LaneRead, Name: "volume.stop-fenced"}
	flushMethod      = transport.Method{Code: 0x0505, Lane: transport.LaneRead, Name: "volume.flush"}
	maintainMethod   = transport.Method{Code: 0x0506, Lane: transport.LaneRead, Name: "volume.maintain"}
	attachAtMethod   = transport.Method{Code: 0x0507, Lane: transport.LaneRead, Name: "volume.attach-at"}
	syncViewsMethod  = transport.Method{Code: 0x0508, Lane: transport.LaneRead, Name: "volume.sync-views"}

	checkDeviceMethod = transport.Method{Code: 0x0520, Lane: transport.LaneRead, Name: "volume.check-device"}
	saveHeatMethod    = transport.Method{Code: 0x0530, Lane: transport.LaneRead, Name: "volume.save-heat"}
	drainMethod       = transport.Method{Code: 0x0531, Lane: transport.LaneRead, Name: "volume.drain"}
)

// empty is the request or response of a method that has none.
type empty struct{}

// commandServer receives the calls of other nodes.
type commandServer struct {
	endpoint *transport.Endpoint
	// started is closed by Manager.Run.
	started chan struct{}
}

// waitUntilStarted returns cause after timeout, because the endpoint of a starting node answers its caller's probes.
func (s commandServer) waitUntilStarted(ctx context.Context, timeout time.Duration, cause error) error {
	select {
	case <-s.started:
		return nil
	case <-time.After(timeout):
		return fmt.Errorf("%w: %s is starting; see `varve cluster status`", cause, s.endpoint.GetSelf())
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// handleAttach registers a method that only the called node can run.
func handleAttach[Request any](s commandServer, method transport.Method, handler func(context.Context, Request) (Attachment, error)) {
	transport.HandleTyped(s.endpoint, method, func(ctx context.Context, _ id.Node, request Request) (_ Attachment, err error) {
		defer translateError(&err)
		if err := s.waitUntilStarted(ctx, targetTimeout, ErrNodeUnavailable); err != nil {
			return Attachment{}, err
		}
		return handler(ctx, request)
	})
}

// handleCommand registers a method whose caller can proceed without this node.
func handleCommand[Request any](s commandServer, method transport.Method, handler func(context.Context, Request) error) {
	transport.HandleTyped(s.endpoint, method, func(ctx context.Context, _ id.Node, request Request) (_ empty, err error) {
		defer translateError(&err)
		if err := s.waitUntilStarted(ctx, writerTimeout, errNoWriter); err != nil {
			return empty{}, err
		}
		return empty{}, handler(ctx, request)
	})
}

// peerClient calls the managers of other nodes.
type peerClient struct {
	config *Config
}

// translateUnreachable returns ErrNodeUnavailable for a call to node whose outcome is unknown.
func translateUnreachable(node id.Node, err error) error {
	if errors.Is(err, transport.ErrUnreachable) {
		return fmt.Errorf("%w: %s does not answer; see `varve cluster status`", ErrNodeUnavailable, node)
	}
	return err
}

// callOptionalNode runs a method that may take arbitrarily long, on a node that a command can proceed without.
func (p *peerClient) callOptionalNode(ctx context.Context, node id.Node, method transport.Method, request any) error {
	_, err := transport.CallMonitored[empty](ctx, p.config.Endpoint, node, writerTimeout, method, request)
	return translateUnreachable(node, err)
}

// callTarget is callOptionalNode for a node that a command needs.
func callTarget[Response, Request any](ctx context.Context, p *peerClient, node id.Node, method transport.Method, request Request) (Response, error) {
	probeContext, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	_ = retry.UntilSuccess(probeContext, func() error { // The call reports a node that stays unreachable.
		return p.config.Endpoint.ProbePeer(probeContext, node, registrationTimeout)
	})
	response, err := transport.CallMonitored[Response](ctx, p.config.Endpoint, node, targetTimeout, method, request)
	return response, translateUnreachable(node, err)
}

// callWriter asks the writer of volume for work that this node can also do, at a higher cost. It waits while the writer keeps publishing.
func (p *peerClient) callWriter(ctx context.Context, volume catalog.Volume, method transport.Method, request any) error {
	return p.callWhilePublishing(ctx, volume.Attachment.Node, volume, method, request)
}

func (p *peerClient) callWhilePublishing(ctx context.Context, node id.Node, volume catalog.Volume, method transport.Method, request any) error {
	return p.callWithWatch(ctx, node, method, request, func(ctx context.Context) { p.waitWhilePublishing(ctx, volume) })
}

// callWhileUp also ends once node is down or partly connected, because a node that is cut off from others still answers probes.
func (p *peerClient) callWhileUp(ctx context.Context, node id.Node, method transport.Method, request any) error {
	return p.callWithWatch(ctx, node, method, request, func(ctx context.Context) {
		ctx, cancel := membership.BindToNode(ctx, p.config.Members, node, membership.Node.CanCoordinate, errNoWriter)
		defer cancel(nil)
		<-ctx.Done()
	})
}

// callWithWatch is callOptionalNode, but returns errNoWriter once watch has returned.
func (p *peerClient) callWithWatch(ctx context.Context, node id.Node, method transport.Method, request any, watch func(context.Context)) error {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		watch(callContext)
		cancel()
	}()
	err := p.callOptionalNode(callContext, node, method, request)
	if err != nil && ctx.Err() == nil && callContext.Err() != nil {
		return errNoWriter
	}
	return err
}

// waitWhilePublishing returns once no write of volume was published for writerProgressTimeout, or ctx has ended.
func (p *peerClient) waitWhilePublishing(ctx context.Context, volume catalog.Volume) {
	for retry.Sleep(ctx, writerProgressTimeout) == nil {
		latest, err := p.config.Catalog.GetVolume(ctx, volume.ID)
		if err != nil || latest.Epoch != volume.Epoch || latest.PublishedSequence == volume.PublishedSequence {
			return
		}
		volume = latest
	}
}

// isWriterAbsent reports whether a call to a writer's node failed for lack of a writer.
func isWriterAbsent(err error) bool {
	return errors.Is(err, errNoWriter) || errors.Is(err, ErrNodeUnavailable)
}

// checkTargetNode accepts a node that may receive attachments.
func (p *peerClient) checkTargetNode(name id.Node) error {
	node, exists := p.config.Members.GetSnapshot().GetNode(name)
	if !exists {
		return fmt.Errorf("node %q %w; see `varve cluster status`", name, ErrNotFound)
	}
	if node.State != membership.Active {
		return fmt.Errorf("%w: %s is %s; choose another node", ErrNodeUnavailable, name, node.State)
	}
	return nil
}
