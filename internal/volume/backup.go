package volume

import (
	"context"
	"sync"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
)

// CreateBackup returns a backup of the catalog with every write that was acknowledged before the call.
// A volume whose log cannot be published in time is included as of its last publish.
func (m *Manager) CreateBackup(ctx context.Context) (catalog.Backup, error) {
	now, err := clock.ReadConfirmed(ctx, m.config.Clock)
	if err == nil {
		err = clock.WaitUntilPast(ctx, m.config.Clock, now.Latest)
	}
	if err != nil {
		return catalog.Backup{}, err
	}
	volumes, err := m.config.Catalog.ListVolumes(ctx)
	if err != nil {
		return catalog.Backup{}, err
	}
	flushContext, cancel := context.WithTimeout(ctx, 2*barrierTimeout)
	defer cancel()
	var mutex sync.Mutex
	var flushed []id.Volume
	err = runForEach(volumes, func(volume catalog.Volume) error {
		if err := m.publishLog(flushContext, volume); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		flushed = append(flushed, volume.ID)
		return nil
	})
	m.tasks.logFailure(ctx, err, "a catalog backup lacks unpublished writes", "volume_count", len(volumes)-len(flushed))
	return m.config.Catalog.CreateBackup(ctx, now.Latest, flushed...)
}
