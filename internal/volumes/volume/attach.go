package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// Attachments runs the commands that decide which node writes a volume.
type Attachments struct {
	config   *Config
	peers    *peerClient
	registry *Registry
	writers  *Writers
	pins     *pinner
	fencer   *Fencer
}

// Attach makes a node the only writer of a volume, and returns once it serves I/O.
// Without Force, an attachment that the node already has is returned as it is. So is one that an earlier attempt of the request has created.
func (a *Attachments) Attach(ctx context.Context, request AttachRequest) (Attachment, error) {
	volume, err := a.registry.getVolume(ctx, request.Name)
	if err != nil {
		return Attachment{}, err
	}
	if request.Node == "" && !request.Force && volume.Attachment != nil && a.peers.isUp(volume.Attachment.Node) {
		request.Node = volume.Attachment.Node
	}
	request.Node = cmp.Or(request.Node, a.config.Self)
	if !isRepeatedAttach(volume, request) {
		if request, err = a.applyTakeoverDelay(ctx, volume, request); err != nil {
			return Attachment{}, err
		}
		if err := cmp.Or(a.peers.checkTargetNode(request.Node), request.checkVolume(volume)); err != nil {
			return Attachment{}, err
		}
	}
	return callAttachTarget(ctx, a.peers, a.pins.tasks, request.Node, request.Attempt, attachMethod, request)
}

// checkVolume also accepts the epoch of an attachment that an earlier attempt of a forced request has created.
func (r AttachRequest) checkVolume(volume catalog.Volume) error {
	if r.Force && r.hasCreatedAttachment(volume) {
		r.Precondition.Epoch = volume.Epoch
	}
	return cmp.Or(checkTakeover(volume, r.Precondition, r.Force), checkDetachCount(volume, r.DetachCount))
}

// checkDetachCount accepts any volume if expected is nil.
func checkDetachCount(volume catalog.Volume, expected *uint64) error {
	if expected != nil && *expected != volume.DetachCount {
		return newDetachedError(volume.Name)
	}
	return nil
}

// cancelPendingAttaches fails the attach requests that carry the present DetachCount of volume, and returns its new record.
func (r *Registry) cancelPendingAttaches(ctx context.Context, volume catalog.Volume) (_ catalog.Volume, err error) {
	defer translateError(&err)
	return r.config.Catalog.UpdateVolume(ctx, volume, func(current *catalog.Volume) error {
		current.DetachCount++
		return nil
	})
}

// callAttachTarget is callTarget, but ends attempt if node has not answered. A paused node would otherwise attach after the call has failed.
func callAttachTarget[Request any](
	ctx context.Context, peers *peerClient, tasks *taskGroup, node id.Node, attempt catalog.Attempt, method transport.Method, request Request,
) (Attachment, error) {
	attachment, err := callTarget[Attachment](ctx, peers, node, method, request)
	if attempt.Request == "" || err == nil || ctx.Err() == nil && !errors.Is(err, ErrNodeUnavailable) {
		return attachment, err
	}
	ended := make(chan struct{})
	isStarted := tasks.startTask(func() {
		defer close(ended)
		ctx, cancel := context.WithTimeout(tasks.ctx, targetTimeout)
		defer cancel()
		attempt.Number++
		if _, err := peers.config.Catalog.StartAttempt(ctx, attempt); !errors.Is(err, catalog.ErrSuperseded) {
			tasks.logFailure(tasks.ctx, err, "cannot end an unanswered attach", "node", node)
		}
	})
	if isStarted {
		_ = notify.Wait(ctx, ended) // err is reported in any case.
	}
	return attachment, err
}

func isRepeatedAttach(volume catalog.Volume, request AttachRequest) bool {
	attachment := volume.Attachment
	if attachment == nil || attachment.Node != request.Node {
		return false
	}
	return !request.Force || request.hasCreatedAttachment(volume)
}

func (r AttachRequest) hasCreatedAttachment(volume catalog.Volume) bool {
	return volume.Attachment != nil && volume.Attachment.RequestHash != 0 && volume.Attachment.RequestHash == r.Attempt.HashRequest()
}

func (p *peerClient) isUp(name id.Node) bool {
	node, exists := p.config.Members.GetSnapshot().GetNode(name)
	return exists && node.Up
}

