package volume

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
)

// applyTakeoverDelay turns request into a forced attach if the writer's node has been down for
// request.TakeoverDelay. A node that restarts raises the epoch, so the precondition spares its new writer.
func (m *Manager) applyTakeoverDelay(ctx context.Context, volume catalog.Volume, request AttachRequest) (AttachRequest, error) {
	if request.Force || request.TakeoverDelay <= 0 || volume.Attachment == nil {
		return request, nil
	}
	if err := checkMutable(volume, request.Precondition); err != nil {
		return request, err
	}
	request.Force, request.Precondition = true, getPrecondition(volume)
	return request, m.checkWriterDown(ctx, volume, request.TakeoverDelay)
}

// fenceDeadWriter detaches volume if its writer's node has been down for minDowntime.
func (m *Manager) fenceDeadWriter(ctx context.Context, volume catalog.Volume, minDowntime time.Duration) error {
	if err := m.checkWriterDown(ctx, volume, minDowntime); err != nil {
		return err
	}
	_, err := m.Fence(ctx, volume, func(current *catalog.Volume) error { return checkMutable(*current, getPrecondition(volume)) })
	return err
}

// checkWriterDown returns ErrAttached unless the node of volume's attachment has been down for
// minDowntime and does not answer. A wrong verdict costs the writer its attachment, but no data.
func (m *Manager) checkWriterDown(ctx context.Context, volume catalog.Volume, minDowntime time.Duration) error {
	node, isMember := m.config.Members.GetSnapshot().GetNode(volume.Attachment.Node)
	// A node is removed only without attachments, so this node's view lags behind the catalog.
	if !isMember {
		return fmt.Errorf("%w: %q has a writer on node %s, which node %s does not list as a member; "+
			"retry, or run `varve volume detach` if it was removed", ErrAttached, volume.Name, volume.Attachment.Node, m.config.Self)
	}
	errHealthy := fmt.Errorf("%w: %q has a healthy writer on node %s; stop the workload that uses it there", ErrAttached, volume.Name, node.Name)
	if node.Up {
		return errHealthy
	}
	if downtime := time.Since(node.DownSince); downtime < minDowntime {
		return fmt.Errorf("%w: %q has a writer on node %s, which has been down for %s; the takeover delay is %s",
			ErrAttached, volume.Name, node.Name, downtime.Round(time.Millisecond), minDowntime)
	}
	// A node that has lost only the catalog counts as down, but still serves I/O.
	if _, err := callNode[empty](ctx, m, node.Name, writerTimeout, pingMethod, empty{}); !isWriterAbsent(err) {
		return cmp.Or(err, errHealthy)
	}
	return nil
}
