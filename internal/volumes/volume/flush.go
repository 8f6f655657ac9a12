package volume

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

// minDelegatedRecordCount is the length of a tail whose destage takes longer than a call to another node adds.
const minDelegatedRecordCount = 256

// flushRequest asks for a barrier, optionally followed by a resize, a trim or an expiry.
type flushRequest struct {
	Volume id.Volume
	// Epoch selects the writer. flushVolume sets it.
	Epoch     id.Epoch
	SizeBytes uint64
	// TrimBefore is valid only while the volume has Retention.
	TrimBefore clock.Timestamp
	Retention  time.Duration
	Expiry     *catalog.VolumeExpiry `cbor:",omitempty"`
	// VolumeName is set with Expiry.
	VolumeName string `cbor:",omitempty"`
	// IsDeferrable means that no command waits, so a log without a writer is published by deadline.
	IsDeferrable bool `cbor:",omitempty"`
	// IsOptional lets a writer keep a tail whose destage would delay commits, as TrimBefore does.
	IsOptional bool `cbor:",omitempty"`
	// PutDelay, unless zero, makes a writer use datapath.Writer.FlushPaced. The request then has no change.
	PutDelay time.Duration `cbor:",omitempty"`
	// needsWriter, which is not sent, is set for a change that the writer of an attached volume must apply.
	needsWriter bool
}

// Flusher publishes the log of a volume on request, through its writer or without one.
type Flusher struct {
	config    *Config
	destage   *destage.Service
	retention *retention.Clock
	tasks     *taskGroup
	peers     *peerClient
	writers   *Writers
	plans     *RestorePlans
	tailSlots scheduling.ExpiringSlots
}

// flushVolume publishes every write that was acknowledged before the call, and then the
// change of request. The writer does that if it answers, and otherwise this node does.
// Neither way ends an attachment. With request.needsWriter, a silent writer gives ErrNodeUnavailable instead.
func (f *Flusher) flushVolume(ctx context.Context, request flushRequest) error {
	for start := time.Now(); ; {
		volume, err := f.config.Catalog.GetVolume(ctx, request.Volume)
		if err != nil {
			return err
		}
		request.Epoch, err = volume.Epoch, errNoWriter
		needsWriter := request.needsWriter && volume.Attachment != nil
		if needsWriter {
			_, err = callTarget[empty](ctx, f.peers, volume.Attachment.Node, flushMethod, request)
		} else if volume.Attachment != nil {
			err = f.peers.callWriter(ctx, volume, flushMethod, request)
		}
		if isWriterAbsent(err) && needsWriter {
			if errors.Is(err, errNoWriter) && time.Since(start) < targetTimeout && retry.Sleep(ctx, writerRetryInterval) == nil {
				continue // The writer is starting or being replaced.
			}
			return fmt.Errorf("%w: %s has not applied the change to volume %q; see `varve cluster status`, and repeat the command",
				ErrNodeUnavailable, volume.Attachment.Node, volume.Name)
		}
		if isWriterAbsent(err) {
			err = f.flushWithoutWriter(ctx, volume, request)
		}
		if !isFenced(err) {
			return err
		}
	}
}

func (f *Flusher) flushWriter(ctx context.Context, request flushRequest) error {
	attachment, writer, err := f.writers.findWriter(ctx, request.Volume, request.Epoch)
	if err != nil {
		return err
	}
	flush := writer.Flush
	if request.TrimBefore != 0 || request.IsOptional {
		flush = writer.FlushInBackground
	}
	if request.PutDelay == 0 {
		err = flush(ctx, f.newChange(request))
	} else if err = writer.FlushPaced(ctx, request.PutDelay); errors.Is(err, datapath.ErrDeferred) {
		return errFlushDeferred
	}
	if isFenced(err) || errors.Is(err, datapath.ErrClosed) {
		return errNoWriter
	}
	if err == nil && request.SizeBytes != 0 {
		_, err = attachment.exportWriter(false)
	}
	return err
}

