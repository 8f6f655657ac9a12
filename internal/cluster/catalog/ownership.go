package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
)

const (
	// PeerCollection holds the paired clusters.
	PeerCollection = "peer"
	// ExpectedPeerCollection holds the names of the clusters that a restore must ask, whether or not the backup has them.
	ExpectedPeerCollection = "restore-peer"
	// UnconfirmedMove is the Volume.Leaving of a restored volume that another cluster may own.
	UnconfirmedMove id.Move = math.MaxUint64
	// UnrecordedPromotion is the Volume.Leaving of a promoted volume until the handover records have it.
	UnrecordedPromotion id.Move = math.MaxUint64 - 1

	latestRestoreKey = "latest"
	// unconfirmedKey holds Restore.Time while any volume may have UnconfirmedMove.
	unconfirmedKey = "restore/unconfirmed"
)

// ErrOwnershipUnconfirmed refuses a GC cycle on a restored catalog, which lacks the pins
// of the moves that started after its backup.
var ErrOwnershipUnconfirmed = errors.New("the catalog was restored, and garbage collection waits until the owner of every volume is confirmed")

func requireConfirmedOwnership(tx *Transaction) error {
	entry, err := tx.readEntry(unconfirmedKey)
	if entry.Revision != 0 {
		return ErrOwnershipUnconfirmed
	}
	return err
}

// GetClaimedName returns the name that the volume has once it is confirmed.
func (v Volume) GetClaimedName() string { return cmp.Or(v.ClaimedName, v.Name) }

// GetLineage returns the same ID in every cluster. Without a stored one it hashes two fields that the moves of all releases keep.
func (v Volume) GetLineage() id.Lineage {
	return cmp.Or(v.Lineage, id.Lineage(xxhash.Sum64String(fmt.Sprintf("%d/%s", int64(v.CreatedAt), v.GetClaimedName()))|1))
}

// StartLineage makes the record that of a volume which no other cluster can own.
func (v *Volume) StartLineage() { v.Lineage, v.OwnershipEpoch = id.NewRandom[id.Lineage](), 0 }

// Restore is the state of the latest restore of the catalog. Field names are part of the stored format.
type Restore struct {
	// Time is zero if the catalog was never restored.
	Time clock.Timestamp
	// HasUnknownPeers means that the backup precedes version.Cluster3, so that a volume may have left without any record.
	HasUnknownPeers bool `cbor:",omitempty"`
	// HasReplayedMoves means that the catalog has the moves that its nodes and its peers have recorded.
	HasReplayedMoves bool `cbor:"HasMergedMoves,omitempty"`
	// ReplayedPeers are those peers. A later pairing repeats the replay, unless the restore is confirmed.
	ReplayedPeers []string `cbor:",omitempty"`
	// UnpairedPeers are the clusters that an administrator has unpaired since.
	UnpairedPeers []string `cbor:",omitempty"`
	// DestroyedPeers are declared destroyed and not waited for, but stay paired until the volumes that lack their blocks are purged.
	DestroyedPeers []string `cbor:",omitempty"`

	// IsUnconfirmed means that volumes may have UnconfirmedMove.
	IsUnconfirmed bool `cbor:"-"`
	// Revision is that of the record's last change.
	Revision id.Revision `cbor:"-"`
}

// IsReplaying reports whether the records of moves may be older than what the peers were told.
func (r Restore) IsReplaying() bool { return r.IsUnconfirmed && !r.HasReplayedMoves }

// GetEpoch returns the epoch of a restored volume that has had no writer since.
// The Unix time in milliseconds is above any epoch that a node has stored.
func (r Restore) GetEpoch() id.Epoch { return id.Epoch(r.Time.Time().UnixMilli()) }

// GetRestore returns the state of the latest restore, or the zero Restore.
func (c *Catalog) GetRestore(ctx context.Context) (restore Restore, err error) {
	entries, _, err := c.listEntries(ctx, ListRequest{Prefix: c.restores.prefix})
	for _, entry := range entries {
		if entry.Key == unconfirmedKey { // Release 0.1.0 writes only this one.
			restore.IsUnconfirmed = true
			err = errors.Join(err, decodeValue(entry, &restore.Time))
		} else {
			restore.Revision = entry.Revision
			err = errors.Join(err, decodeValue(entry, &restore))
		}
	}
	return restore, err
}

// WatchRestore calls observe at once and after GetRestore has changed. It returns as Collection.Watch does.
func (c *Catalog) WatchRestore(ctx context.Context, observe func()) error {
	return c.restores.Watch(ctx, latestRestoreKey, func(map[string]Record[Restore]) { observe() })
}

// RequireRestore fails the transaction with ErrConflict if the state has changed since restore was read.
func RequireRestore(restore Restore) Option {
	return func(tx *Transaction) error {
		record, _, err := tx.catalog.restores.Read(tx, latestRestoreKey)
		if err == nil && record.Revision != restore.Revision {
			return tx.catalog.restores.wrapError(latestRestoreKey, ErrConflict)
		}
		return err
	}
}

// RequireRestoreTime fails the transaction with ErrConflict unless the latest restore is that of restoreTime.
func RequireRestoreTime(restoreTime clock.Timestamp) Option {
	return func(tx *Transaction) error {
		record, _, err := tx.catalog.restores.Read(tx, latestRestoreKey)
		if err == nil && cmp.Or(record.Value.Time, restoreTime) != restoreTime {
			return tx.catalog.restores.wrapError(latestRestoreKey, ErrConflict)
		}
		return err
	}
}

// SetRestore stores an edited result of GetRestore. It includes RequireRestore.
func SetRestore(restore Restore) Option {
	return func(tx *Transaction) error {
		if err := errors.Join(RequireRestore(restore)(tx), tx.catalog.restores.Write(tx, latestRestoreKey, restore)); err != nil {
			return err
		}
		if restore.IsUnconfirmed {
			return tx.putValue(unconfirmedKey, restore.Time)
		}
		return tx.deleteKey(unconfirmedKey)
	}
}
