// Package handover keeps the records of moves, and other events that decide ownership, on the disks of all nodes, where a restore of the catalog does not change them.
//
// Invariants:
//   - A part of a record never changes, so any copy of it is current.
//   - A save returns once three nodes have synced the part. Every other node copies it in the background.
//   - A node deletes a record only after the catalog has deleted the outcome of its move, or its event.
package handover

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// Stage is what a move has done to the ownership of its volume. A higher stage replaces a lower one.
type Stage uint8

// The stages. Their values are part of the stored format.
const (
	// StageNone is that of a move whose volume was not offered.
	StageNone Stage = iota
	// StageOffered is an intent, whose outcome is not recorded.
	StageOffered
	StageAborted
	// StageImported means that the destination owns the volume, and that the source retains its blocks.
	StageImported
	// StageReleased means that the source may have collected them.
	StageReleased
)

// Record is one cluster's side of a move.
type Record struct {
	Move  registry.Move
	Stage Stage
}

// NewRecord returns the record of a move in a catalog.
func NewRecord(move registry.Move) Record {
	move.Departed, move.Pins = nil, nil
	record, isImported := Record{Move: move}, move.ImportedAt != 0 || move.State.IsImported()
	switch {
	case isImported && move.State.NeedsSource():
		record.Stage = StageImported
	case isImported:
		record.Stage = StageReleased
	case move.IsUndecided:
		record.Stage = StageOffered
	case move.State == registry.Aborted, move.State == registry.Aborting && move.Direction == registry.Incoming:
		record.Stage = StageAborted
	case !move.Root.IsZero():
		record.Stage = StageOffered
	}
	return record
}

// partKey names one file. Page is positive for the further pages of a manifest.
type partKey struct {
	_     struct{} `cbor:",toarray"`
	Move  id.Move
	Stage Stage
	Page  uint32
}

// part is the content of one file. Field names are part of the stored format.
type part struct {
	Key  partKey
	Move *registry.Move `cbor:",omitempty"`
	// Manifest is set at StageOffered, and Snapshots in its further pages.
	Manifest  *registry.Manifest `cbor:",omitempty"`
	Snapshots []catalog.Snapshot `cbor:",omitempty"`
	// Log, the name of an EventLog, and Event are set at stageEvent.
	Log   string `cbor:",omitempty"`
	Event []byte `cbor:",omitempty"`
}

func splitIntent(move registry.Move, manifest *registry.Manifest) (parts []part) {
	head, pages := manifest.SplitPages()
	for index, page := range pages {
		parts = append(parts, part{Key: partKey{Move: move.ID, Stage: StageOffered, Page: uint32(index + 1)}, Snapshots: page})
	}
	return append(parts, part{Key: partKey{Move: move.ID, Stage: StageOffered}, Move: new(NewRecord(move).Move), Manifest: head})
}

func newOutcomePart(move registry.Move, stage Stage) part {
	return part{Key: partKey{Move: move.ID, Stage: stage}, Move: new(NewRecord(move).Move)}
}

// SaveIntent records that move hands over manifest. It must precede the offer at the source, and the import at the destination.
func (s *Store) SaveIntent(ctx context.Context, move registry.Move, manifest *registry.Manifest) error {
	for _, saved := range splitIntent(move, manifest) {
		if err := s.replicatePart(ctx, saved); err != nil {
			return err
		}
	}
	return nil
}

// SaveOutcome records that move has reached stage, which is above StageOffered.
func (s *Store) SaveOutcome(ctx context.Context, move registry.Move, stage Stage) error {
	return s.replicatePart(ctx, newOutcomePart(move, stage))
}

// ListRecords returns the highest stage of each move that this node has. After FetchFromAllNodes, those are all of the cluster.
// With ErrUnreadable, it also returns the readable ones.
func (s *Store) ListRecords(ctx context.Context) (records []Record, err error) {
	for _, key := range s.listHighestKeys() {
		if key.Stage >= stageEvent {
			continue
		}
		loaded, loadErr := s.files.loadPart(ctx, key)
		if err = cmp.Or(err, loadErr); loadErr == nil && loaded.Move != nil { // It may have expired since the listing.
			records = append(records, Record{Move: *loaded.Move, Stage: loaded.Key.Stage})
		}
	}
	return records, err
}

// listHighestKeys returns the key of the highest stage of each record, by ID.
func (s *Store) listHighestKeys() (keys []partKey) {
	stages := map[id.Move]Stage{}
	for _, key := range s.files.listAllKeys() {
		if key.Page == 0 {
			stages[key.Move] = max(stages[key.Move], key.Stage)
		}
	}
	for _, moveID := range slices.Sorted(maps.Keys(stages)) {
		keys = append(keys, partKey{Move: moveID, Stage: stages[moveID]})
	}
	return keys
}

// GetIntent returns the zero Move and a nil manifest if this node has no intent of the move.
func (s *Store) GetIntent(ctx context.Context, moveID id.Move) (registry.Move, *registry.Manifest, error) {
	intent, err := s.files.loadPart(ctx, partKey{Move: moveID, Stage: StageOffered})
	if intent.Move == nil {
		return registry.Move{}, nil, err
	}
	manifest, err := intent.Manifest.JoinPages(func(index int) ([]catalog.Snapshot, error) {
		page, err := s.files.loadPart(ctx, partKey{Move: moveID, Stage: StageOffered, Page: uint32(index + 1)})
		return page.Snapshots, err
	})
	return *intent.Move, manifest, err
}
