package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
)

// CreateVolume stores a new volume, with a random ID if volume.ID is zero. It returns
// ErrExists if the ID or the name is in use.
func (c *Catalog) CreateVolume(ctx context.Context, volume Volume, options ...Option) (Volume, error) {
	if volume.ID == 0 {
		volume.ID = id.NewRandom[id.Volume]()
	}
	create := func(tx *Transaction) error {
		if err := c.volumes.createRecord(tx, volume.ID.String(), volume); err != nil {
			return err
		}
		return c.updateIndexes(tx, Volume{}, volume)
	}
	var err error
	if volume.Revision, err = c.Transact(ctx, append([]Option{create}, options...)...); err != nil {
		return Volume{}, err
	}
	return volume, nil
}

// GetVolume returns a volume, or ErrNotFound.
func (c *Catalog) GetVolume(ctx context.Context, volumeID id.Volume) (Volume, error) {
	record, err := c.volumes.Get(ctx, volumeID.String())
	return convertVolume(record), err
}

// GetVolumeByName returns a volume, deleted or not, or ErrNotFound.
func (c *Catalog) GetVolumeByName(ctx context.Context, name string) (Volume, error) {
	record, err := c.volumeNames.Get(ctx, name)
	var volume Volume
	if err == nil {
		volume, err = c.GetVolume(ctx, record.Value)
	}
	if errors.Is(err, ErrNotFound) || err == nil && volume.Name != name {
		return Volume{}, c.volumes.wrapError(name, ErrNotFound)
	}
	return volume, err
}

// ListVolumes returns all volumes, deleted or not, at one revision and sorted by name.
func (c *Catalog) ListVolumes(ctx context.Context) ([]Volume, error) {
	records, err := c.volumes.List(ctx, "")
	return convertVolumes(records), err
}

// UpdateVolume applies mutate to a deep copy of current and stores the result if the
// record still has current.Revision. Otherwise it calls mutate again with the newer
// record. current must be unmodified since the catalog returned it.
//
// mutate must check the fields that it depends on, such as Epoch, Root and Segments.
// It must also be idempotent: after a lost reply followed by another update, it
// receives a record that already has its change.
func (c *Catalog) UpdateVolume(ctx context.Context, current Volume, mutate func(*Volume) error, options ...Option) (Volume, error) {
	var updated Volume
	update := func(tx *Transaction) error {
		previous, err := c.readVolume(tx, current)
		if err != nil {
			return err
		}
		// Decoding a second time yields a copy that shares no memory with previous.
		if updated, err = c.readVolume(tx, current); err != nil {
			return err
		}
		if err := mutate(&updated); err != nil {
			return err
		}
		if err := c.volumes.Write(tx, current.ID.String(), updated); err != nil {
			return err
		}
		return c.updateIndexes(tx, previous, updated)
	}
	revision, err := c.Transact(ctx, append([]Option{update}, options...)...)
	if err != nil {
		return Volume{}, err
	}
	updated.Revision = revision
	return updated, nil
}

// RemoveVolume deletes the record of a volume permanently and frees its name. It returns
// ErrConflict if the record has changed since current. An absent volume is not an error.
// The volume's snapshots remain, and its heat map does not.
func (c *Catalog) RemoveVolume(ctx context.Context, current Volume, options ...Option) error {
	remove := func(tx *Transaction) error {
		stored, err := c.readVolume(tx, current)
		if errors.Is(err, ErrNotFound) {
			return nil
		}
		if err != nil {
			return err
		}
		if stored.Revision != current.Revision {
			return c.volumes.wrapError(stored.Name, ErrConflict)
		}
		if err := c.volumes.Remove(tx, current.ID.String()); err != nil {
			return err
		}
		return c.updateIndexes(tx, stored, Volume{})
	}
	_, err := c.Transact(ctx, append([]Option{remove, DeletePin(GetHeatPinID(current.ID)), RequestErasure(current.ID)}, options...)...)
	return err
}

