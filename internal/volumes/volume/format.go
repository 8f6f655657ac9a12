package volume

import (
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

var errRecordChanged = errors.New("volume record changed after its root was examined")

// BeginFormat reports whether the holder of attachment may create a file system, because
// the volume never held data, or only that of a format that did not reach FinishFormat.
func (a *Attachments) BeginFormat(ctx context.Context, name string, attachment id.Attachment) (isAllowed bool, err error) {
	for err = errRecordChanged; errors.Is(err, errRecordChanged); {
		err = a.pins.useIndex(ctx, name, func(state pinnedState, index *timeindex.Index) error {
			isAllowed = state.volume.Formatting || !index.HasHeldData()
			if err := checkAttachment(state.volume, attachment); err != nil || !isAllowed {
				return err
			}
			_, err := a.config.Catalog.UpdateVolume(ctx, state.volume, func(current *catalog.Volume) error {
				// A delayed duplicate of this call must not take effect after FinishFormat.
				if current.Revision != state.volume.Revision {
					return errRecordChanged
				}
				// The writes of an ordinary caller that shares the attachment are user data.
				current.Formatting = current.Formatting || current.Attachment.ForFormat
				return nil
			})
			return err
		})
	}
	return isAllowed && err == nil, err
}

// FinishFormat makes the content of a volume count as user data.
func (a *Attachments) FinishFormat(ctx context.Context, name string, attachment id.Attachment) (err error) {
	defer translateError(&err)
	volume, err := a.registry.getVolume(ctx, name)
	if err != nil {
		return err
	}
	// A delayed BeginFormat may have passed its barrier before the format. Every
	// record that it can pin must have either Formatting or a root with the format's writes.
	if err := a.pins.flusher.PublishWrites(ctx, volume.ID); err != nil {
		return err
	}
	_, err = a.registry.updateVolume(ctx, name, func(volume *catalog.Volume) error {
		volume.Formatting = false
		return checkAttachment(*volume, attachment)
	})
	return err
}

// admitUserWrites makes all writes through the attachment of volume count as user data.
func (a *Attachments) admitUserWrites(ctx context.Context, volume catalog.Volume) (err error) {
	defer translateError(&err)
	attachment := volume.Attachment.ID
	if volume.Attachment.ForFormat {
		volume, err = a.config.Catalog.UpdateVolume(ctx, volume, func(current *catalog.Volume) error {
			if err := checkAttachment(*current, attachment); err != nil {
				return err
			}
			current.Attachment.ForFormat = false
			return nil
		})
	}
	if err != nil || !volume.Formatting {
		return err
	}
	return a.FinishFormat(ctx, volume.Name, attachment)
}

func checkAttachment(volume catalog.Volume, expected id.Attachment) error {
	if volume.Attachment == nil || volume.Attachment.ID != expected {
		return newDetachedError(volume.Name)
	}
	return nil
}
