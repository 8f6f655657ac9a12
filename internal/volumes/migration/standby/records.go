package standby

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// feed is one cluster's record of a standby: the source's grant, or the standby itself. Every node watches
// these records. Field names are part of the stored format, here and in the types below.
type feed struct {
	// ID authorizes pulls, as that of a move does. The source derives it from the volume's lineage and the two clusters.
	ID         id.Move
	Name, Peer string
	// Volume is the source's volume or, in the standby cluster, a random ID that groups the pins.
	Volume id.Volume
	// Lineage is that of the source's volume.
	Lineage id.Lineage
	// Pin retains the root of a slow copy at the source, and the head in the standby cluster.
	Pin id.Pin
	// HoldPin has the GC hold of a slow copy in the standby cluster.
	HoldPin   id.Pin `cbor:",omitempty"`
	CreatedAt clock.Timestamp
	// IsPromoted is the only field of a standby that changes outside a restore. That ends a copy in progress, which would delay the fence of the source.
	IsPromoted bool `cbor:",omitempty"`
}

// progress is the part of a standby that changes with each head.
type progress struct {
	// Head is zero until the first copy is complete.
	Head volume.Head
	// MinRetention never decreases.
	MinRetention time.Duration
	// Guards are in the order of their creation.
	Guards []guard `cbor:",omitempty"`
	// Failure is zero while the last attempt has succeeded.
	Failure failure `cbor:",omitzero"`
	// IsLost means that a restore of the catalog has lost the head, and that no copy has completed since.
	IsLost bool `cbor:",omitempty"`
	// Promotion is zero while the standby follows.
	Promotion promotion `cbor:",omitzero"`
}

// guard is a former head, whose history the next one has changed.
type guard struct {
	Head      volume.Head
	Pin       id.Pin
	CreatedAt clock.Timestamp
	Reason    string
}

type failure struct {
	State State
	Cause string
}

// Records stores the standbys and grants of a cluster, by volume name. It is safe for concurrent use.
type Records struct {
	grants, standbys *catalog.Collection[feed]
	progress         *catalog.Collection[progress]
	// watermarks has, at the source, a recent watermark of each grant's standby.
	watermarks *catalog.Collection[clock.Timestamp]
	events     handover.EventLog[event]

	cachedGrants, cachedStandbys feedCache
}

// NewRecords returns the records in a catalog. Service.Run keeps their cache current.
func NewRecords(metadata *catalog.Catalog) *Records {
	events := handover.NewEventLog[event](metadata, "standby-event")
	events.IsTransient = func(stored event) bool { return stored.Kind == grantCreated || stored.Kind == standbyCreated }
	return &Records{
		grants:     catalog.NewCollection[feed](metadata, "standby-grant"),
		standbys:   catalog.NewCollection[feed](metadata, "standby"),
		progress:   catalog.NewCollection[progress](metadata, "standby-progress"),
		watermarks: catalog.NewCollection[clock.Timestamp](metadata, "standby-watermark"),
		events:     events,
	}
}

// FindPeer is gateway.Config.FindStandbyPeer.
func (r *Records) FindPeer(feedID id.Move, direction registry.Direction) (peer string, exists bool) {
	cache := &r.cachedStandbys
	if direction == registry.Outgoing {
		cache = &r.cachedGrants
	}
	found, exists := cache.getFeeds()[feedID]
	return found.Peer, exists
}

func (r *Records) watchFeeds(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.grants.Watch(ctx, "", r.cachedGrants.setFeeds) })
	group.Go(func() error { return r.standbys.Watch(ctx, "", r.cachedStandbys.setFeeds) })
	return group.Wait()
}

type feedCache struct {
	feeds atomic.Pointer[map[id.Move]feed]
}

func (c *feedCache) setFeeds(records map[string]catalog.Record[feed]) {
	feeds := make(map[id.Move]feed, len(records))
	for _, record := range records {
		feeds[record.Value.ID] = record.Value
	}
	c.feeds.Store(&feeds)
}

// getFeeds returns a read-only map.
func (c *feedCache) getFeeds() map[id.Move]feed {
	if feeds := c.feeds.Load(); feeds != nil {
		return *feeds
	}
	return nil
}

// requireFeed fails a transaction with catalog.ErrConflict if expected was deleted or promoted.
func requireFeed(feeds *catalog.Collection[feed], expected feed) catalog.Option {
	return func(tx *catalog.Transaction) error {
		record, _, err := feeds.Read(tx, expected.Name)
		if err == nil && record.Value != expected {
			return catalog.ErrConflict
		}
		return err
	}
}

// replaceProgress fails a transaction with catalog.ErrConflict unless previous is current.
func (r *Records) replaceProgress(previous catalog.Record[progress], next progress) catalog.Option {
	return func(tx *catalog.Transaction) error {
		record, _, err := r.progress.Read(tx, previous.Key)
		if err != nil {
			return err
		}
		if record.Revision != previous.Revision {
			return catalog.ErrConflict
		}
		return r.progress.Write(tx, previous.Key, next)
	}
}
