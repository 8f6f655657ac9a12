package repair

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const (
	// diskLossKey has the nodes with certain losses and, below cluster version 3, the suspects.
	diskLossKey = "unresolved"
	// suspectedLossKey has those suspects.
	suspectedLossKey = "suspected"
	// From cluster version 3, each suspect has its own empty record. So the nodes do not
	// conflict after a power loss, and a crash during a check does not discard its result.
	suspectKeyPrefix = "suspects/"
	// suspectsPerTransaction keeps a transaction below the catalog's limit.
	suspectsPerTransaction = 500
)

// lossCause is why a node enters the set of unresolved losses. A node without a certain loss is a suspect.
type lossCause uint8

const (
	lossCertain lossCause = iota
	lossByCrash
	lossByRestore
)

type lossRecord = catalog.Record[[]id.Node]

// lossSet is the nodes that lost a disk or a copy, crashed, or were destroyed with possibly the last one, since the pool
// was last repaired. Three of them may have had all copies of a block, which no comparison can show. It is immutable.
type lossSet struct {
	// nodes is sorted, and certain has those that are no suspects.
	nodes, certain []id.Node
	// revision rises with each loss and each resolution. listRevision is that of diskLossKey.
	revision, listRevision id.Revision
	suspectRecords         []lossRecord
}

func buildLossSet(records iter.Seq[lossRecord]) (set lossSet) {
	var listedSuspects []id.Node
	for record := range records {
		set.revision = max(set.revision, record.Revision)
		switch name, isSuspect := strings.CutPrefix(record.Key, suspectKeyPrefix); {
		case isSuspect:
			set.nodes, set.suspectRecords = append(set.nodes, id.Node(name)), append(set.suspectRecords, record)
		case record.Key == diskLossKey:
			set.certain, set.listRevision = slices.Clone(record.Value), record.Revision
		case record.Key == suspectedLossKey:
			listedSuspects = record.Value
		}
	}
	set.nodes = mergeNodes(set.nodes, set.certain)
	set.certain = slices.DeleteFunc(set.certain, func(name id.Node) bool { return slices.Contains(listedSuspects, name) })
	return set
}

