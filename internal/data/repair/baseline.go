package repair

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// A baseline is a set of roots, after whose read every node has completed its pending handoffs, and then every node has raised its serial.
// So each block of those roots is on its three owners, unless one starts with an outdated serial. Crashes can have cost only newer blocks.
// An owner keeps them until it has a certain loss or gives up the partition, and a repair copies them from there.
// The baseline ends when some partition has no such owner left, before a sweep if the GC revision has changed, and with a catalog restore.

const (
	baselineKey = "newest"
	// DefaultBaselineBlockCount is the default of Config.BaselineBlockCount. A walk of that many blocks per node takes seconds.
	DefaultBaselineBlockCount = 1 << 17
	// A valid baseline is renewed after baselineIntervalPerNode times the node count, because each costs a catalog write per node.
	baselineIntervalPerNode = time.Second
	minBaselineInterval     = 20 * time.Second
	baselinePollInterval    = 5 * time.Second
	// baselineConcurrency bounds the burst of catalog writes.
	baselineConcurrency = 32
	// These keep the record below 4 MiB. The roots that it omits are walked in full.
	maxBaselineVolumeCount, maxBaselineRootCount = 1 << 15, 1 << 17
)

var (
	raiseSerialMethod   = transport.Method{Code: 0x0309, Lane: transport.LaneRead, Name: "repair.raise_serial"}
	finishBacklogMethod = transport.Method{Code: 0x030a, Lane: transport.LaneRead, Name: "repair.finish_backlog"}
)

// baseline has no root with imports, because a hydration stores old blocks.
type baseline struct {
	TableVersion id.TableVersion
	GCRevision   id.Revision
	// VolumeRoots has the root of each volume and standby.
	VolumeRoots map[id.Volume]block.Hash
	// OtherRoots has the sorted prefixes of the roots of snapshots and pins.
	OtherRoots []uint64

	// isOnAllOwners means that the table is the same, and that no node has had a certain loss.
	isOnAllOwners bool
}

func openBaselines(metadata *catalog.Catalog) *catalog.Collection[baseline] {
	return catalog.NewCollection[baseline](metadata, "repair-baseline")
}

// openBaselineLosses has the nodes with a certain loss since the baseline.
func openBaselineLosses(metadata *catalog.Catalog) *catalog.Collection[[]id.Node] {
	return catalog.NewCollection[[]id.Node](metadata, "repair-baseline-losses")
}

func extendBaselineLosses(metadata *catalog.Catalog, names []id.Node) catalog.Option {
	return func(tx *catalog.Transaction) error {
		record, exists, err := openBaselineLosses(metadata).Read(tx, baselineKey)
		if !exists {
			return err
		}
		return openBaselineLosses(metadata).Write(tx, baselineKey, mergeNodes(record.Value, names))
	}
}

func (b *baseline) addRoots(roots catalog.Roots) {
	b.VolumeRoots = map[id.Volume]block.Hash{}
	for _, reference := range listRootReferences(roots) {
		switch {
		case reference.hasImports:
		case (reference.Snapshot == nil && reference.Pin == nil || reference.hasFeed()) && b.VolumeRoots[reference.Volume].IsZero():
			if len(b.VolumeRoots) < maxBaselineVolumeCount {
				b.VolumeRoots[reference.Volume] = reference.root
			}
		default:
			b.OtherRoots = append(b.OtherRoots, blockstore.GetPrefix(reference.root))
		}
	}
	slices.Sort(b.OtherRoots)
	b.OtherRoots = slices.Compact(b.OtherRoots)
	b.OtherRoots = b.OtherRoots[:min(len(b.OtherRoots), maxBaselineRootCount)]
}

// selectChanges removes the references that b covers, and gives the others their base. b may be nil.
func (b *baseline) selectChanges(references []rootReference) (changed []rootReference) {
	if b == nil {
		return references
	}
	for _, reference := range references {
		_, isKnown := slices.BinarySearch(b.OtherRoots, blockstore.GetPrefix(reference.root))
		if reference.Base = b.VolumeRoots[reference.Volume]; !isKnown && reference.root != reference.Base {
			changed = append(changed, reference)
		}
	}
	return changed
}

