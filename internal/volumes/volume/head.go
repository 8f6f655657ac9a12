package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

// maxRefusedRangeCount keeps the record of a standby, with all its guards, below the catalog's limit.
const maxRefusedRangeCount = 1024

// Head is what a standby in another cluster keeps of a volume. Field names are part of the stored format.
type Head struct {
	Root block.Hash
	// Root has the history from EarliestTime on, and every write timestamped through Watermark.
	EarliestTime, Watermark clock.Timestamp
	// RefusedTimes are the expired and the ambiguous instants.
	RefusedTimes      []clock.Interval `cbor:",omitempty"`
	Retention         time.Duration
	Labels            map[string]string `cbor:",omitempty"`
	Has512ByteSectors bool              `cbor:",omitempty"`
}

// HeadInstant is one state of a standby.
type HeadInstant struct {
	Head Head
	// Name and Volume identify the standby.
	Name   string
	Volume id.Volume
	Time   clock.Timestamp
}

// NewHead returns the head of a record whose root has every write through minWatermark, and that lists all its ambiguous instants.
func NewHead(volume catalog.Volume, minWatermark clock.Timestamp) Head {
	head := Head{
		Root: volume.Root, EarliestTime: volume.EarliestTime, Watermark: max(minWatermark, volume.PublishedTime), RefusedTimes: slices.Clone(volume.AmbiguousTimes),
		Retention: volume.Retention, Labels: volume.Labels, Has512ByteSectors: volume.Has512ByteSectors,
	}
	for _, expired := range volume.ExpiredTimes {
		head.RefusedTimes = append(head.RefusedTimes, clock.Interval{Earliest: expired.From + 1, Latest: expired.To - 1})
	}
	return head
}

// Validate accepts a head from another cluster whose fields are within the limits of a volume.
func (h Head) Validate() error {
	if h.Root.IsZero() || h.EarliestTime <= 0 || h.EarliestTime > h.Watermark || len(h.RefusedTimes) > maxRefusedRangeCount {
		return fmt.Errorf("%w: root %s has history from %s to %s, with %d of at most %d refused ranges",
			ErrInvalidArgument, h.Root, h.EarliestTime, h.Watermark, len(h.RefusedTimes), maxRefusedRangeCount)
	}
	return cmp.Or(checkRetention(h.Retention), labels.Validate(h.Labels))
}

// CheckInstant accepts an instant whose state the head of the standby name has.
func (h Head) CheckInstant(name string, instant clock.Timestamp) error {
	if instant < h.EarliestTime || instant > h.Watermark {
		return fmt.Errorf("%w: standby %q has history from %s to %s, without %s", ErrTimeOutOfRange, name, h.EarliestTime, h.Watermark, instant)
	}
	for _, refused := range h.RefusedTimes {
		if refused.Contains(instant) {
			return fmt.Errorf("%w: the instants of standby %q from %s to %s are expired or ambiguous; choose another time, such as %s",
				ErrTimeOutOfRange, name, refused.Earliest, refused.Latest, refused.Earliest-1)
		}
	}
	return nil
}

// CheckHasHead accepts a volume that this cluster owns, and has all blocks of.
func CheckHasHead(volume catalog.Volume) error {
	if len(volume.Imports) > 0 {
		return fmt.Errorf("%w: %q still reads blocks from the cluster that it came from; wait until `varve volume moves` no longer lists it", ErrMoving, volume.Name)
	}
	return CheckMovable(volume)
}

// HeadRequest holds the parameters of PublishHead.
type HeadRequest struct {
	Volume id.Volume
	// PutDelay, unless zero, is how long the writer's puts may wait to share messages and syncs.
	PutDelay time.Duration
	// Retain, if set, returns steps that commit while the head's root is the volume's.
	Retain func(PublishedHead) []catalog.Option
}

// PublishedHead is the result of PublishHead.
type PublishedHead struct {
	Head
	Lineage id.Lineage
	Epoch   id.Epoch
	// Imports is empty unless the volume has just switched over from the cluster of its standby.
	Imports []id.Move
	// WriterNode is empty if the volume is detached.
	WriterNode id.Node
	// IsDeferred means that a writer with a burst has kept its log, which needs a PutDelay. The watermark is then that of its last publish.
	IsDeferred bool
}

// maxHeadPutDelay keeps a paced flush shorter than the time after which its writer counts as stalled.
const maxHeadPutDelay = writerProgressTimeout / 2

