package simulation

import (
	"context"
	"slices"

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
			applySteps([]*machine{m}, (*machine).waitForExit, (*machine).killNode)
		}
		m.startWithNewDisk()
	}
}

// startWithNewDisk also replaces savedDisk, because the disk of a removed node must never return.
func (m *machine) startWithNewDisk() {
	applySteps([]*machine{m}, (*machine).forbidExit, (*machine).clearDisk, (*machine).saveDisk, (*machine).startNode)
}

// finishRestoredDrains repeats the removal of each node that a restored catalog has as draining. Only that command ends a drain.
func (i *injector) finishRestoredDrains() {
	if !i.hasRestoredCatalog {
		return
	}
	for _, node := range i.waitUntilHealthy().Nodes {
		if node.State == "draining" {
			m := i.machines[slices.Index(i.listNames(), node.Name)]
			i.logEvent("cluster %s: repeating the restored drain of %s", i.name, m)
			i.addCount("restored drains", 1)
			m.allowExit()
			i.retryUntilSuccess("repeat the drain of node "+m.String(), func(ctx context.Context) error { return i.removeNode(ctx, m, false) })
			applySteps([]*machine{m}, (*machine).waitForExit, (*machine).killNode, (*machine).startWithNewDisk)
		}
	}
	i.hasRestoredCatalog = false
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