// readBaseline returns nil if there is no valid one.
func (s *Service) readBaseline(ctx context.Context) (valid *baseline, err error) {
	metadata := s.config.Catalog
	_, err = metadata.Transact(ctx, func(tx *catalog.Transaction) error {
		valid = nil
		losses, hasLosses, lossesErr := openBaselineLosses(metadata).Read(tx, baselineKey)
		record, exists, err := openBaselines(metadata).Read(tx, baselineKey)
		if !exists || !hasLosses {
			return errors.Join(err, lossesErr)
		}
		hasOwners, err := placement.HasContinuousOwners(metadata, tx, record.Value.TableVersion, losses.Value)
		if hasOwners {
			valid = &record.Value
			valid.isOnAllOwners = len(losses.Value) == 0 && valid.TableVersion == s.config.Tables.GetTable().Version
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return valid, nil
}

// PrepareSweep must succeed between a cycle's catalog.AnnounceSweep and its first deletion. It ends a baseline
// that may be older than the cycle's roots, and so may name garbage. During a long mark, a newer one replaces that.
func (s *Service) PrepareSweep(ctx context.Context) error {
	baselines := openBaselines(s.config.Catalog)
	_, err := s.config.Catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		gcRevision, revisionErr := catalog.ReadGCRevision(tx)
		record, exists, err := baselines.Read(tx, baselineKey)
		if err := errors.Join(revisionErr, err); err != nil || !exists || record.Value.GCRevision == gcRevision {
			return err
		}
		return baselines.Remove(tx, baselineKey)
	})
	return err
}

// maintainBaseline works only on the resolver of a large pool without unresolved losses or former holders.
func (s *Service) maintainBaseline(ctx context.Context) error {
	var last baseline
	var lastLossRevision id.Revision
	var renewalTime time.Time
	for retry.Sleep(ctx, baselinePollInterval) == nil {
		current, losses := s.backlog.getView(), s.diskLosses.getSet()
		if current == nil || current.members.SelectCoordinator(resolverKey) != s.self || current.members.GetClusterVersion() < version.Cluster3 ||
			len(losses.nodes) > 0 || current.table.CountFormerHolders() > 0 || slices.ContainsFunc(current.nodes, holder.isDown) ||
			s.config.Store.GetUsage().BlockCount < s.config.BaselineBlockCount {
			continue
		}
		gcRevision, err := s.config.Catalog.GetGCRevision(ctx)
		next := baseline{TableVersion: current.table.Version, GCRevision: gcRevision}
		if next.TableVersion != last.TableVersion || next.GCRevision != last.GCRevision || losses.revision != lastLossRevision {
			last, renewalTime, lastLossRevision = next, time.Time{}, losses.revision
		}
		if err != nil || time.Now().Before(renewalTime) {
			continue
		}
		renewalTime = time.Now().Add(max(time.Duration(len(current.nodes))*baselineIntervalPerNode, minBaselineInterval))
		if err := s.renewBaseline(ctx, current, &next, last, losses.revision); err == nil {
			last = next
		} else if renewalTime = time.Now().Add(minBaselineInterval); ctx.Err() == nil {
			s.config.Logger.Info("the baseline for the check after crashes was not renewed", "error", err)
		}
	}
	return nil
}

// renewBaseline adds the roots to next, and stores it unless it equals last. It fails if the record of losses has changed after lossRevision,
// or the GC revision after next.GCRevision, because PrepareSweep may have run since.
func (s *Service) renewBaseline(ctx context.Context, current *view, next *baseline, last baseline, lossRevision id.Revision) error {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	roots, err := s.config.Catalog.ListRoots(ctx)
	if next.addRoots(roots); err != nil || reflect.DeepEqual(*next, last) {
		return err
	}
	for _, method := range []transport.Method{finishBacklogMethod, raiseSerialMethod} {
		err := runConcurrently(ctx, len(current.nodes), baselineConcurrency, func(ctx context.Context, index int) error {
			_, err := callWhileStoreIsUp[struct{}](ctx, s, current.nodes[index].name, method, struct{}{})
			return err
		})
		if err != nil {
			return err
		}
	}
	// A node records any loss from before its start ahead of its first serial. A later crash leaves the baseline valid.
	losses, err := s.diskLosses.fetchSet(ctx)
	if err != nil {
		return err
	}
	_, err = s.config.Catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		listed, _, err := s.diskLosses.records.Read(tx, diskLossKey)
		if err == nil && (losses.revision != lossRevision || listed.Revision != losses.listRevision) {
			err = errors.New("a node has crashed or lost copies meanwhile")
		}
		gcRevision, revisionErr := catalog.ReadGCRevision(tx)
		if err = errors.Join(err, revisionErr); err == nil && gcRevision != next.GCRevision {
			err = errors.New("a collection has started meanwhile")
		}
		if err != nil {
			return err
		}
		return openBaselines(s.config.Catalog).Write(tx, baselineKey, *next)
	}, openBaselineLosses(s.config.Catalog).PutRecord(baselineKey, []id.Node{}))
	return err
}

func (s *Service) handleRaiseSerial(ctx context.Context, _ id.Node, _ struct{}) (struct{}, error) {
	return struct{}{}, s.InvalidateDiskImages(ctx)
}

// handleFinishBacklog returns once each partition that is pending now has had a successful task.
func (s *Service) handleFinishBacklog(ctx context.Context, _ id.Node, _ struct{}) (_ struct{}, err error) {
	ctx, cancel := context.WithTimeout(ctx, serialRequestTimeout)
	defer cancel()
	for err = s.backlog.requirePending(); err == nil && s.backlog.hasUncomparedPartition(); {
		err = retry.Sleep(ctx, backlogPollInterval)
	}
	return struct{}{}, err
}
