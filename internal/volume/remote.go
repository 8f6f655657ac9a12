package volume

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/retry"
	"github.com/varve-storage/varve/internal/transport"
)

const (
	pingInterval = 200 * time.Millisecond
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
	pingMethod      = transport.Method{Code: 0x0501, Lane: transport.LaneRead, Name: "volume.ping"}
	attachMethod    = transport.Method{Code: 0x0502, Lane: transport.LaneRead, Name: "volume.attach"}
	detachMethod    = transport.Method{Code: 0x0503, Lane: transport.LaneRead, Name: "volume.detach"}
	surrenderMethod = transport.Method{Code: 0x0504, Lane: transport.LaneRead, Name: "volume.surrender"}
	flushMethod     = transport.Method{Code: 0x0505, Lane: transport.LaneRead, Name: "volume.flush"}
	maintainMethod  = transport.Method{Code: 0x0506, Lane: transport.LaneRead, Name: "volume.maintain"}
	attachAtMethod  = transport.Method{Code: 0x0507, Lane: transport.LaneRead, Name: "volume.attach-at"}
	syncViewsMethod = transport.Method{Code: 0x0508, Lane: transport.LaneRead, Name: "volume.sync-views"}

	checkDeviceMethod = transport.Method{Code: 0x0520, Lane: transport.LaneRead, Name: "volume.check-device"}
	saveHeatMethod    = transport.Method{Code: 0x0530, Lane: transport.LaneRead, Name: "volume.save-heat"}
)

// empty is the request or response of a method that has none.
type empty struct{}

func (m *Manager) registerHandlers() {
	handleCommand(m, pingMethod, func(context.Context, empty) error { return nil })
	handleQuery(m, attachMethod, m.attachLocally)
	handleCommand(m, detachMethod, m.detachLocally)
	handleCommand(m, surrenderMethod, m.surrenderLease)
	handleCommand(m, flushMethod, m.flushWriter)
	handleCommand(m, maintainMethod, m.flushVolume)
	handleCommand(m, checkDeviceMethod, m.checkDeviceUnused)
	handleCommand(m, saveHeatMethod, m.saveHeat)
	handleQuery(m, attachAtMethod, m.attachViewLocally)
	handleCommand(m, syncViewsMethod, func(ctx context.Context, _ empty) error { return m.syncViews(ctx) })
}

func handleQuery[Request, Response any](m *Manager, method transport.Method, handler func(context.Context, Request) (Response, error)) {
	transport.HandleTyped(m.config.Endpoint, method, func(ctx context.Context, _ id.Node, request Request) (response Response, err error) {
		defer translateError(&err)
		if err := notify.Wait(ctx, m.started); err != nil {
			return response, err
		}
		return handler(ctx, request)
	})
}

func handleCommand[Request any](m *Manager, method transport.Method, handler func(context.Context, Request) error) {
	handleQuery(m, method, func(ctx context.Context, request Request) (empty, error) { return empty{}, handler(ctx, request) })
}

// callNode runs a method that may take arbitrarily long. It returns ErrNodeUnavailable,
// with an unknown outcome, if node is unreachable or leaves a ping unanswered for timeout.
func callNode[Response, Request any](
	ctx context.Context, m *Manager, node id.Node, timeout time.Duration, method transport.Method, request Request,
) (Response, error) {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if node != m.config.Self {
		go func() {
			m.pingUntilFailure(callContext, node, timeout)
			cancel()
		}()
	}
	response, err := transport.CallTyped[Request, Response](callContext, m.config.Endpoint, node, method, request)
	if err != nil && ctx.Err() == nil && (callContext.Err() != nil || errors.Is(err, transport.ErrUnreachable)) {
		err = fmt.Errorf("%w: %s does not answer; see `varve cluster status`", ErrNodeUnavailable, node)
	}
	return response, err
}

// callTarget is callNode for a node that a command needs.
func callTarget[Response, Request any](ctx context.Context, m *Manager, node id.Node, method transport.Method, request Request) (Response, error) {
	probeContext, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	_ = retry.UntilSuccess(probeContext, func() error { // The call reports a node that stays unreachable.
		return m.config.Endpoint.ProbePeer(probeContext, node, registrationTimeout)
	})
	return callNode[Response](ctx, m, node, targetTimeout, method, request)
}

func (m *Manager) pingUntilFailure(ctx context.Context, node id.Node, timeout time.Duration) {
	for retry.Sleep(ctx, pingInterval) == nil {
		pingContext, cancel := context.WithTimeout(ctx, timeout)
		_, err := transport.CallTyped[empty, empty](pingContext, m.config.Endpoint, node, pingMethod, empty{})
		cancel()
		if err != nil {
			return
		}
	}
}

// callWriter asks a writer's node for work that this node can also do, at a higher cost.
func callWriter[Request any](ctx context.Context, m *Manager, node id.Node, method transport.Method, request Request) error {
	callContext, cancel := context.WithTimeout(ctx, writerProgressTimeout)
	defer cancel()
	_, err := callNode[empty](callContext, m, node, writerTimeout, method, request)
	if err != nil && ctx.Err() == nil && callContext.Err() != nil {
		return errNoWriter
	}
	return err
}

// isWriterAbsent reports whether a call to a writer's node failed for lack of a writer.
func isWriterAbsent(err error) bool {
	return errors.Is(err, errNoWriter) || errors.Is(err, ErrNodeUnavailable)
}

// checkTargetNode accepts a node that may receive attachments.
func (m *Manager) checkTargetNode(name id.Node) error {
	node, exists := m.config.Members.GetSnapshot().GetNode(name)
	if !exists {
		return fmt.Errorf("node %q %w; see `varve cluster status`", name, ErrNotFound)
	}
	if node.State != membership.Active {
		return fmt.Errorf("%w: %s is %s; choose another node", ErrNodeUnavailable, name, node.State)
	}
	return nil
}
