package standby

import (
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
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

// event is an element of a handover.EventLog. Field names are part of the stored format.
type event struct {
	ID   id.Move
	Kind eventKind
	Feed feed
	// Promotion and Volume, in its first state, are set for standbyPromoted.
	Promotion promotion       `cbor:",omitzero"`
	Volume    *catalog.Volume `cbor:",omitempty"`
	// Epoch is, for volumeSuperseded, that of the fenced volume. Whatever changes its content raises it.
	Epoch id.Epoch `cbor:",omitempty"`
	// LossTime is that of the restore which could not recover all of Volume.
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

func (s *Service) saveEvent(ctx context.Context, eventID id.Move) error {
	return s.Records.events.Save(ctx, s.Handovers, eventID)
}

// SelectUnknownEvents returns those of eventIDs that the catalog lacks.
func (r *Records) SelectUnknownEvents(ctx context.Context, eventIDs []id.Move) ([]id.Move, error) {
	return r.events.SelectUnknown(ctx, eventIDs)
}

// ListEndedLineages returns, for each lineage that a promotion has ended, the cluster that has its successor.
// With includesNodes, it adds this node's handover records.
func (s *Service) ListEndedLineages(ctx context.Context, includesNodes bool) (map[id.Lineage]string, error) {
	events, err := s.Records.events.ListAll(ctx, s.Handovers, includesNodes)
	successors := map[id.Lineage]string{}
	for _, ended := range events {
		switch ended.Kind {
		case standbyPromoted:
			successors[ended.Feed.Lineage] = s.Cluster
		case volumeSuperseded:
			successors[ended.Feed.Lineage] = ended.Feed.Peer
		}
	}
	return successors, err
}