func mergeNodes(a, b []id.Node) []id.Node {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// diskLosses keeps the lossSet in the catalog.
type diskLosses struct {
	self    id.Node
	catalog *catalog.Catalog
	members membership.View
	records *catalog.Collection[[]id.Node]
	store   *blockstore.Store
	// hasNewRecord and mayRelease wake resolveDiskLosses and publishReleases.
	hasNewRecord, mayRelease chan struct{}
	isLoaded                 atomic.Bool
	// isStartChecked is false until the catalog has shown whether the store is current, and any loss is recorded.
	isStartChecked atomic.Bool
	// recordedLossCount is the last result of store.CountLosses that the catalog reflects.
	recordedLossCount atomic.Uint64
	// hadCurrentSerial means that the store started with the serial in the catalog, or a later one.
	hadCurrentSerial atomic.Bool

	mutex sync.Mutex
	set   lossSet
}

func newDiskLosses(config Config, mayRelease chan struct{}) *diskLosses {
	return &diskLosses{
		self: config.Endpoint.GetSelf(), catalog: config.Catalog, members: config.Members, store: config.Store,
		records: catalog.NewCollection[[]id.Node](config.Catalog, "disk-losses"), hasNewRecord: make(chan struct{}, 1), mayRelease: mayRelease,
	}
}

// getSet may lag behind the catalog, but has this node's own records. Only its nodes and certain are reliable.
func (d *diskLosses) getSet() lossSet {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.set
}

// updateSet applies update unless the set is newer than revision.
func (d *diskLosses) updateSet(revision id.Revision, update func(*lossSet)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if revision >= d.set.revision {
		update(&d.set)
		d.set.revision = revision
		notify.Send(d.hasNewRecord)
		notify.Send(d.mayRelease)
	}
}

// hasUnrecordedLoss reports whether this node may have a loss that the catalog lacks.
func (d *diskLosses) hasUnrecordedLoss() bool {
	return !d.isStartChecked.Load() || d.store.CountLosses() > d.recordedLossCount.Load()
}

// fetchSet is a linearizable read, which first records any local loss.
func (d *diskLosses) fetchSet(ctx context.Context) (_ lossSet, err error) {
	for err == nil && !d.isStartChecked.Load() {
		err = retry.Sleep(ctx, backlogPollInterval)
	}
	if err == nil && d.hasUnrecordedLoss() {
		err = d.addNodes(ctx, lossCertain, d.self)
	}
	if err != nil {
		return lossSet{}, err
	}
	records, err := d.records.List(ctx, "")
	if err != nil {
		return lossSet{}, fmt.Errorf("read the nodes with lost copies: %w", err)
	}
	return buildLossSet(slices.Values(records)), nil
}

// listNodes reads the three stages of a local loss in their order, so it misses none.
func (d *diskLosses) listNodes() (names []id.Node) {
	if d.hasUnrecordedLoss() {
		names = append(names, d.self)
	}
	return append(names, d.getSet().nodes...)
}

// ListCertainLosses returns the nodes that have recorded more than a crash or a catalog restore since the pool was last repaired.
// The caller must not modify the result.
func (s *Service) ListCertainLosses() []id.Node { return s.diskLosses.getSet().certain }

func (d *diskLosses) watchRecords(ctx context.Context) error {
	return d.records.Watch(ctx, "", func(records map[string]lossRecord) {
		observed := buildLossSet(maps.Values(records))
		d.updateSet(observed.revision, func(set *lossSet) { *set = observed })
		d.isLoaded.Store(true)
	})
}

// addNodes writes the record of a node that is in the set already too, so that a resolution in progress keeps it.
func (d *diskLosses) addNodes(ctx context.Context, cause lossCause, names ...id.Node) error {
	var steps []catalog.Option
	switch cause {
	case lossCertain:
		steps = append(steps, extendBaselineLosses(d.catalog, names))
	case lossByRestore:
		steps = append(steps, openBaselines(d.catalog).DeleteRecord(baselineKey))
	case lossByCrash:
	}
	if cause == lossCertain || d.members.GetSnapshot().GetClusterVersion() < version.Cluster3 {
		steps = append(steps, func(tx *catalog.Transaction) error { return d.extendList(tx, names, cause != lossCertain) })
	} else {
		for _, name := range names {
			steps = append(steps, d.records.PutRecord(suspectKeyPrefix+string(name), []id.Node{}))
		}
	}
	revision, err := d.catalog.Transact(ctx, steps...)
	if err != nil {
		return fmt.Errorf("record the lost copies of nodes %v: %w", names, err)
	}
	d.updateSet(revision, func(set *lossSet) { set.nodes = mergeNodes(set.nodes, names) })
	return nil
}

// extendList adds names to diskLossKey.
func (d *diskLosses) extendList(tx *catalog.Transaction, names []id.Node, areSuspects bool) error {
	listed, _, listedErr := d.records.Read(tx, diskLossKey)
	suspected, _, suspectedErr := d.records.Read(tx, suspectedLossKey)
	if err := errors.Join(listedErr, suspectedErr); err != nil {
		return err
	}
	suspects := slices.DeleteFunc(suspected.Value, func(name id.Node) bool {
		return !slices.Contains(listed.Value, name) || !areSuspects && slices.Contains(names, name)
	})
	for _, name := range names {
		if areSuspects && !slices.Contains(listed.Value, name) {
			suspects = append(suspects, name)
		}
	}
	return errors.Join(d.records.Write(tx, suspectedLossKey, suspects), d.records.Write(tx, diskLossKey, mergeNodes(listed.Value, names)))
}

// clearSet removes the records of resolved, a result of fetchSet, that were not written since.
func (d *diskLosses) clearSet(ctx context.Context, resolved lossSet) error {
	for remaining := resolved.suspectRecords; ; {
		batch := remaining[:min(len(remaining), suspectsPerTransaction)]
		remaining = remaining[len(batch):]
		clearList := func(tx *catalog.Transaction) error { // It writes in any case, which raises the revision of the set.
			listed, _, err := d.records.Read(tx, diskLossKey)
			if err != nil {
				return err
			}
			if listed.Revision == resolved.listRevision {
				listed.Value = []id.Node{}
			}
			return d.records.Write(tx, diskLossKey, listed.Value)
		}
		if _, err := d.catalog.Transact(ctx, clearList, d.records.DeleteUnchanged(batch)); err != nil || len(remaining) == 0 {
			return err
		}
	}
}