func (f *Flusher) flushWithoutWriter(ctx context.Context, volume catalog.Volume, request flushRequest) error {
	dropsHistory := request.TrimBefore != 0 || request.Expiry != nil
	isBarrierOnly := request.SizeBytes == 0 && !dropsHistory
	if isBarrierOnly && !hasLog(volume) {
		return nil
	}
	recovered, err := f.config.Log.Recover(ctx, volume)
	if err != nil {
		return err
	}
	class := scheduling.ClassUrgent
	if request.IsDeferrable {
		class = scheduling.ClassDestage
	}
	publisher, err := f.publishTail(ctx, recovered, volume.Epoch, class)
	if errors.Is(err, pool.ErrFull) && dropsHistory { // The change may free the space that the tail waits for.
		publisher, err = f.destage.OpenPublisher(ctx, recovered, requireEpoch(volume.Epoch))
	}
	if err != nil {
		return err
	}
	defer publisher.Close()
	if isBarrierOnly {
		return nil
	}
	change := f.newChange(request)
	// A writer that is only cut off may still append writes with any timestamp after PublishedTime, and a refused tail has such writes.
	change.Index.Time = publisher.GetVolume().PublishedTime
	if volume.Attachment == nil && len(publisher.GetVolume().Segments) == 0 {
		if request.SizeBytes != 0 {
			return f.resizeDetachedVolume(ctx, publisher.GetVolume(), request)
		}
		change.Index.Time = max(change.Index.Time, f.config.Clock.ReadInterval().Earliest)
	}
	change.Index.TrimBefore = min(change.Index.TrimBefore, change.Index.Time)
	if err := publisher.Publish(ctx, nil, change); err != nil || request.TrimBefore == 0 {
		return err
	}
	return publisher.RunMerges(ctx)
}

func (f *Flusher) newChange(request flushRequest) destage.Change {
	var change destage.Change
	switch {
	case request.SizeBytes != 0:
		change.Index.SizeBytes = request.SizeBytes
		change.Index.Events = f.config.newEvents(timeindex.EventResize, fmt.Sprintf("%d bytes", request.SizeBytes))
		change.Mutate = func(volume *catalog.Volume) error { return checkMutable(*volume, Precondition{}) }
	case request.Expiry != nil:
		change = f.newExpiryChange(request.Volume, request.VolumeName, *request.Expiry)
	case request.TrimBefore != 0:
		change.Index.TrimBefore = request.TrimBefore
		change.Options = []catalog.Option{
			f.retention.RequireNoHold(errClusterHeld), f.plans.requireTrimOutsidePlans(f.tasks.ctx, request.Volume, request.TrimBefore),
		}
		change.Mutate = func(volume *catalog.Volume) error {
			if !isTrimmable(*volume) || volume.Retention != request.Retention {
				return fmt.Errorf("%w: the settings of volume %q changed during a trim", ErrHeld, volume.Name)
			}
			return nil
		}
	}
	return change
}

// PublishWrites publishes every write of a volume that was acknowledged before the call.
func (f *Flusher) PublishWrites(ctx context.Context, volume id.Volume) error {
	return f.flushVolume(ctx, flushRequest{Volume: volume})
}

// publishTail publishes the closed segments of volume. The caller must close the result.
func (f *Flusher) publishTail(ctx context.Context, volume catalog.Volume, epoch id.Epoch, class scheduling.Class) (*destage.Publisher, error) {
	if len(volume.Segments) > 0 && !class.IsDeferrable() {
		release, err := f.tailSlots.AcquireSlot(ctx, scheduling.BlockedOperationTimeout)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	publisher, err := f.destage.OpenPublisher(ctx, volume, requireEpoch(epoch))
	if err != nil {
		return nil, err
	}
	if err := publisher.PublishTail(ctx, class); err != nil {
		publisher.Close()
		return nil, err
	}
	return publisher, nil
}

// delegateLongTail has the coordinator of a fenced volume publish a long tail, so that a restore of many volumes does
// not pass all their data through one node. It returns the newest record. After a failure, the tail remains.
func (f *Flusher) delegateLongTail(ctx context.Context, volume catalog.Volume) catalog.Volume {
	volumeCoordinator := f.selectCoordinator(volume.ID)
	if volumeCoordinator == "" || writelog.GetEnd(volume)-volume.PublishedSequence < minDelegatedRecordCount {
		return volume
	}
	_ = f.peers.callWhilePublishing(ctx, volumeCoordinator, volume, maintainMethod, flushRequest{Volume: volume.ID})
	if latest, err := f.config.Catalog.GetVolume(ctx, volume.ID); err == nil {
		return latest
	}
	return volume
}

func (f *Flusher) selectCoordinator(volumeID id.Volume) id.Node {
	return f.config.Members.GetSnapshot().SelectCoordinator(uint64(volumeID))
}

// flushOnCoordinator spreads the work for volumes without a writer over all nodes.
func (f *Flusher) flushOnCoordinator(ctx context.Context, request flushRequest) error {
	if volumeCoordinator := f.selectCoordinator(request.Volume); volumeCoordinator != "" {
		if err := f.peers.callWhileUp(ctx, volumeCoordinator, maintainMethod, request); !isWriterAbsent(err) {
			return err
		}
	}
	return f.flushVolume(ctx, request)
}

// publishLog publishes the writes that were acknowledged before volume was read, or fails after barrierTimeout.
func (f *Flusher) publishLog(ctx context.Context, volume catalog.Volume) error {
	if len(volume.Segments) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	return f.flushOnCoordinator(ctx, flushRequest{Volume: volume.ID})
}
