package handover

import (
	"cmp"
	"context"

	"github.com/fxamacker/cbor/v2"

	"github.com/varve-storage/varve/internal/base/id"
)

// An event is a record that belongs to no move, such as a promotion. It has an ID in the space of moves, and these stages.
// Their values are part of the stored format.
const (
	stageEvent Stage = 16 + iota
	stageEventCanceled
)

// SaveEvent records content, which the catalog must already have. Every call with eventID must pass the same content.
func (s *Store) SaveEvent(ctx context.Context, eventID id.Move, content any) error {
	encoded, err := cbor.Marshal(content)
	if err != nil {
		return err
	}
	return s.replicatePart(ctx, part{Key: partKey{Move: eventID, Stage: stageEvent}, Event: encoded})
}

// CancelEvent hides an event that the catalog has deleted, until the nodes have deleted their files.
func (s *Store) CancelEvent(ctx context.Context, eventID id.Move) error {
	return s.replicatePart(ctx, part{Key: partKey{Move: eventID, Stage: stageEventCanceled}})
}

// ListEvents returns the events that this node has, like ListRecords.
func ListEvents[Content any](ctx context.Context, s *Store) (events []Content, err error) {
	for _, key := range s.listHighestKeys() {
		if key.Stage != stageEvent {
			continue
		}
		loaded, loadErr := s.files.loadPart(ctx, key)
		if loadErr == nil && loaded.Event != nil { // It may have expired since the listing.
			var content Content
			if loadErr = cbor.Unmarshal(loaded.Event, &content); loadErr == nil {
				events = append(events, content)
			}
		}
		err = cmp.Or(err, loadErr)
	}
	return events, err
}