// RequireVolume fails the transaction unless the volume exists and check accepts its
// current record.
func RequireVolume(volume Volume, check func(Volume) error) Option {
	return func(tx *Transaction) error {
		stored, err := tx.catalog.readVolume(tx, volume)
		if err != nil {
			return err
		}
		return check(stored)
	}
}

// ListAttachments returns the volumes that are attached to node.
func (c *Catalog) ListAttachments(ctx context.Context, node id.Node) ([]AttachedVolume, error) {
	records, err := c.attachments.List(ctx, string(node)+"/")
	return collectValues(records), err
}

// WatchAttachments calls observe with all volumes that are attached to node, at once
// and after a change of an attachment or its epoch. It returns as Collection.Watch does.
func (c *Catalog) WatchAttachments(ctx context.Context, node id.Node, observe func([]AttachedVolume)) error {
	return c.attachments.Watch(ctx, string(node)+"/", func(records map[string]Record[AttachedVolume]) {
		observe(collectValues(slices.Collect(maps.Values(records))))
	})
}

// readVolume reads the record of cached.ID, assuming first that cached is current.
func (c *Catalog) readVolume(tx *Transaction, cached Volume) (Volume, error) {
	key := cached.ID.String()
	if cached.Revision != 0 {
		if err := c.volumes.assumeRecord(tx, Record[Volume]{Key: key, Value: cached, Revision: cached.Revision}); err != nil {
			return Volume{}, err
		}
	}
	record, exists, err := c.volumes.Read(tx, key)
	if err == nil && !exists {
		err = c.volumes.wrapError(cmp.Or(cached.Name, key), ErrNotFound)
	}
	return convertVolume(record), err
}

// updateIndexes needs no conditions on the entries that it replaces or deletes,
// because they change only together with the volume record.
func (c *Catalog) updateIndexes(tx *Transaction, previous, next Volume) error {
	if err := c.updateNameIndex(tx, previous, next); err != nil {
		return err
	}
	previousKey, previousEntry := c.getAttachmentEntry(previous)
	nextKey, nextEntry := c.getAttachmentEntry(next)
	if previousKey != "" && previousKey != nextKey {
		if err := tx.deleteKey(previousKey); err != nil {
			return err
		}
	}
	if nextKey == "" || nextEntry == previousEntry {
		return nil
	}
	return tx.putValue(nextKey, nextEntry)
}

func (c *Catalog) updateNameIndex(tx *Transaction, previous, next Volume) error {
	if previous.Name == next.Name {
		return nil
	}
	if previous.Name != "" {
		if err := tx.deleteKey(c.volumeNames.prefix + previous.Name); err != nil {
			return err
		}
	}
	if next.Name == "" {
		return nil
	}
	err := c.volumeNames.createRecord(tx, next.Name, next.ID)
	if errors.Is(err, ErrExists) {
		return c.volumes.wrapError(next.Name, ErrExists)
	}
	return err
}

// getAttachmentEntry returns an empty key for a detached volume.
func (c *Catalog) getAttachmentEntry(volume Volume) (key string, entry AttachedVolume) {
	if volume.Attachment == nil {
		return "", AttachedVolume{}
	}
	return fmt.Sprintf("%s%s/%s", c.attachments.prefix, volume.Attachment.Node, volume.ID),
		AttachedVolume{Volume: volume.ID, Name: volume.Name, Epoch: volume.Epoch, Attachment: *volume.Attachment, WriteLimits: volume.WriteLimits}
}

func convertVolume(record Record[Volume]) Volume {
	record.Value.Revision = record.Revision
	return record.Value
}

func convertVolumes(records []Record[Volume]) []Volume {
	volumes := make([]Volume, len(records))
	for index, record := range records {
		volumes[index] = convertVolume(record)
	}
	slices.SortFunc(volumes, func(a, b Volume) int { return cmp.Compare(a.Name, b.Name) })
	return volumes
}
