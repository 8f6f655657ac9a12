package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const (
	diskLossKey = "unresolved"
	// resolverKey selects the node that resolves disk losses.
	resolverKey = 0x6c6f7373
	// resolveDelayPerNode times the node count is the time between the resolver's status queries.
	resolveDelayPerNode = 100 * time.Millisecond
	// partialWalkInterval separates the walks that find blocks unavailable while former holders are down.
	partialWalkInterval = time.Minute
)

// diskLosses is the set, kept in the catalog, of the nodes that lost a disk or a copy, crashed, or were
// destroyed with possibly the last one, since the pool was last repaired. Three of them may have
// had all copies of a block, which no comparison can show.
type diskLosses struct {
	self    id.Node
	catalog *catalog.Catalog
	records *catalog.Collection[[]id.Node]
	store   *blockstore.Store
	// hasNewRecord and mayRelease wake resolveDiskLosses and publishReleases.
	hasNewRecord, mayRelease chan struct{}
	isLoaded                 atomic.Bool
	// isStartChecked is false until the catalog has shown whether the store is current, and any loss is recorded.
	isStartChecked atomic.Bool
	// recordedLossCount is the last result of store.CountLosses that the catalog reflects.
	recordedLossCount atomic.Uint64
	// certainLosses is the last observed result of listCertainLosses.
	certainLosses atomic.Pointer[[]id.Node]
	// hadCurrentSerial means that the store started with the serial in the catalog, or a later one.
	hadCurrentSerial atomic.Bool

	mutex  sync.Mutex
	record catalog.Record[[]id.Node]
}

func newDiskLosses(self id.Node, metadata *catalog.Catalog, store *blockstore.Store, mayRelease chan struct{}) *diskLosses {
	return &diskLosses{
		self: self, catalog: metadata, records: catalog.NewCollection[[]id.Node](metadata, "disk-losses"),
		store: store, hasNewRecord: make(chan struct{}, 1), mayRelease: mayRelease,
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
		notify.Send(d.mayRelease)
	}
}

// hasUnrecordedLoss reports whether this node may have a loss that the catalog lacks.
func (d *diskLosses) hasUnrecordedLoss() bool {
	return !d.isStartChecked.Load() || d.store.CountLosses() > d.recordedLossCount.Load()
}

// fetchNodes is a linearizable read of the set, which first records any local loss.
func (d *diskLosses) fetchNodes(ctx context.Context) (_ []id.Node, err error) {
	for err == nil && !d.isStartChecked.Load() {
		err = retry.Sleep(ctx, backlogPollInterval)
	}
	if err == nil && d.hasUnrecordedLoss() {
		err = d.recordNodes(ctx, d.self)
	}
	if err != nil {
		return nil, err
	}
	record, err := d.records.Get(ctx, diskLossKey)
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return nil, fmt.Errorf("read the nodes with lost copies: %w", err)
	}
	return record.Value, nil
}

// listNodes reads the three stages of a local loss in their order, so it misses none.
func (d *diskLosses) listNodes() (names []id.Node) {
	if d.hasUnrecordedLoss() {
		names = append(names, d.self)
	}
	return append(names, d.getRecord().Value...)
}

// ListCertainLosses returns the nodes that have recorded more than a crash or a catalog restore since the pool was last repaired.
// The caller must not modify the result.
func (s *Service) ListCertainLosses() []id.Node {
	return *cmp.Or(s.diskLosses.certainLosses.Load(), new([]id.Node))
}

func (d *diskLosses) watchRecord(ctx context.Context) error {
	return d.records.Watch(ctx, "", func(records map[string]catalog.Record[[]id.Node]) {
		d.certainLosses.Store(new(listCertainLosses(records[diskLossKey].Value, records[suspectedLossKey].Value)))
		d.storeIfNewer(records[diskLossKey])
		d.isLoaded.Store(true)
	})
}

// recordNodes writes an unchanged set too, so that a resolution in progress fails.
func (d *diskLosses) recordNodes(ctx context.Context, names ...id.Node) error {
	return d.addNodes(ctx, false, names...)
}

func (d *diskLosses) addNodes(ctx context.Context, isSuspicion bool, names ...id.Node) error {
	var merged []id.Node
	revision, err := d.catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		current, _, err := d.records.Read(tx, diskLossKey)
		if err != nil {
			return err
		}
		merged = slices.Compact(slices.Sorted(slices.Values(slices.Concat(current.Value, names))))
		return errors.Join(d.updateSuspects(tx, current.Value, names, isSuspicion), d.records.Write(tx, diskLossKey, merged))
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

// resolveDiskLosses polls only on the selected node, and only while the set has a node or a walk is postponed.
func (s *Service) resolveDiskLosses(ctx context.Context) error {
	for ctx.Err() == nil {
		membersChanged := s.config.Members.Changed()
		members, record := s.config.Members.GetSnapshot(), s.diskLosses.getRecord()
		if (len(record.Value) > 0 || s.getDamage().needsAnotherWalk()) && members.SelectOwner(resolverKey) == s.self {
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
	if len(record.Value) == 0 {
		return s.repeatPostponedWalk(ctx)
	}
	status := s.GetClusterStatus(ctx)
	if !status.areTargetsRepaired || slices.ContainsFunc(status.diskLosses, func(name id.Node) bool { return !slices.Contains(record.Value, name) }) {
		return nil
	}
	if !status.isRepaired && (time.Now().Before(s.nextPartialWalk) || !s.backlog.getView().isReleaseBlockedBy(record.Value)) {
		return nil
	}
	if time.Now().Before(s.nextPartialWalk) && (len(s.ListAwaitedNodes()) > 0 || status.hasUnreadableDisk && s.getDamage().Unknown.Count > 0) {
		return nil
	}
	if status.isRepaired && len(record.Value) >= placement.OwnerCount {
		if isOnlySuspected, err := s.diskLosses.isOnlySuspected(ctx, record.Value); err != nil {
			return err
		} else if isOnlySuspected {
			return s.checkSuspectedLosses(ctx, record)
		}
	}
	if !status.isRepaired || len(record.Value) >= placement.OwnerCount {
		report, err := s.checkRetainedBlocks(ctx, walkOptions{PullsData: true})
		// A walk ends at a lost index page, so a holder that is down may have the last copy of a block that it did not reach.
		keepsDownHolders := !status.isRepaired && len(report.Problems) > 0
		if keepsDownHolders || report.UnavailableBlockCount > 0 {
			s.nextPartialWalk = time.Now().Add(partialWalkInterval)
		}
		if err != nil || keepsDownHolders {
			return err
		}
		s.config.Logger.Warn("checked all retained blocks after the loss of several disks",
			"nodes", record.Value, "lost_block_count", report.LostBlockCount, "problems", report.Problems)
	}
	return s.diskLosses.clearRecord(ctx, record.Revision)
}

// checkRetainedBlocks walks all roots. It succeeds once a conclusive result is part of this node's status.
func (s *Service) checkRetainedBlocks(ctx context.Context, options walkOptions) (ScrubReport, error) {
	var publishErr error
	if publish := s.config.PublishDirectWrites; publish != nil {
		publishErr = publish(ctx) // A lost index page fails it, and only the walk can report that.
	}
	previousDamage := s.damage.Load()
	report, err := s.finishScrub(ctx, s.newClusterScrub(options))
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
