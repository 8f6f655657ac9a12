package catalog

import (
	"context"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
)

// Snapshot is a named instant of a volume. Its root is a GC root.
type Snapshot struct {
	Volume    id.Volume
	Name      string
	Root      block.Hash
	Time      clock.Timestamp
	SizeBytes uint64
	Imports   []id.Move `cbor:",omitempty"`
	// RequestedAge is positive if a client computed Time from it.
	RequestedAge time.Duration `cbor:",omitempty"`
	// RequestHash is Attempt.HashRequest of the request that created the snapshot.
	RequestHash uint64 `cbor:",omitempty"`
	// DeletedAt is set while the snapshot is deleted but recoverable. It remains a GC root.
	DeletedAt clock.Timestamp `cbor:",omitempty"`
	// Group is the ID of the SnapshotGroup of a staged snapshot.
	Group string `cbor:",omitempty"`
	// Origin is what its creator has noted about the snapshot.
	Origin string `cbor:",omitempty"`
	// Expiry is set if a schedule has created the snapshot.
	Expiry *SnapshotExpiry `cbor:",omitempty"`
}

// SnapshotExpiry lets a snapshot expire once it is older than Age, and its volume has NewerCount later ones of Schedule.
type SnapshotExpiry struct {
	Schedule   string
	Age        time.Duration
	NewerCount int `cbor:",omitempty"`
}

// IsStaged reports whether the existence of the snapshot depends on its SnapshotGroup. It is a GC root and has its name in any case.
func (s Snapshot) IsStaged() bool { return s.Group != "" }

func getSnapshotKey(volumeID id.Volume, name string) string { return volumeID.String() + "/" + name }

// CreateSnapshot stores snapshot, or returns ErrExists if its volume has one of that name.
func (c *Catalog) CreateSnapshot(ctx context.Context, snapshot Snapshot, options ...Option) error {
	_, err := c.Transact(ctx, append([]Option{AddSnapshot(snapshot)}, options...)...)
	return err
}

// GetSnapshot returns a snapshot, or ErrNotFound.
func (c *Catalog) GetSnapshot(ctx context.Context, volumeID id.Volume, name string) (Snapshot, error) {
	record, err := c.snapshots.Get(ctx, getSnapshotKey(volumeID, name))
	return record.Value, err
}

// ListSnapshots returns the snapshots of a volume or, if volumeID is zero, of all volumes.
func (c *Catalog) ListSnapshots(ctx context.Context, volumeID id.Volume) ([]Snapshot, error) {
	keyPrefix := ""
	if volumeID != 0 {
		keyPrefix = getSnapshotKey(volumeID, "")
	}
	records, err := c.snapshots.List(ctx, keyPrefix)
	return collectValues(records), err
}

// UpdateSnapshot applies mutate to a snapshot, or returns ErrNotFound.
func (c *Catalog) UpdateSnapshot(ctx context.Context, volumeID id.Volume, name string, mutate func(*Snapshot) error, options ...Option) error {
	_, err := c.snapshots.Update(ctx, getSnapshotKey(volumeID, name), func(snapshot *Snapshot, exists bool) error {
		if !exists {
			return c.snapshots.wrapError(name, ErrNotFound)
		}
		return mutate(snapshot)
	}, options...)
	return err
}

// RemoveSnapshot deletes a snapshot, if it exists.
func (c *Catalog) RemoveSnapshot(ctx context.Context, volumeID id.Volume, name string, options ...Option) error {
	return c.snapshots.Delete(ctx, getSnapshotKey(volumeID, name), options...)
}

// AddSnapshot creates snapshot in the transaction.
func AddSnapshot(snapshot Snapshot) Option {
	return func(tx *Transaction) error {
		return tx.catalog.snapshots.createRecord(tx, getSnapshotKey(snapshot.Volume, snapshot.Name), snapshot)
	}
}

// SetSnapshot creates or replaces snapshot in the transaction.
func SetSnapshot(snapshot Snapshot) Option {
	return func(tx *Transaction) error {
		key := getSnapshotKey(snapshot.Volume, snapshot.Name)
		if err := tx.catalog.snapshots.assumeRecord(tx, Record[Snapshot]{Key: key}); err != nil {
			return err
		}
		return tx.catalog.snapshots.Write(tx, key, snapshot)
	}
}

// RequireSnapshot fails the transaction with ErrNotFound or ErrRootChanged unless the
// snapshot still exists with snapshot.Root.
func RequireSnapshot(snapshot Snapshot) Option {
	return RequireSnapshotState(snapshot, func(current Snapshot) error {
		if current.Root != snapshot.Root {
			return ErrRootChanged
		}
		return nil
	})
}

// RequireSnapshotState fails the transaction unless snapshot still exists and check accepts its present record.
func RequireSnapshotState(snapshot Snapshot, check func(current Snapshot) error) Option {
	return func(tx *Transaction) error {
		snapshots := tx.catalog.snapshots
		record, exists, err := snapshots.Read(tx, getSnapshotKey(snapshot.Volume, snapshot.Name))
		if err != nil {
			return err
		}
		if !exists {
			return snapshots.wrapError(snapshot.Name, ErrNotFound)
		}
		if err := check(record.Value); err != nil {
			return snapshots.wrapError(snapshot.Name, err)
		}
		return nil
	}
}
