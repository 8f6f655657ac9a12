package standby

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
)

// eventKind values are part of the stored format.
type eventKind string

const (
	// These two are deleted with their feed.
	grantCreated   eventKind = "grant"
	standbyCreated eventKind = "standby"
	// These two end the lineage of their feed, and are never deleted.
	standbyPromoted  eventKind = "promotion"
	volumeSuperseded eventKind = "supersession"
)

// event is a fact that a restore of the catalog must not undo. The transaction that creates the fact stores it,
// and the handover records get a copy before any caller learns of it. Field names are part of the stored format.
type event struct {
	ID   id.Move
	Kind eventKind
	Feed feed
	// Promotion and Volume, in its first state, are set for standbyPromoted.
	Promotion promotion       `cbor:",omitzero"`
	Volume    *catalog.Volume `cbor:",omitempty"`
	// LossTime is that of the restore which could not recover all of Volume. Only the catalog has it.
	LossTime clock.Timestamp `cbor:",omitempty"`
}

func (f feed) getEventID() id.Move { return id.Move(f.Pin) }

func (r *Records) putEvent(stored event) catalog.Option {
	return r.events.PutRecord(stored.ID.String(), stored)
}

// putFeed is the transaction step that creates a grant or a standby. Service.saveEvent must follow.
func (r *Records) putFeed(kind eventKind, created feed) catalog.Option {
	return func(tx *catalog.Transaction) error {
		err := r.putEvent(event{ID: created.getEventID(), Kind: kind, Feed: created})(tx)
		if kind == grantCreated {
			return errors.Join(err, r.grants.Write(tx, created.Name, created))
		}
		return errors.Join(err, r.standbys.Write(tx, created.Name, created), r.progress.Write(tx, created.Name, progress{}))
	}
}

// saveEvent copies an event of the catalog to the handover records, unless it was deleted.
func (s *Service) saveEvent(ctx context.Context, eventID id.Move) error {
	stored, err := s.Records.events.Get(ctx, eventID.String())
	if err != nil {
		return ignoreNotFound(err)
	}
	stored.Value.LossTime = 0
	return s.Handovers.SaveEvent(ctx, eventID, stored.Value)
}

// SelectUnknownEvents returns those of eventIDs that the catalog lacks.
func (r *Records) SelectUnknownEvents(ctx context.Context, eventIDs []id.Move) ([]id.Move, error) {
	switch len(eventIDs) {
	case 0:
		return nil, nil
	case 1:
		if _, err := r.events.Get(ctx, eventIDs[0].String()); !errors.Is(err, catalog.ErrNotFound) {
			return nil, err
		}
		return eventIDs, nil
	}
	known, err := listValues(ctx, r.events)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(eventIDs), func(eventID id.Move) bool { return known[eventID.String()].ID == eventID }), nil
}

// ListEndedLineages returns, for each lineage that a promotion has ended, the cluster that has its successor.
// With includesNodes, it adds this node's handover records.
func (s *Service) ListEndedLineages(ctx context.Context, includesNodes bool) (map[id.Lineage]string, error) {
	var events []event
	var filesErr error
	if includesNodes {
		events, filesErr = handover.ListEvents[event](ctx, s.Handovers)
	}
	stored, err := s.Records.events.List(ctx, "")
	for _, record := range stored {
		events = append(events, record.Value)
	}
	successors := map[id.Lineage]string{}
	for _, ended := range events {
		switch ended.Kind {
		case standbyPromoted:
			successors[ended.Feed.Lineage] = s.Cluster
		case volumeSuperseded:
			successors[ended.Feed.Lineage] = ended.Feed.Peer
		}
	}
	return successors, cmp.Or(err, filesErr)
}