// PublishHead publishes the log of a volume, and returns a head whose watermark is after the start of the call, unless it is deferred.
func (l *Lifecycle) PublishHead(ctx context.Context, request HeadRequest) (result PublishedHead, _ error) {
	now, err := l.pins.publishThroughPresent(ctx, flushRequest{Volume: request.Volume, PutDelay: min(request.PutDelay, maxHeadPutDelay)})
	if result.IsDeferred = errors.Is(err, errFlushDeferred); result.IsDeferred {
		now, err = 0, nil
	}
	if err != nil {
		return result, err
	}
	// An ambiguity moves from this state to the volume record, so the state is read first.
	clockState, err := l.retention.ReadSharedState(ctx)
	if err != nil {
		return result, err
	}
	convertVolume := func(volume catalog.Volume) error {
		l.pins.epochs.closeLoss(&volume)
		volume.AmbiguousTimes = append(clockState.ListVolumeAmbiguities(volume), volume.AmbiguousTimes...)
		if result.Head = NewHead(volume, now); volume.Attachment != nil {
			result.WriterNode = volume.Attachment.Node
		}
		result.Lineage, result.Epoch, result.Imports = volume.GetLineage(), volume.Epoch, volume.Imports
		return CheckMovable(volume)
	}
	if request.Retain == nil {
		volume, err := l.config.Catalog.GetVolume(ctx, request.Volume)
		err = cmp.Or(err, convertVolume(volume))
		return result, err
	}
	_, err = l.config.Catalog.Transact(ctx, catalog.RequireVolume(catalog.Volume{ID: request.Volume}, convertVolume), func(tx *catalog.Transaction) (err error) {
		for _, step := range request.Retain(result) {
			err = cmp.Or(err, step(tx))
		}
		return err
	})
	return result, err
}

// publishThroughPresent returns an instant through which the root of a volume has every write, restore and resize.
func (p *pinner) publishThroughPresent(ctx context.Context, request flushRequest) (clock.Timestamp, error) {
	present, err := p.presentReader.Read(ctx, func(ctx context.Context) (clock.Timestamp, error) {
		reading, err := clock.ReadConfirmed(ctx, p.config.Clock)
		if err != nil {
			return 0, err
		}
		return reading.Latest, clock.WaitUntilPast(ctx, p.config.Clock, reading.Latest)
	})
	if err == nil {
		err = p.flusher.resolvePendingStamp(ctx, request.Volume)
	}
	if err == nil {
		err = p.flusher.flushVolume(ctx, request)
	}
	return present, err
}

// useHead calls use with the state that selectInstant returns, which is pinned during the call. selectInstant must read the record that retains the head.
func (l *Lifecycle) useHead(
	ctx context.Context, selectInstant func(*catalog.Transaction) (HeadInstant, error), use func(HeadInstant, catalog.Pin, *timeindex.View) error,
) (err error) {
	defer translateError(&err)
	var source HeadInstant
	pin := catalog.Pin{ID: id.NewRandom[id.Pin](), Purpose: catalog.PinClone, Owner: catalog.Member{Node: l.config.Self, Boot: l.config.Boot}}
	defer l.pins.releasePin(pin)
	_, err = l.config.Catalog.Transact(ctx, func(tx *catalog.Transaction) (err error) {
		if source, err = selectInstant(tx); err != nil {
			return err
		}
		pin.Root, pin.Volume = source.Head.Root, source.Volume
		return catalog.SetPin(pin)(tx)
	})
	if err != nil {
		return err
	}
	view, err := l.pins.openView(ctx, pinnedState{pin: pin, time: source.Time})
	if err != nil {
		return err
	}
	return use(source, pin, view)
}

// CloneHead creates the volume name with the state that selectInstant returns.
// If an identical request has made the clone and it was never attached, CloneHead returns it.
func (l *Lifecycle) CloneHead(ctx context.Context, name string, selectInstant func(*catalog.Transaction) (HeadInstant, error)) (info Info, err error) {
	err = l.useHead(ctx, selectInstant, func(source HeadInstant, pin catalog.Pin, view *timeindex.View) (err error) {
		volume := catalog.Volume{
			ID: id.NewRandom[id.Volume](), Name: name, Retention: source.Head.Retention, Has512ByteSectors: source.Head.Has512ByteSectors,
			Origin: fmt.Sprintf("%s/%d/", source.Volume, source.Time), OriginTime: source.Time, Ancestors: []id.Volume{source.Volume}, HasAllAncestors: true,
		}
		if volume.SizeBytes, err = roundSize(view.SizeBytes()); err != nil {
			return err
		}
		event := timeindex.Event{Kind: timeindex.EventClone, Detail: fmt.Sprintf("of standby %s at %s", source.Name, source.Time)}
		info, err = l.createVolume(ctx, volume, view, event, catalog.RequirePin(pin.ID))
		return err
	})
	return info, err
}

// GetHorizon returns the instant before which retention has elapsed in this cluster. It is zero while the cluster is on hold.
func (r *Registry) GetHorizon(ctx context.Context, retention time.Duration) (horizon clock.Timestamp, isHeld bool, _ error) {
	state, err := r.retention.ReadSharedState(ctx)
	return state.GetHorizon(retention), state.Hold, err
}

// RequireNoClusterHold fails a transaction with ErrHeld while the cluster is on hold.
func (r *Registry) RequireNoClusterHold() catalog.Option {
	return r.retention.RequireNoHold(errClusterHeld)
}
