package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	damageKey = "damage"
	// rootsPerNode is the mean number of roots that one node walks at a time.
	rootsPerNode = 2
)

// ScrubReport is the result of ScrubCluster.
type ScrubReport struct {
	// CheckedBlockCount counts retained blocks, once for each root or series of snapshots that names them.
	CheckedBlockCount uint64
	// CorruptCopyCount counts the copies on disk that did not match their hash.
	CorruptCopyCount uint64
	// RepairedCopyCount counts the copies that were missing or corrupt and are now restored.
	RepairedCopyCount uint64
	// LostBlockCount counts the distinct retained blocks that no holder has, up to
	// maxLostHashes. Blocks below a lost index page cannot be counted.
	LostBlockCount uint64
	// UnavailableBlockCount counts the blocks that only a missing disk, or a node or source cluster that is down, can have.
	UnavailableBlockCount uint64
	// RemoteBlockCount counts the blocks that a move has not yet brought to this cluster.
	RemoteBlockCount uint64
	// Problems names each root with blocks that are lost, unavailable or could not be repaired, and each node whose scrub failed.
	Problems []string
	// Warnings names the nodes and roots that were not completely checked.
	Warnings []string

	unknown unknownBlocks
}

// isSourceUnavailable reports whether only the sources of moves have kept the walk from a conclusion.
// A worker of release 0.2.0 does not tell its unknown blocks apart, so the caller must also find the pool repaired.
func (r *ScrubReport) isSourceUnavailable() bool {
	return r.UnavailableBlockCount > 0 && r.unknown.Count == 0
}

// isInconclusive reports whether another walk is needed to tell whether blocks are lost.
func (r *ScrubReport) isInconclusive() bool {
	return r.UnavailableBlockCount > 0 || r.LostBlockCount == 0 && len(r.Problems) > 0
}

// damageRecord is what the last scrub of the cluster leaves in the catalog.
type damageRecord struct {
	LostBlockCount int
	// AwaitsSource means that a walk after a crash or a catalog restore has left the blocks that only the source of a move has.
	AwaitsSource bool `cbor:",omitempty"`
	// Unknown is what the last walk has neither found nor proved to be lost.
	Unknown unknownBlocks `cbor:",omitzero"`
}

func (d damageRecord) hasMissingBlocks() bool { return d.LostBlockCount > 0 || d.Unknown.Count > 0 }

func (d damageRecord) needsAnotherWalk() bool { return d.AwaitsSource || d.Unknown.Count > 0 }

// clusterScrub coordinates one ScrubCluster.
type clusterScrub struct {
	*Service
	options walkOptions
	// baseline, if set, has the roots that need no check.
	baseline *baseline
	// needsAllOwners means that baseline.isOnAllOwners must still hold after the walks.
	needsAllOwners bool
	walkSlot       scheduling.StaggerSlot
	// timedOutVolumes has each id.Volume whose source has timed out, so that its other roots do not wait again.
	timedOutVolumes sync.Map

	mutex  sync.Mutex
	report ScrubReport
	lost   map[block.Hash]bool
	// hasFailedWalk means that the walk or the repair of some root has not completed.
	hasFailedWalk bool
}

func (s *Service) newClusterScrub(options walkOptions) *clusterScrub {
	options.TrustsRepair = options.TrustsRepair && !s.getDamage().hasMissingBlocks()
	return &clusterScrub{Service: s, options: options, walkSlot: scheduling.NewStaggerSlot(), lost: map[block.Hash]bool{}}
}

// ScrubCluster verifies that every retained block has three intact copies, and
// repairs those that have fewer. First each node verifies its packs and compares
// its partitions; then the nodes share the walk of all roots.
func (s *Service) ScrubCluster(ctx context.Context) (ScrubReport, error) {
	table, err := s.config.Tables.WaitForVersion(ctx, 1)
	if err != nil {
		return ScrubReport{}, err
	}
	scrub := s.newClusterScrub(walkOptions{TrustsRepair: true})
	var nodeScrubs sync.WaitGroup
	for _, node := range table.GetNodes() {
		nodeScrubs.Go(func() { scrub.scrubNode(ctx, node.Name) })
	}
	nodeScrubs.Wait()
	if scrub.options.TrustsRepair { // The owners were equal, and no event has degraded a partition since.
		status := s.GetClusterStatus(ctx)
		scrub.options.TrustsRepair = status.isRepaired && status.TableVersion == table.Version
		scrub.options.UnequalPartitions = status.unequalPartitions
	}
	return s.finishScrub(ctx, scrub)
}

