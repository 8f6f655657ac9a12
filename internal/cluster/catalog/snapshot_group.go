package catalog

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/varve-storage/varve/internal/base/clock"
)

// ErrGroupAborted reports a SnapshotGroup that another request has aborted.
var ErrGroupAborted = errors.New("another command on one of its volumes or snapshots has aborted the group snapshot")

// SnapshotGroup decides at once about more snapshots than a transaction can write. Field names are part of the stored format.
//
// A snapshot with a Group is staged: it exists if its group is committed, and never will if its group has no record.
// So a committed group is removed only once no snapshot names it.
type SnapshotGroup struct {
	ID          string
	StartedAt   clock.Timestamp
	IsCommitted bool `cbor:",omitempty"`
}

func (c *Catalog) openSnapshotGroups() *Collection[SnapshotGroup] {
	return NewCollection[SnapshotGroup](c, "snapshot-group")
}

// BeginSnapshotGroup stores a group that is not committed. It needs cluster version 3.
func (c *Catalog) BeginSnapshotGroup(ctx context.Context, now clock.Timestamp) (groupID string, err error) {
	group := SnapshotGroup{ID: rand.Text(), StartedAt: now}
	_, err = c.Transact(ctx, c.openSnapshotGroups().PutRecord(group.ID, group))
	return group.ID, err
}

// RequireSnapshotGroup fails the transaction with ErrGroupAborted unless the group exists.
func RequireSnapshotGroup(groupID string) Option {
	return func(tx *Transaction) error {
		_, exists, err := tx.catalog.openSnapshotGroups().Read(tx, groupID)
		if err == nil && !exists {
			return ErrGroupAborted
		}
		return err
	}
}

// CommitSnapshotGroup makes all staged snapshots of a group exist, or returns ErrGroupAborted.
func (c *Catalog) CommitSnapshotGroup(ctx context.Context, groupID string) error {
	_, err := c.openSnapshotGroups().Update(ctx, groupID, func(group *SnapshotGroup, _ bool) error {
		group.IsCommitted = true
		return nil
	}, RequireSnapshotGroup(groupID))
	return err
}

// AbortSnapshotGroup removes a group unless it is committed.
func (c *Catalog) AbortSnapshotGroup(ctx context.Context, groupID string) error {
	_, err := c.Transact(ctx, func(tx *Transaction) error {
		group, _, err := c.openSnapshotGroups().Read(tx, groupID)
		if err != nil || group.Value.IsCommitted {
			return err
		}
		return c.openSnapshotGroups().Remove(tx, groupID)
	})
	return err
}

// RemoveSnapshotGroup removes a decided group, all of whose snapshots ResolveSnapshot has resolved.
func (c *Catalog) RemoveSnapshotGroup(ctx context.Context, groupID string) error {
	return c.openSnapshotGroups().Delete(ctx, groupID)
}

// ListSnapshotGroups returns the groups that are not removed.
func (c *Catalog) ListSnapshotGroups(ctx context.Context) ([]SnapshotGroup, error) {
	records, err := c.openSnapshotGroups().List(ctx, "")
	return collectValues(records), err
}

// ResolveSnapshot applies the decision of its group, if there is one, to a staged snapshot: it clears Group, or removes the record.
func (c *Catalog) ResolveSnapshot(ctx context.Context, staged Snapshot) error {
	key := getSnapshotKey(staged.Volume, staged.Name)
	_, err := c.Transact(ctx, func(tx *Transaction) error {
		current, _, err := c.snapshots.Read(tx, key)
		if err != nil || current.Value.Group != staged.Group {
			return err
		}
		switch group, exists, err := c.openSnapshotGroups().Read(tx, staged.Group); {
		case err != nil || exists && !group.Value.IsCommitted:
			return err
		case !exists:
			return c.snapshots.Remove(tx, key)
		}
		current.Value.Group = ""
		return c.snapshots.Write(tx, key, current.Value)
	})
	return err
}
