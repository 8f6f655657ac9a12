package volume

import (
	"cmp"
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// viewRecord is the catalog record of a read-only attachment. Field names are part of the stored format.
type viewRecord struct {
	Attachment Attachment
	Volume     id.Volume
	Name       string
	Device     bool
	// SectorSize is zero in a record that release 0.1.0 has written.
	SectorSize block.SectorSize
	// Pin has no owner, so that the view survives a restart of its node.
	Pin      id.Pin
	IsNewest bool
	// RequestHash is Attempt.HashRequest of the request that created the view, and zero once another request has reused it.
	RequestHash uint64 `cbor:",omitempty"`
}

func (r viewRecord) getKey() string {
	return getViewPrefix(r.Attachment.Node) + r.Attachment.ID.String()
}

func (r viewRecord) getExport() Export {
	return Export{Volume: r.Volume, Attachment: r.Attachment.ID, Name: r.Name, Device: r.Device, SectorSize: cmp.Or(r.SectorSize, block.SectorSize4096)}
}

func getViewPrefix(node id.Node) string { return string(node) + "/" }

// viewStore holds the records of all views.
type viewStore struct {
	*catalog.Collection[viewRecord]
}

func (s viewStore) deleteViewRecord(ctx context.Context, record viewRecord, conditions ...catalog.Option) error {
	return s.Delete(ctx, record.getKey(), append(conditions, catalog.DeletePin(record.Pin))...)
}

// errViewChanged reports that the record of a view was removed or reused concurrently.
var errViewChanged = errors.New("the view has changed")

// markViewReused is a transaction step that clears RequestHash, unless it is that of attempt. It fails with errViewChanged if the view has ended.
func (s viewStore) markViewReused(view Attachment, attempt catalog.Attempt) catalog.Option {
	return func(tx *catalog.Transaction) error {
		current, exists, err := s.Read(tx, viewRecord{Attachment: view}.getKey())
		if !exists {
			return cmp.Or(err, errViewChanged)
		}
		if hash := current.Value.RequestHash; hash == 0 || hash == attempt.HashRequest() {
			return nil
		}
		current.Value.RequestHash = 0
		return s.Write(tx, current.Key, current.Value)
	}
}

// requireRequestHash fails a transaction with errViewChanged unless the view still has the RequestHash of record.
func (s viewStore) requireRequestHash(record viewRecord) catalog.Option {
	return func(tx *catalog.Transaction) error {
		current, _, err := s.Read(tx, record.getKey())
		if err == nil && current.Value.RequestHash != record.RequestHash {
			return errViewChanged
		}
		return err
	}
}

// listOrphanedViews returns, by pin, the views whose node was drained or declared destroyed.
func (s viewStore) listOrphanedViews(ctx context.Context, members *membership.Snapshot) (map[id.Pin]viewRecord, error) {
	records, err := s.listViewRecords(ctx, "", 0)
	orphaned := map[id.Pin]viewRecord{}
	for _, record := range records {
		if node, exists := members.GetNode(record.Attachment.Node); !exists || node.State == membership.Destroyed {
			orphaned[record.Pin] = record
		}
	}
	return orphaned, err
}

// listViewRecords returns the records under keyPrefix, of all volumes if volumeID is zero.
func (s viewStore) listViewRecords(ctx context.Context, keyPrefix string, volumeID id.Volume) ([]viewRecord, error) {
	records, err := s.List(ctx, keyPrefix)
	var selected []viewRecord
	for _, record := range records {
		if volumeID == 0 || record.Value.Volume == volumeID {
			selected = append(selected, record.Value)
		}
	}
	return selected, err
}
