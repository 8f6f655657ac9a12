package volume

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// maxIncompleteNameCount bounds the volumes that ErrBackupIncomplete names.
const maxIncompleteNameCount = 20

// ErrBackupIncomplete refuses a backup because the write log of a volume cannot be published.
var ErrBackupIncomplete = errors.New("the backup would lack acknowledged writes")

// CreateBackup returns a backup of the catalog with every write that was acknowledged before the call, or ErrBackupIncomplete.
// With acceptIncomplete, it includes the volumes whose logs cannot be published as of their last publish, and returns their names.
func (m *Manager) CreateBackup(ctx context.Context, acceptIncomplete bool) (_ catalog.Backup, incompleteNames []string, _ error) {
	now, err := clock.ReadConfirmed(ctx, m.config.Clock)
	if err == nil {
		err = clock.WaitUntilPast(ctx, m.config.Clock, now.Latest)
	}
	if err != nil {
		return catalog.Backup{}, nil, err
	}
	volumes, err := m.config.Catalog.ListVolumes(ctx)
	if err != nil {
		return catalog.Backup{}, nil, err
	}
	flushed, failuresByName := m.publishLogsForBackup(ctx, volumes)
	incompleteNames = slices.Sorted(maps.Keys(failuresByName))
	if count := len(incompleteNames); count > 0 && !acceptIncomplete {
		return catalog.Backup{}, nil, fmt.Errorf("%w: the write logs of %d volumes, including %q, cannot be published: %s; see `varve cluster status`, "+
			"or use --accept-incomplete to save them as of their last publish",
			ErrBackupIncomplete, count, incompleteNames[:min(count, maxIncompleteNameCount)], failuresByName[incompleteNames[0]].Error())
	}
	backup, err := m.config.Catalog.CreateBackup(ctx, now.Latest, flushed...)
	return backup, incompleteNames, err
}

func (m *Manager) publishLogsForBackup(ctx context.Context, volumes []catalog.Volume) (flushed []id.Volume, failuresByName map[string]error) {
	var mutex sync.Mutex
	failuresByName = map[string]error{}
	_ = runForEach(volumes, func(volume catalog.Volume) error { // failuresByName has the errors.
		err := m.publishLog(ctx, volume)
		isPublished := err == nil
		if !isPublished {
			// A fence, a purge or a move may have ended the log meanwhile.
			if current, getErr := m.config.Catalog.GetVolume(ctx, volume.ID); errors.Is(getErr, catalog.ErrNotFound) || getErr == nil && len(current.Segments) == 0 {
				err = nil
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		if isPublished {
			flushed = append(flushed, volume.ID)
		} else if err != nil {
			failuresByName[volume.Name] = err
		}
		return err
	})
	return flushed, failuresByName
}
