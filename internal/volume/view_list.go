package volume

import (
	"context"

	"github.com/varve-storage/varve/internal/catalog"
)

// View describes a read-only attachment.
type View struct {
	Attachment
	VolumeName string
	HasDevice  bool
}

// ListViews returns the views of a volume, or of all volumes if name is empty.
func (m *Manager) ListViews(ctx context.Context, name string) (views []View, err error) {
	var volume catalog.Volume
	if name != "" {
		if volume, err = m.getVolume(ctx, name); err != nil {
			return nil, err
		}
	}
	records, err := m.listViewRecords(ctx, "", volume.ID)
	for _, record := range records {
		views = append(views, View{Attachment: record.Attachment, VolumeName: record.Name, HasDevice: record.Device})
	}
	return views, err
}
