package volume

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

// Settings changes the size, retention, limits, holds and labels of volumes.
type Settings struct {
	retention *retention.Clock
	registry  *Registry
	flusher   *Flusher
}

// Resize grows a volume to sizeBytes, rounded up to whole blocks. If it is attached, its writer must take part:
// only that can grow the export, and order the resize among the writes.
func (s *Settings) Resize(ctx context.Context, name string, sizeBytes uint64) (info Info, err error) {
	defer translateError(&err)
	if sizeBytes, err = roundSize(sizeBytes); err != nil {
		return Info{}, err
	}
	volume, err := s.registry.getVolumeForAttempt(ctx, name)
	if err = cmp.Or(err, checkMutable(volume, Precondition{})); err != nil {
		return Info{}, err
	}
	if sizeBytes < volume.SizeBytes {
		return Info{}, fmt.Errorf("%w: size %d is less than the size %d of volume %q; a volume can only grow", ErrInvalidArgument, sizeBytes, volume.SizeBytes, name)
	}
	// A repeated request still reaches the writer, whose export may not have grown yet.
	if sizeBytes > volume.SizeBytes || volume.Attachment != nil {
		if err := s.flusher.flushVolume(ctx, flushRequest{Volume: volume.ID, SizeBytes: sizeBytes, needsWriter: true}); err != nil {
			return Info{}, err
		}
	}
	return s.registry.Get(ctx, name)
}

// SetRetention changes the retention of a volume. A shorter one destroys history, so it needs allowShorten.
func (s *Settings) SetRetention(ctx context.Context, name string, retention time.Duration, allowShorten bool) (Info, error) {
	if err := checkRetention(retention); err != nil {
		return Info{}, err
	}
	var isShorter bool
	return s.registry.updateVolume(ctx, name, func(volume *catalog.Volume) error {
		if isShorter = retention < volume.Retention; isShorter && !allowShorten {
			return fmt.Errorf("%w: volume %q has retention %s, requested %s", ErrShortensRetention, name, volume.Retention, retention)
		}
		volume.Retention = retention
		return checkMutable(*volume, Precondition{})
	}, s.requireUnlockedIf(&isShorter, "shorten a retention"))
}

// requireUnlockedIf is requireUnlocked if an earlier step of the transaction has set *destroysHistory.
func (s *Settings) requireUnlockedIf(destroysHistory *bool, action string) catalog.Option {
	return func(tx *catalog.Transaction) error {
		if !*destroysHistory {
			return nil
		}
		return requireUnlocked(s.retention, action)(tx)
	}
}

// SetWriteLimits changes the limits that are not nil. Zero removes a limit. After success, the writer
// has applied the change. After ErrNodeUnavailable, it does so once it reaches the catalog.
func (s *Settings) SetWriteLimits(ctx context.Context, name string, writesPerSecond, bytesPerSecond *uint64) (info Info, err error) {
	defer translateError(&err)
	info, err = s.registry.updateVolume(ctx, name, func(volume *catalog.Volume) error {
		limits := &volume.WriteLimits
		limits.WritesPerSecond = *cmp.Or(writesPerSecond, &limits.WritesPerSecond)
		limits.BytesPerSecond = *cmp.Or(bytesPerSecond, &limits.BytesPerSecond)
		return checkMutable(*volume, Precondition{})
	})
	if err != nil || info.AttachedNode == "" {
		return info, err
	}
	return info, ignoreFullPool(s.flusher.flushVolume(ctx, flushRequest{Volume: info.ID, needsWriter: true}))
}

// SetHold suspends or resumes the expiry of a volume's history. The volume may be deleted.
func (s *Settings) SetHold(ctx context.Context, name string, hold bool) (Info, error) {
	return s.registry.updateVolume(ctx, name, func(volume *catalog.Volume) error {
		volume.Hold = hold
		return checkNotLeaving(*volume)
	}, s.requireUnlockedIf(new(!hold), "release a hold"))
}

// SetClusterHold is SetHold for all volumes. It is independent of their own holds.
func (s *Settings) SetClusterHold(ctx context.Context, hold bool) error {
	return s.retention.SetHold(ctx, hold, s.requireUnlockedIf(new(!hold), "release a hold"))
}

// SetLabels deletes the labels in remove, and then adds or replaces those in set.
func (s *Settings) SetLabels(ctx context.Context, name string, set map[string]string, remove []string) (Info, error) {
	return s.registry.updateVolume(ctx, name, func(volume *catalog.Volume) error {
		if volume.Labels == nil {
			volume.Labels = map[string]string{}
		}
		for _, key := range remove {
			delete(volume.Labels, key)
		}
		maps.Copy(volume.Labels, set)
		return cmp.Or(checkMutable(*volume, Precondition{}), wrapInvalidArgument(labels.Validate(volume.Labels)))
	})
}
