package catalog

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
)

const exclusionMarkerCount = 256

// RequireExclusively fails the transaction unless check succeeds. check may read ranges, which a
// transaction cannot compare: it runs again if another transaction with key commits first.
func RequireExclusively(key string, check func() error) Option {
	return func(tx *Transaction) error {
		marker := fmt.Sprintf("%02x", crc32.ChecksumIEEE([]byte(key))%exclusionMarkerCount)
		if err := NewCollection[struct{}](tx.catalog, "exclusion").Write(tx, marker, struct{}{}); err != nil {
			return err
		}
		return check()
	}
}

// ListVolumesByPrefix returns the volumes, deleted or not, whose name starts with namePrefix, sorted by name.
// It reads each by itself, so it suits a prefix of few names.
func (c *Catalog) ListVolumesByPrefix(ctx context.Context, namePrefix string) (volumes []Volume, err error) {
	names, err := c.volumeNames.List(ctx, namePrefix)
	for _, name := range names {
		volume, err := c.GetVolume(ctx, name.Value)
		if err == nil {
			volumes = append(volumes, volume)
		} else if !errors.Is(err, ErrNotFound) {
			return nil, err
		}
	}
	return volumes, err
}
