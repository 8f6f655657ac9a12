package handover

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// The stages of an event, whose ID is in the space of moves. Their values are part of the stored format.
const (
	stageEvent Stage = 16 + iota
	// stageTransientEvent replaces stageEvent for a fact that the catalog may delete. No node repairs the file from then on,
	// so a restore does not wait for one that no node can read.
	stageTransientEvent
	// stageEventCanceled has no content besides its key.
	stageEventCanceled
)

// EventLog holds facts of one type that belong to no move, and that a restore of the catalog must not undo.
// The transaction that creates a fact stores its event, and Save copies that to the nodes before any caller learns of it.
type EventLog[Event any] struct {
	// IsTransient, if set, selects the events that the catalog may delete.
	IsTransient func(Event) bool
	*catalog.Collection[Event]
	name string
}

// NewEventLog returns the log in the catalog collection name.
func NewEventLog[Event any](metadata *catalog.Catalog, name string) EventLog[Event] {
	return EventLog[Event]{Collection: catalog.NewCollection[Event](metadata, name), name: name}
}

// Save copies an event of the catalog to the nodes, unless it was deleted. They keep the first content that they receive.
func (l EventLog[Event]) Save(ctx context.Context, s *Store, eventID id.Move) error {
	stored, err := l.Get(ctx, eventID.String())
	if errors.Is(err, catalog.ErrNotFound) {
		return nil
	}
	encoded, encodeErr := cbor.Marshal(stored.Value)
	if err := cmp.Or(err, encodeErr); err != nil {
		return err
	}
	key := partKey{Move: eventID, Stage: stageEvent}
	if l.IsTransient != nil && l.IsTransient(stored.Value) {
		key.Stage = stageTransientEvent
	}
	return s.replicateWithRetries(ctx, part{Key: key, Log: l.name, Event: encoded})
}

// HasEvent reports whether this node has a copy of an event.
func (s *Store) HasEvent(eventID id.Move) bool {
	return s.files.hasPart(partKey{Move: eventID, Stage: stageEvent}) || s.files.hasPart(partKey{Move: eventID, Stage: stageTransientEvent})
}

// CancelEvent hides an event that the catalog has deleted, until the nodes have deleted their files.
func (s *Store) CancelEvent(ctx context.Context, eventID id.Move) error {
	return s.replicateWithRetries(ctx, part{Key: partKey{Move: eventID, Stage: stageEventCanceled}})
}

// replicateWithRetries keeps a command from failing while a node restarts. The steps of a move have their own retries.
func (s *Store) replicateWithRetries(ctx context.Context, saved part) error {
	deadline := time.Now().Add(callTimeout)
	return retry.UntilSuccess(ctx, func() error {
		err := s.replicatePart(ctx, saved)
		if time.Now().After(deadline) {
			return retry.Permanent(err)
		}
		return err
	})
}

// ListLost returns the events that this node has and the catalog lacks. With ErrUnreadable, it also returns the readable ones.
func (l EventLog[Event]) ListLost(ctx context.Context, s *Store) (events []Event, err error) {
	keys := map[id.Move]partKey{}
	for _, key := range s.listHighestKeys() {
		if key.Stage == stageEvent || key.Stage == stageTransientEvent {
			keys[key.Move] = key
		}
	}
	eventIDs, err := l.SelectUnknown(ctx, slices.Sorted(maps.Keys(keys)))
	for _, eventID := range eventIDs {
		loaded, loadErr := s.files.loadPart(ctx, keys[eventID])
		if errors.Is(loadErr, ErrUnreadable) && keys[eventID].Stage == stageTransientEvent {
			s.config.Logger.Warn("a restore omits a record that no node can read", "error", loadErr)
			continue
		}
		if loadErr == nil && loaded.Log == l.name {
			var lost Event
			if loadErr = cbor.Unmarshal(loaded.Event, &lost); loadErr == nil {
				events = append(events, lost)
			}
		}
		err = cmp.Or(err, loadErr)
	}
	return events, err
}

// ListAll returns the events of the catalog and, with includesLost, those of ListLost. One that a replay stores meanwhile may appear twice.
func (l EventLog[Event]) ListAll(ctx context.Context, s *Store, includesLost bool) (events []Event, lostErr error) {
	if includesLost {
		events, lostErr = l.ListLost(ctx, s)
	}
	records, err := l.List(ctx, "")
	for _, record := range records {
		events = append(events, record.Value)
	}
	return events, cmp.Or(err, lostErr)
}

// SelectUnknown returns those of eventIDs that the catalog lacks.
func (l EventLog[Event]) SelectUnknown(ctx context.Context, eventIDs []id.Move) ([]id.Move, error) {
	switch len(eventIDs) {
	case 0:
		return nil, nil
	case 1:
		if _, err := l.Get(ctx, eventIDs[0].String()); !errors.Is(err, catalog.ErrNotFound) {
			return nil, err
		}
		return eventIDs, nil
	}
	records, err := l.List(ctx, "")
	if err != nil {
		return nil, err
	}
	isKnown := map[string]bool{}
	for _, record := range records {
		isKnown[record.Key] = true
	}
	return slices.DeleteFunc(slices.Clone(eventIDs), func(eventID id.Move) bool { return isKnown[eventID.String()] }), nil
}
