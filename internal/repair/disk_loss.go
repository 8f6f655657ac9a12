package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/placement"
	"github.com/varve-storage/varve/internal/retry"
)

const (
	diskLossKey = "unresolved"
	// resolverKey selects the node that resolves disk losses.
	resolverKey = 0x6c6f7373
	// resolveDelayPerNode times the node count is the time between the resolver's status queries.
	resolveDelayPerNode = 100 * time.Millisecond
)

// diskLosses is the set, kept in the catalog, of the nodes that lost a disk or a copy, or were
// delisted while unreachable since the pool was last repaired. Three of them may have
// had all copies of a block, which no comparison can show.
type diskLosses struct {
	self         id.Node
	catalog      *catalog.Catalog
	records      *catalog.Collection[[]id.Node]
	serials      *catalog.Collection[uint64]
	isStoreEmpty bool
	// hasLocalLoss and hasNewRecord wake recordLocalLosses and resolveDiskLosses.
	hasLocalLoss, hasNewRecord chan struct{}
	isLoaded                   atomic.Bool
	// isStartChecked is false until the catalog has shown whether the store is current, and any loss is recorded.
	isStartChecked  atomic.Bool
	unrecordedCount atomic.Int64

	mutex  sync.Mutex
	record catalog.Record[[]id.Node]
}

func newDiskLosses(self id.Node, metadata *catalog.Catalog, isStoreEmpty bool) *diskLosses {
	return &diskLosses{
		self: self, catalog: metadata, records: catalog.NewCollection[[]id.Node](metadata, "disk-losses"),
		serials: catalog.NewCollection[uint64](metadata, "block-store-serials"), isStoreEmpty: isStoreEmpty,
		hasLocalLoss: make(chan struct{}, 1), hasNewRecord: make(chan struct{}, 1),
	}
}

func (d *diskLosses) getRecord() catalog.Record[[]id.Node] {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.record
}

func (d *diskLosses) storeIfNewer(record catalog.Record[[]id.Node]) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if record.Revision > d.record.Revision {
		d.record = record
		notify.Send(d.hasNewRecord)
	}
}

// listNodes reads the three stages of a local loss in their order, so it misses none.
func (d *diskLosses) listNodes() (names []id.Node) {
	if !d.isStartChecked.Load() || d.unrecordedCount.Load() > 0 {
		names = append(names, d.self)
	}
	return append(names, d.getRecord().Value...)
}

func (d *diskLosses) watchRecord(ctx context.Context) error {
	return d.records.Watch(ctx, diskLossKey, func(records map[string]catalog.Record[[]id.Node]) {
		d.storeIfNewer(records[diskLossKey])
		d.isLoaded.Store(true)
	})
}

func (d *diskLosses) addLocalLoss() {
	d.unrecordedCount.Add(1)
	notify.Send(d.hasLocalLoss)
}

func (d *diskLosses) recordLocalLosses(ctx context.Context) error {
	for {
		select {
		case <-d.hasLocalLoss:
		case <-ctx.Done():
			return nil
		}
		count := d.unrecordedCount.Load()
		if err := d.recordNodes(ctx, d.self); err != nil {
			return err
		}
		d.unrecordedCount.Add(-count)
	}
}

// recordStart counts a store as lost if a node of this name has run before, and the store is
// empty or storeSerial is outdated. It returns the highest serial so far.
func (d *diskLosses) recordStart(ctx context.Context, storeSerial uint64) (uint64, error) {
	recorded, err := d.serials.Get(ctx, string(d.self))
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return 0, fmt.Errorf("read the serial of the block store: %w", err)
	}
	if storeSerial < recorded.Value || recorded.Value > 0 && d.isStoreEmpty {
		if err := d.recordNodes(ctx, d.self); err != nil {
			return 0, err
		}
	}
	d.isStartChecked.Store(true)
	return max(storeSerial, recorded.Value), nil
}

// recordUnreachableNodes skips the nodes that are recorded, because all their co-owners report them repeatedly.
func (d *diskLosses) recordUnreachableNodes(ctx context.Context, names []id.Node) error {
	recorded := d.getRecord().Value
	if !slices.ContainsFunc(names, func(name id.Node) bool { return !slices.Contains(recorded, name) }) {
		return nil
	}
	return d.recordNodes(ctx, names...)
}