// finishScrub walks all roots and records the result in the catalog.
func (s *Service) finishScrub(ctx context.Context, scrub *clusterScrub) (ScrubReport, error) {
	table, err := s.config.Tables.WaitForVersion(ctx, 1)
	if err != nil {
		return ScrubReport{}, err
	}
	initial, err := s.openDamageCollection().Get(ctx, damageKey)
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return ScrubReport{}, fmt.Errorf("read the result of the last scrub: %w", err)
	}
	if err := scrub.scrubRoots(ctx, rootsPerNode*len(table.GetNodes())); err != nil {
		return ScrubReport{}, fmt.Errorf("scrub: %w", err)
	}
	if err := scrub.confirmScope(ctx); err != nil {
		return ScrubReport{}, err
	}
	scrub.report.LostBlockCount = uint64(len(scrub.lost))
	if _, err := s.config.Catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		current, _, err := s.openDamageCollection().Read(tx, damageKey)
		if err != nil {
			return err
		}
		return s.openDamageCollection().Write(tx, damageKey, scrub.mergeDamage(current.Value, current.Revision != initial.Revision))
	}); err != nil {
		return ScrubReport{}, fmt.Errorf("record scrub result: %w", err)
	}
	slices.Sort(scrub.report.Problems)
	slices.Sort(scrub.report.Warnings)
	return scrub.report, nil
}

// mergeDamage keeps the findings of current that this walk has not disproved. It disproves none if another walk has ended since its start.
func (c *clusterScrub) mergeDamage(current damageRecord, isNewer bool) damageRecord {
	merged := damageRecord{LostBlockCount: len(c.lost), Unknown: c.report.unknown}
	merged.AwaitsSource = current.AwaitsSource && (!c.options.PullsData || c.report.isInconclusive() || isNewer)
	if c.report.isInconclusive() || c.isScoped() || isNewer {
		merged.LostBlockCount = max(merged.LostBlockCount, current.LostBlockCount)
	}
	if c.hasFailedWalk && c.report.isInconclusive() || c.isScoped() || isNewer {
		merged.Unknown = cmp.Or(merged.Unknown, current.Unknown)
	}
	return merged
}

