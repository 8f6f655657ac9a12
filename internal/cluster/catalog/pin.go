package catalog

import (
	"cmp"
	"context"
	"fmt"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
)

// PinPurpose names the operation that holds a pin.
type PinPurpose string

// The operations that hold pins.
const (
	PinRestore  PinPurpose = "restore"
	PinClone    PinPurpose = "clone"
	PinSnapshot PinPurpose = "snapshot"
	PinRead     PinPurpose = "read"
	PinMap      PinPurpose = "map"
	PinMove     PinPurpose = "move"
	PinBackup   PinPurpose = "backup"
	PinImport   PinPurpose = "import"
	PinHeat     PinPurpose = "heat"
	// PinStandby is a head, a guard or the GC hold of a standby in this cluster. PinStandbySource is a root that a standby is copying.
	PinStandby       PinPurpose = "standby"
	PinStandbySource PinPurpose = "copy to a standby"
	// PinAllBlocks has no root. It retains every block, for a move whose roots a restored catalog does not know.
	PinAllBlocks PinPurpose = "all-blocks"
)

// Pin is a root that the garbage collector must retain.
type Pin struct {
	// ID is zero for a root that a backup retains without a pin record.
	ID      id.Pin
	Root    block.Hash
	Volume  id.Volume
	Imports []id.Move `cbor:",omitempty"`
	Purpose PinPurpose
	// Owner is the process that needs the pin. It is zero for a pin that outlives processes.
	Owner Member
	// BackupTime identifies the backup that holds a PinBackup.
	BackupTime clock.Timestamp `cbor:",omitempty"`
	// Move is the outgoing move that holds a PinMove. Earlier releases leave it zero.
	Move id.Move `cbor:",omitempty"`
	// Feed is the ID under which the source of a PinStandby serves its blocks.
	Feed id.Move `cbor:",omitempty"`
	// GCHold retains the blocks of a root that is not complete yet. It needs cluster version 3.
	GCHold *GCHold `cbor:",omitempty"`
}

// CreatePin stores pin, with a random ID if pin.ID is zero. options must verify that
// pin.Root is still retained, as RequireSnapshot does.
func (c *Catalog) CreatePin(ctx context.Context, pin Pin, options ...Option) (Pin, error) {
	if pin.ID == 0 {
		pin.ID = id.NewRandom[id.Pin]()
	}
	_, err := c.Transact(ctx, append([]Option{AddPin(pin)}, options...)...)
	return pin, err
}

// PinVolume pins the current root of pin.Volume, and returns the completed pin with the
// volume record that it was taken from.
func (c *Catalog) PinVolume(ctx context.Context, pin Pin) (Pin, Volume, error) {
	if pin.ID == 0 {
		pin.ID = id.NewRandom[id.Pin]()
	}
	var volume Volume
	_, err := c.Transact(ctx, func(tx *Transaction) (err error) {
		if volume, err = c.readVolume(tx, Volume{ID: pin.Volume}); err != nil {
			return err
		}
		pin.Root, pin.Imports = volume.Root, volume.Imports
		return AddPin(pin)(tx)
	})
	return pin, volume, err
}

// PinSnapshot pins the root of a snapshot of pin.Volume, and returns the completed pin with the snapshot.
func (c *Catalog) PinSnapshot(ctx context.Context, pin Pin, name string) (Pin, Snapshot, error) {
	var snapshot Snapshot
	_, err := c.Transact(ctx, func(tx *Transaction) error {
		record, exists, err := c.snapshots.Read(tx, getSnapshotKey(pin.Volume, name))
		if !exists {
			return cmp.Or(err, c.snapshots.wrapError(name, ErrNotFound))
		}
		snapshot, pin.Root, pin.Imports = record.Value, record.Value.Root, record.Value.Imports
		return AddPin(pin)(tx)
	})
	return pin, snapshot, err
}

// CopyPin pins the current root of the pin source, which SetPin may replace at any time, and returns the completed pin.
func (c *Catalog) CopyPin(ctx context.Context, pin, source Pin) (Pin, error) {
	if source.ID == 0 {
		pin.Root, pin.Imports = source.Root, source.Imports
		return c.CreatePin(ctx, pin, c.requireRootSet(source.BackupTime, rootSetComplete))
	}
	_, err := c.Transact(ctx, func(tx *Transaction) error {
		record, exists, err := c.pins.Read(tx, source.ID.String())
		if !exists {
			return cmp.Or(err, c.pins.wrapError(source.ID.String(), ErrNotFound))
		}
		pin.Root, pin.Imports = record.Value.Root, record.Value.Imports
		return AddPin(pin)(tx)
	})
	return pin, err
}

// GetHeatPinID returns the ID of the pin that retains a volume's heat map.
func GetHeatPinID(volumeID id.Volume) id.Pin { return id.Pin(volumeID) }

// NewHeatPin returns a pin of a heat map. Its Volume differs from volumeID, because
// a mark expects the roots of one volume to share most of their pages.
func NewHeatPin(volumeID id.Volume, root block.Hash, imports []id.Move) Pin {
	return Pin{ID: GetHeatPinID(volumeID), Root: root, Volume: ^volumeID, Imports: imports, Purpose: PinHeat}
}

// SetPin creates or replaces pin in the transaction.
func SetPin(pin Pin) Option {
	return func(tx *Transaction) error { return tx.catalog.pins.Write(tx, pin.ID.String(), pin) }
}

// ReadPin stores a pin, or the zero Pin if it does not exist, in target. The transaction commits only if that is current.
func ReadPin(pinID id.Pin, target *Pin) Option {
	return func(tx *Transaction) error {
		record, _, err := tx.catalog.pins.Read(tx, pinID.String())
		*target = record.Value
		return err
	}
}

// GetPin returns a pin, or ErrNotFound.
func (c *Catalog) GetPin(ctx context.Context, pinID id.Pin) (Pin, error) {
	record, err := c.pins.Get(ctx, pinID.String())
	return record.Value, err
}

// ListPins returns all pins.
func (c *Catalog) ListPins(ctx context.Context) ([]Pin, error) {
	records, err := c.pins.List(ctx, "")
	return collectValues(records), err
}

// RemovePin deletes a pin, if it exists.
func (c *Catalog) RemovePin(ctx context.Context, pinID id.Pin, options ...Option) error {
	return c.pins.Delete(ctx, pinID.String(), options...)
}

// AddPin creates pin in the transaction.
func AddPin(pin Pin) Option {
	return func(tx *Transaction) error { return tx.catalog.pins.createRecord(tx, pin.ID.String(), pin) }
}

// RequirePin fails the transaction with ErrPinMissing unless the pin existed before it.
func RequirePin(pinID id.Pin) Option {
	return func(tx *Transaction) error {
		entry, err := tx.readEntry(tx.catalog.pins.prefix + pinID.String())
		if err == nil && entry.Revision == 0 && !defect.IsEnabled(defect.SkipPinCheck) {
			return fmt.Errorf("%w: %s", ErrPinMissing, pinID)
		}
		return err
	}
}

// DeletePin deletes a pin, if it exists, in the transaction.
func DeletePin(pinID id.Pin) Option {
	return func(tx *Transaction) error { return tx.catalog.pins.Remove(tx, pinID.String()) }
}
