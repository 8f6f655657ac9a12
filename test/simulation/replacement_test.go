package simulation

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

// startReplacement drains the node of m or declares it destroyed, so that partitions
// move during the next faults. finish starts an empty node under the same name.
func (i *injector) startReplacement(m *machine) (finish func()) {
	drainResult := make(chan error, 1)
	if m.isVoter() || i.random.IntN(2) == 0 {
		i.destroyNode(m)
		close(drainResult)
	} else {
		i.recordFault("drained-node", []*machine{m})
		m.allowExit()
		go func() { drainResult <- i.removeNode(i.ctx, m, false) }()
	}
	return func() {
		var err error
		i.retryUntilSuccess("drain node "+m.String(), func(ctx context.Context) error {
			select {
			case err = <-drainResult:
			case <-ctx.Done():
			}
			return ctx.Err()
		})
		switch {
		case status.Code(err) == codes.FailedPrecondition: // The node had a writer, or too many others were down.
			i.destroyNode(m)
		case m.process != nil:
			i.requireNoError(err, "drain node "+m.String())
			if m.process.hasJoined { // A process that registers after the removal joins as a new node.
				m.waitForExit()
			}
			m.killNode()
		}
		// The disk of a removed node must never return.
		applySteps([]*machine{m}, (*machine).forbidExit, (*machine).eraseDisk, (*machine).saveDisk, (*machine).startNode)
	}
}

func (i *injector) destroyNode(m *machine) {
	i.recordFault("destroyed-node", []*machine{m})
	m.cutPower()
	i.retryUntilSuccess("declare node "+m.String()+" destroyed", func(ctx context.Context) error { return i.removeNode(ctx, m, true) })
}

func (i *injector) removeNode(ctx context.Context, m *machine, isDestroyed bool) error {
	_, err := i.client.RemoveNode(ctx, &varvev1.RemoveNodeRequest{Node: string(m.name), Destroyed: isDestroyed})
	if status.Code(err) == codes.NotFound { // A request that the client repeats finds no node.
		return nil
	}
	return err
}