// recordNodes writes an unchanged set too, so that a resolution in progress fails.
func (d *diskLosses) recordNodes(ctx context.Context, names ...id.Node) error {
	var merged []id.Node
	revision, err := d.catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		current, _, err := d.records.Read(tx, diskLossKey)
		if err != nil {
			return err
		}
		merged = slices.Compact(slices.Sorted(slices.Values(slices.Concat(current.Value, names))))
		return d.records.Write(tx, diskLossKey, merged)
	})
	if err != nil {
		return fmt.Errorf("record the lost copies of nodes %v: %w", names, err)
	}
	d.storeIfNewer(catalog.Record[[]id.Node]{Value: merged, Revision: revision})
	return nil
}

// clearRecord empties the set unless it was written after revision.
func (d *diskLosses) clearRecord(ctx context.Context, revision id.Revision) error {
	_, err := d.catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		current, _, err := d.records.Read(tx, diskLossKey)
		if err != nil || current.Revision != revision {
			return err
		}
		return d.records.Write(tx, diskLossKey, []id.Node{})
	})
	return err
}

// resolveDiskLosses polls only on the selected node, and only while the set has a node.
func (s *Service) resolveDiskLosses(ctx context.Context) error {
	for ctx.Err() == nil {
		membersChanged := s.config.Members.Changed()
		members, record := s.config.Members.GetSnapshot(), s.diskLosses.getRecord()
		if len(record.Value) > 0 && members.SelectOwner(resolverKey) == s.self {
			if err := s.resolveIfRepaired(ctx, record); err != nil && ctx.Err() == nil {
				s.config.Logger.Warn("the check for lost blocks failed and will be retried", "error", err)
			}
			_ = retry.Sleep(ctx, time.Duration(len(members.ListNodes()))*resolveDelayPerNode) // The loop checks ctx.
			continue
		}
		select {
		case <-membersChanged:
		case <-s.diskLosses.hasNewRecord:
		case <-ctx.Done():
		}
	}
	return nil
}

func (s *Service) resolveIfRepaired(ctx context.Context, record catalog.Record[[]id.Node]) error {
	status := s.GetClusterStatus(ctx)
	if !status.isRepaired || slices.ContainsFunc(status.diskLosses, func(name id.Node) bool { return !slices.Contains(record.Value, name) }) {
		return nil
	}
	if len(record.Value) >= placement.OwnerCount {
		report, err := s.checkRetainedBlocks(ctx, defaultSourceTimeout)
		if err != nil {
			return err
		}
		s.config.Logger.Warn("checked all retained blocks after the loss of several disks",
			"nodes", record.Value, "lost_block_count", report.LostBlockCount, "problems", report.Problems)
	}
	return s.diskLosses.clearRecord(ctx, record.Revision)
}

// checkRetainedBlocks walks all roots. It succeeds once a conclusive result is part of this node's status.
func (s *Service) checkRetainedBlocks(ctx context.Context, sourceTimeout time.Duration) (ScrubReport, error) {
	var publishErr error
	if publish := s.config.PublishDirectWrites; publish != nil {
		publishErr = publish(ctx) // A lost index page fails it, and only the walk can report that.
	}
	previousDamage := s.damage.Load()
	report, err := s.finishScrub(ctx, s.newClusterScrub(walkOptions{PullsData: true, SourceTimeout: sourceTimeout}))
	if err != nil {
		return ScrubReport{}, err
	}
	if report.isInconclusive() {
		return report, fmt.Errorf("the walk of all roots is incomplete: %s", report.Problems[0])
	}
	for s.damage.Load() == previousDamage { // Until watchDamage has the result.
		if err := retry.Sleep(ctx, backlogPollInterval); err != nil {
			return ScrubReport{}, err
		}
	}
	if publishErr != nil && report.LostBlockCount == 0 {
		return report, fmt.Errorf("publish direct writes: %w", publishErr)
	}
	return report, nil
}