func (a *Attachments) attachLocally(ctx context.Context, request AttachRequest) (Attachment, error) {
	volume, err := a.registry.getVolume(ctx, request.Name)
	if err != nil {
		return Attachment{}, err
	}
	if isRepeatedAttach(volume, request) {
		if !request.ForFormat && !request.Force { // With Force, the format began after the first attempt.
			if err := a.admitUserWrites(ctx, volume); err != nil {
				return Attachment{}, err
			}
		}
		return a.writers.repeatAttach(ctx, volume, request.Device)
	}
	record := catalog.Attachment{ID: id.NewRandom[id.Attachment](), Node: a.config.Self, Boot: a.config.Boot, Device: request.Device}
	record.RequestHash, record.ForFormat = request.Attempt.HashRequest(), request.ForFormat
	attachment, err := a.writers.runClaim(ctx, volume.ID, func() (*localAttachment, error) {
		return a.writers.claimVolume(ctx, volume, func(volume *catalog.Volume) error {
			if volume.Attachment != nil && volume.Attachment.ID == record.ID {
				return nil // The reply to this transaction was lost.
			}
			err := request.checkVolume(*volume)
			volume.Attachment, volume.Formatting = &record, volume.Formatting && request.ForFormat
			return err
		}, a.requireActiveNode, a.config.Catalog.RequireLatestAttempt(request.Attempt))
	})
	if err != nil {
		return Attachment{}, err
	}
	if _, err := attachment.waitForWriter(ctx); err != nil {
		return Attachment{}, err
	}
	result, err := attachment.exportWriter(request.Device)
	if err != nil {
		return Attachment{}, errors.Join(err, a.writers.detachLocally(ctx, writerID{Volume: volume.ID, Epoch: attachment.epoch}))
	}
	return result, nil
}

func (a *Attachments) requireActiveNode(tx *catalog.Transaction) error {
	if a.config.RequireActiveNode == nil {
		return nil
	}
	err := a.config.RequireActiveNode(tx)
	if errors.Is(err, membership.ErrNotActive) {
		return fmt.Errorf("%w: %s is being removed; choose another node", ErrNodeUnavailable, a.config.Self)
	}
	return err
}

func newDetachedError(name string) error {
	return fmt.Errorf("%w: another command detached volume %q; run the command again", ErrPreconditionFailed, name)
}

func (r DetachRequest) matchesAttachment(volume catalog.Volume) bool {
	return volume.Attachment != nil && (r.Node == "" || r.Node == volume.Attachment.Node)
}

// Detach ends the attachment of a volume, if it has one, and its pending attach requests. A writer that does not answer is fenced,
// but one with a block device only if its node is down or reports that the device is unused.
func (a *Attachments) Detach(ctx context.Context, request DetachRequest) error {
	volume, err := a.registry.getVolume(ctx, request.Name)
	if err != nil {
		return err
	}
	if !request.matchesAttachment(volume) {
		// The new record has the attachment of a request that has committed since the read.
		if volume, err = a.registry.cancelPendingAttaches(ctx, volume); err != nil {
			return err
		}
	}
	if volume.Attachment == nil && !request.SkipFenceResumption {
		return a.fencer.resumeFence(ctx, volume)
	}
	if !request.matchesAttachment(volume) {
		return nil
	}
	if err := checkMutable(volume, request.Precondition); err != nil {
		return err
	}
	if request.TakeoverDelay > 0 {
		return a.fenceDeadWriter(ctx, volume, request.TakeoverDelay)
	}
	err = a.peers.callWriter(ctx, volume, detachMethod, getWriterID(volume))
	if !isWriterAbsent(err) {
		return err
	}
	if volume.Attachment.Device {
		export := Export{Volume: volume.ID, Attachment: volume.Attachment.ID, Name: volume.Name, Device: true}
		if err := a.peers.confirmDeviceUnused(ctx, volume.Attachment.Node, export); err != nil {
			return err
		}
	}
	var ended catalog.Volume
	errAttachmentEnded := errors.New("attachment has ended")
	_, err = a.fencer.Fence(ctx, volume, func(current *catalog.Volume) error {
		if current.Attachment == nil || current.Attachment.ID != volume.Attachment.ID {
			ended = *current
			return errAttachmentEnded
		}
		return nil
	})
	if errors.Is(err, errAttachmentEnded) {
		return a.fencer.resumeFence(ctx, ended)
	}
	return ignoreFullPool(err)
}
