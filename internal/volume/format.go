package volume

import (
	"context"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
)

// BeginFormat reports whether the holder of attachment may create a file system, because
// the volume never held data, or only that of a format that did not reach FinishFormat.
func (m *Manager) BeginFormat(ctx context.Context, name string, attachment id.Attachment) (isAllowed bool, err error) {
	volume, err := m.getVolume(ctx, name)
	if err != nil {
		return false, err
	}
	if err := checkAttachment(volume, attachment); err != nil || volume.Formatting {
		return err == nil, err
	}
	if hasHeldData, err := m.HasHeldData(ctx, name); err != nil || hasHeldData {
		return false, err
	}
	err = m.setFormatting(ctx, name, attachment, true)
	return err == nil, err
}

// FinishFormat makes the content of a volume count as user data.
func (m *Manager) FinishFormat(ctx context.Context, name string, attachment id.Attachment) error {
	return m.setFormatting(ctx, name, attachment, false)
}

func (m *Manager) setFormatting(ctx context.Context, name string, attachment id.Attachment, isFormatting bool) error {
	_, err := m.updateVolume(ctx, name, func(volume *catalog.Volume) error {
		volume.Formatting = isFormatting
		return checkAttachment(*volume, attachment)
	})
	return err
}

func checkAttachment(volume catalog.Volume, expected id.Attachment) error {
	if volume.Attachment == nil || volume.Attachment.ID != expected {
		return newDetachedError(volume.Name)
	}
	return nil
}
