package volume

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// applyTakeoverDelay turns request into a forced attach if the writer's node has been down for
// request.TakeoverDelay. A node that restarts raises the epoch, so the precondition spares its new writer.
func (a *Attachments) applyTakeoverDelay(ctx context.Context, volume catalog.Volume, request AttachRequest) (AttachRequest, error) {
	if request.Force || request.TakeoverDelay <= 0 || volume.Attachment == nil {
		return request, nil
	}
	if err := checkMutable(volume, request.Precondition); err != nil {
		return request, err
	}
	request.Force, request.Precondition = true, getPrecondition(volume)
	return request, a.checkWriterDown(ctx, volume, request.TakeoverDelay)
}

// fenceDeadWriter detaches volume if its writer's node has been down for minDowntime.
func (a *Attachments) fenceDeadWriter(ctx context.Context, volume catalog.Volume, minDowntime time.Duration) error {
	if err := a.checkWriterDown(ctx, volume, minDowntime); err != nil {
		return err
	}
	_, err := a.fencer.Fence(ctx, volume, func(current *catalog.Volume) error { return checkMutable(*current, getPrecondition(volume)) })
	return err
}

// checkWriterDown returns ErrAttached unless the node of volume's attachment has been down for
// minDowntime and does not answer. A wrong verdict costs the writer its attachment, but no data.
func (a *Attachments) checkWriterDown(ctx context.Context, volume catalog.Volume, minDowntime time.Duration) error {
	node, isMember := a.config.Members.GetSnapshot().GetNode(volume.Attachment.Node)
	// A node is removed only without attachments, so this node's view lags behind the catalog.
	if !isMember {
		return fmt.Errorf("%w: %q has a writer on node %s, which node %s does not list as a member; "+
			"retry, or run `varve volume detach` if it was removed", ErrAttached, volume.Name, volume.Attachment.Node, a.config.Self)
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
	if err := a.peers.callOptionalNode(ctx, node.Name, pingMethod, empty{}); !isWriterAbsent(err) {
		return cmp.Or(err, errHealthy)
	}
	return nil
}