func (c *clusterScrub) scrubNode(ctx context.Context, name id.Node) {
	result, err := callWhileStoreIsUp[nodeScrubResult](ctx, c.Service, name, scrubNodeMethod, struct{}{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		findings := &c.report.Problems
		if isNodeAbsent(err) { // The walk does not count its copies.
			findings = &c.report.Warnings
		}
		*findings = append(*findings, fmt.Sprintf("the disks of node %s were not verified: %v", name, err))
	}
	c.options.TrustsRepair = c.options.TrustsRepair && err == nil && result.IsCompared
	c.report.CorruptCopyCount += result.CorruptCopyCount
	c.report.RepairedCopyCount += result.CopiedBlockCount
}

var errNodeDown = errors.New("node is down, or its block store is unavailable")

// isNodeAbsent reports whether a call has failed because its node is down, cut off or starting.
func isNodeAbsent(err error) bool {
	return errors.Is(err, errNodeDown) || errors.Is(err, transport.ErrUnreachable) || errors.Is(err, transport.ErrUnknownMethod)
}

// callWhileStoreIsUp is a call without a deadline. It ends with errNodeDown when peer fails or its disk stalls.
func callWhileStoreIsUp[Response, Request any](
	ctx context.Context, s *Service, peer id.Node, method transport.Method, request Request,
) (response Response, err error) {
	if member, _ := s.config.Members.GetSnapshot().GetNode(peer); !member.IsStoreUp() {
		return response, errNodeDown
	}
	ctx, cancel := membership.BindToNode(ctx, s.config.Members, peer, membership.Node.IsStoreUp, errNodeDown)
	defer cancel(nil)
	if response, err = transport.CallTyped[Request, Response](ctx, s.config.Endpoint, peer, method, request); err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return response, err
}

func (c *clusterScrub) scrubRoots(ctx context.Context, concurrency int) error {
	roots, err := c.config.Catalog.ListRoots(ctx)
	if err != nil {
		return err
	}
	groups, references := groupIntoSeries(c.baseline.selectChanges(listRootReferences(roots)))
	// Clones, promoted volumes and backups share the blocks that the walk of a standby pulls again.
	standbys := slices.DeleteFunc(slices.Clone(references), func(root rootReference) bool { return !root.hasFeed() })
	if err := c.scrubEachRoot(ctx, standbys, concurrency); err != nil {
		return err
	}
	references = slices.DeleteFunc(references, rootReference.hasFeed)
	isIntact := make([]bool, len(groups))
	err = runConcurrently(ctx, len(groups), concurrency, func(ctx context.Context, index int) (err error) {
		isIntact[index], err = c.scrubSeries(ctx, uint64(index), groups[index])
		return err
	})
	if err != nil {
		return err
	}
	for index, snapshots := range groups {
		if !isIntact[index] {
			references = append(references, snapshots...)
		}
	}
	return c.scrubEachRoot(ctx, references, concurrency)
}

func (c *clusterScrub) scrubEachRoot(ctx context.Context, references []rootReference, concurrency int) error {
	return runConcurrently(ctx, len(references), concurrency, func(ctx context.Context, index int) error {
		return c.scrubRoot(ctx, uint64(index), references[index])
	})
}

func runConcurrently(ctx context.Context, taskCount, concurrency int, runTask func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := range taskCount {
		group.Go(func() error { return runTask(ctx, index) })
	}
	return group.Wait()
}

func (c *clusterScrub) requestWalk(ctx context.Context, shard uint64, root rootReference) (result rootScrubResult, err error) {
	root.walkOptions = c.options
	runWalk := c.walkSlot.RunOperation
	if c.baseline != nil && !root.hasImports { // The walk is short, and needs no pin while the baseline is valid.
		runWalk = func(_ context.Context, _ int, walk func() error) error { return walk() }
		root.Series = cmp.Or(root.Series, &snapshotSeries{Roots: []block.Hash{root.root}})
	}
	_, root.SkipsSources = c.timedOutVolumes.Load(root.Volume)
	err = retry.UntilSuccess(ctx, func() (err error) {
		members := c.config.Members.GetSnapshot()
		worker := cmp.Or(members.SelectCoordinator(shard), c.self)
		shard++ // A retry selects anew, because a worker that is cut off or stalled can stay up.
		err = runWalk(ctx, members.CountNodes(), func() (err error) {
			ctx, cancel := membership.BindToNode(ctx, c.config.Members, worker, membership.Node.CanCoordinate, errNodeDown)
			defer cancel(nil)
			result, err = callWhileStoreIsUp[rootScrubResult](ctx, c.Service, worker, scrubRootMethod, root)
			return err
		})
		if err == nil || isNodeAbsent(err) || errors.Is(err, errPinExpired) {
			return err // An error means that the worker has failed, is starting or was paused.
		}
		return retry.Permanent(fmt.Errorf("%s on node %s: %w", root.Description, worker, err))
	})
	if result.HasSourceTimedOut {
		c.timedOutVolumes.Store(root.Volume, true)
	}
	return result, err
}

func (c *clusterScrub) scrubRoot(ctx context.Context, shard uint64, root rootReference) error {
	result, err := c.requestWalk(ctx, shard, root)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, hash := range result.Lost[:min(len(result.Lost), maxLostHashes-len(c.lost))] {
		c.lost[hash] = true
	}
	c.hasFailedWalk = c.hasFailedWalk || result.Failure != ""
	c.report.addRoot(root.Description, result)
	return nil
}

func (r *ScrubReport) addRoot(description string, result rootScrubResult) {
	r.CheckedBlockCount += result.CheckedCount
	r.RepairedCopyCount += result.RepairedCount
	r.UnavailableBlockCount += result.UnavailableCount
	r.unknown.add(result.Unknown)
	r.RemoteBlockCount += result.RemoteCount
	if len(result.Lost) > 0 {
		r.Problems = append(r.Problems, fmt.Sprintf("%s: %d blocks are lost, such as %s", description, len(result.Lost), result.Lost[0]))
	}
	if result.UnavailableCount > 0 {
		r.Problems = append(r.Problems, fmt.Sprintf("%s: %d blocks have no copy on a node that is up: %s", description, result.UnavailableCount,
			cmp.Or(result.Unknown.Cause, "a node or the source of a move does not answer")))
	}
	if result.Failure != "" {
		r.Problems = append(r.Problems, fmt.Sprintf("%s: %s", description, result.Failure))
	}
	if result.RemoteCount > 0 {
		r.Warnings = append(r.Warnings, description+" is not hydrated, so the copies of some blocks were not counted")
	}
}

func (s *Service) openDamageCollection() *catalog.Collection[damageRecord] {
	return catalog.NewCollection[damageRecord](s.config.Catalog, "scrub")
}

func (s *Service) watchDamage(ctx context.Context) error {
	return s.openDamageCollection().Watch(ctx, damageKey, func(records map[string]catalog.Record[damageRecord]) {
		s.damage.Store(new(records[damageKey].Value))
		notify.Send(s.backlog.hasProgress)
		notify.Send(s.diskLosses.hasNewRecord)
	})
}

func (s *Service) getDamage() damageRecord { return *cmp.Or(s.damage.Load(), &damageRecord{}) }
