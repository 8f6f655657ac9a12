package repair

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const (
	reportTimeout = time.Second
	// A change takes a moment to reach all nodes, so differing views are asked again.
	maxReportAttempts = 3
	reportRetryDelay  = 30 * time.Millisecond
	// maxClockRateRatio bounds how much faster the monotonic clock of another node runs.
	maxClockRateRatio = 2
)

// ClusterStatus is the state of the pool.
type ClusterStatus struct {
	// Healthy means that every block is known to have three copies. Problems says why not.
	Healthy  bool
	Problems []string
	// Warnings need attention but do not reduce the number of copies.
	Warnings     []string
	TableVersion id.TableVersion
	// UniqueBytes is the uncompressed size of the distinct blocks. It is exact when
	// some reachable holder of each partition has all its blocks, and otherwise less.
	UniqueBytes uint64
	// PendingPartitionCount counts the partitions with repair, handoff or rebalancing
	// left, and DegradedPartitionCount those of them that may lack a copy.
	PendingPartitionCount, DegradedPartitionCount int
	// DrainWaits has, for each draining node that the table still lists, what its drain waits for, and any remedy.
	DrainWaits map[id.Node]string

	// table is nil before the first one.
	table *placement.Table
	// absenceProblems has those of Problems that only say that the node is absent.
	absenceProblems map[id.Node]string
	// absentOwnerProblem is the one of Problems that counts the degraded partitions, if all they lack is an absent owner.
	absentOwnerProblem string
	// isRepaired means that each block that still has a copy has three.
	isRepaired bool
	// areTargetsRepaired is isRepaired without regard to the former holders that are down.
	areTargetsRepaired bool
	// isRepairedExceptAbsent is isRepaired without regard to the absent nodes and the partitions that they own.
	isRepairedExceptAbsent bool
	// missingContentBytes estimates the uncompressed size of the copies that the degraded partitions lack.
	missingContentBytes uint64
	// spaceFailures has the failure of each node whose repair lacks space.
	spaceFailures []string
	// unequalPartitions is the union of nodeReport.UnequalPartitions.
	unequalPartitions placement.SortedSet[id.Partition]
	// diskLosses is the union of nodeReport.DiskLosses.
	diskLosses []id.Node
	// hasRecountOnAllNodes means that isRepaired covers the work of the recount.
	hasRecountOnAllNodes           bool
	hasFullNode, hasUnreadableDisk bool
}

type nodeReport struct {
	Boot             id.Boot
	Progress         progress
	IsStoreAvailable bool
	IsFull           bool `cbor:",omitempty"`
	// ContentBytes has the non-empty partitions that the node is a holder of.
	ContentBytes map[id.Partition]uint64
	// DiskLosses has the nodes whose lost disks this node knows to be unresolved.
	DiskLosses []id.Node
	// CertainLosses has those of DiskLosses that have recorded more than a crash or a catalog restore.
	CertainLosses []id.Node `cbor:",omitempty"`
	// IsIntactAndEmpty means that the store counts as lost only because it started without blocks.
	IsIntactAndEmpty bool `cbor:",omitempty"`
	// Damage is read after DiskLosses, so the node that resolves a loss reports one of them.
	Damage damageRecord
	// UnreadableCount counts the copies that give I/O errors and are not replaced yet.
	UnreadableCount int `cbor:",omitempty"`
	// HasUnreadableDisk means that the node may have copies which it cannot list.
	HasUnreadableDisk bool `cbor:",omitempty"`
	// IsUnverified means that bad copies may have returned with an older disk, or could do so unnoticed.
	// It is read before Progress, which then has the findings of the verification.
	IsUnverified bool `cbor:",omitempty"`
	// UnequalPartitions are those in which another owner has unswept garbage that the node lacks. It is read after Progress.
	UnequalPartitions placement.SortedSet[id.Partition] `cbor:",omitempty"`
}

// GetClusterStatus asks every node of the table. It does not need the catalog, and
// waits one second for a node that does not answer.
func (s *Service) GetClusterStatus(ctx context.Context) ClusterStatus {
	for attempt := 1; ; attempt++ {
		current := s.backlog.getView()
		if current == nil || s.damage.Load() == nil || !s.diskLosses.isLoaded.Load() {
			return ClusterStatus{Problems: []string{"the block pool has no placement table yet: it needs the catalog and three nodes"}}
		}
		reports := s.collectReports(ctx, current)
		isChanging := !slices.Contains(reports, nil) &&
			slices.ContainsFunc(reports, func(report *nodeReport) bool { return !report.Progress.hasApplied(current) })
		if !isChanging || attempt == maxReportAttempts || retry.Sleep(ctx, reportRetryDelay) != nil {
			status := combineReports(current, reports, s.getDamage())
			status.addSpaceWarning(s.config.Store.GetUsage().Totals)
			if current.table.IsZoneLimitRelaxed() {
				status.Warnings = append(status.Warnings, "a small zone has no space for its share of the copies, so other zones hold more of them, and the loss of a zone is less tolerable; add capacity to the smallest zone")
			}
			if s.getDamage().AwaitsSource {
				status.Warnings = append(status.Warnings, "the check for lost blocks after a crash or a catalog restore waits for the source of a move")
			}
			if s.backlog.getRecountState().stage == catalog.RecountAwaitingSource {
				status.Warnings = append(status.Warnings, "the check for blocks that release 0.1.0 has lost waits for the source of a move")
			}
			return status
		}
	}
}

// ListNodesWithUnreadableDisks returns the answering nodes that have a missing disk, or an unreadable disk or sector.
func (s *Service) ListNodesWithUnreadableDisks(ctx context.Context) (names []id.Node) {
	current := s.backlog.getView()
	if current == nil {
		return nil
	}
	for index, report := range s.collectReports(ctx, current) {
		if report != nil && report.HasUnreadableDisk {
			names = append(names, current.nodes[index].name)
		}
	}
	return names
}

// collectReports returns the report of each node of the view, or nil for it.
func (s *Service) collectReports(ctx context.Context, current *view) []*nodeReport {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	reports, startTime := make([]*nodeReport, len(current.nodes)), time.Now()
	var calls sync.WaitGroup
	for index, node := range current.nodes {
		if node.isDown() {
			continue
		}
		calls.Go(func() {
			if report, err := callPeer[nodeReport](ctx, s, node.name, reportMethod, struct{}{}); err == nil {
				age := report.Progress.LossTransferAge
				report.Progress.hasConcurrentTransfer = age != nil && *age <= maxClockRateRatio*time.Since(startTime)
				reports[index] = &report
			}
		})
	}
	calls.Wait()
	return reports
}

func (s *Service) handleReport(ctx context.Context, _ id.Node, _ struct{}) (nodeReport, error) {
	usage, isUnverified := s.config.Store.GetUsage(), !s.isStoreVerified.Load() || s.diskLosses.hasUnrecordedLoss() || s.config.Store.NeedsScrub()
	report := nodeReport{
		Boot: s.config.Boot, IsStoreAvailable: usage.Failure == "", IsFull: usage.Full,
		Progress: s.backlog.getProgress(), ContentBytes: map[id.Partition]uint64{}, DiskLosses: s.diskLosses.listNodes(), Damage: s.getDamage(),
		UnreadableCount: len(s.config.Store.ListUnreadable()), IsUnverified: isUnverified, HasUnreadableDisk: s.config.Server.HasUnreadableDisk(),
		CertainLosses:    s.ListCertainLosses(),
		IsIntactAndEmpty: s.backlog.isStoreEmpty && s.diskLosses.hadCurrentSerial.Load() && s.config.Store.CountLosses() == 0,
	}
	report.UnequalPartitions = s.garbage.listUnequalPartitions()
	// A previous owner of an older release can leave without passing its loss on.
	report.Progress.Degraded = append(report.Progress.Degraded, s.backlog.listDependentPartitions(report.DiskLosses)...)
	slices.Sort(report.Progress.Degraded)
	report.Progress.Degraded = slices.Compact(report.Progress.Degraded)
	current := s.backlog.getView()
	if current == nil || !report.IsStoreAvailable {
		return report, nil
	}
	for _, partition := range current.table.ListPartitions(s.self) {
		summary, err := s.config.Store.Summarize(current.getRange(partition))
		if err != nil || ctx.Err() != nil {
			return report, cmp.Or(err, ctx.Err())
		}
		if summary.Count > 0 {
			report.ContentBytes[partition] = summary.ContentBytes
		}
	}
	return report, nil
}

func combineReports(current *view, reports []*nodeReport, damage damageRecord) ClusterStatus {
	status := ClusterStatus{TableVersion: current.table.Version, table: current.table, absenceProblems: map[id.Node]string{}, hasRecountOnAllNodes: true}
	isRecountPending, downFormerCount := false, 0
	pending, degraded, contentBytes := map[id.Partition]bool{}, map[id.Partition]bool{}, map[id.Partition]uint64{}
	copyBytes := map[id.Partition]uint64{}
	outdatedCount, hasLostDisk := 0, map[id.Node]bool{}
	for index, report := range reports {
		node := current.nodes[index]
		status.addNodeFindings(node, report)
		if node.isDown() && current.table.IsFormerOnly(placement.NodeIndex(index)) {
			downFormerCount++ // It has added one problem.
		}
		if report == nil {
			continue
		}
		if report.Boot != node.boot || !report.Progress.hasApplied(current) {
			outdatedCount++
		}
		isRecountPending = isRecountPending || report.Progress.IsRecountPending
		status.hasRecountOnAllNodes = status.hasRecountOnAllNodes && report.Progress.HasRecount
		status.hasFullNode = status.hasFullNode || report.IsFull
		status.hasUnreadableDisk = status.hasUnreadableDisk || report.HasUnreadableDisk
		damage.LostBlockCount = max(damage.LostBlockCount, report.Damage.LostBlockCount)
		damage.Unknown = cmp.Or(damage.Unknown, report.Damage.Unknown)
		status.unequalPartitions = append(status.unequalPartitions, report.UnequalPartitions...)
		for _, name := range report.DiskLosses {
			hasLostDisk[name] = true
		}
		for _, partition := range report.Progress.Pending {
			pending[partition] = true
		}
		for _, partition := range report.Progress.Degraded {
			degraded[partition] = true
		}
		for partition, size := range report.ContentBytes {
			contentBytes[partition] = max(contentBytes[partition], size)
			copyBytes[partition] += size
		}
	}
	slices.Sort(status.unequalPartitions)
	status.unequalPartitions = slices.Compact(status.unequalPartitions)
	hasUnrepairedPartition := len(degraded) > 0
	status.isRepairedExceptAbsent = outdatedCount == 0 && len(status.Problems) == len(status.absenceProblems)
	for partition := range id.Partition(current.table.GetPartitionCount()) {
		status.UniqueBytes += contentBytes[partition]
		if slices.ContainsFunc(current.table.GetOwners(partition), func(owner placement.NodeIndex) bool { return reports[owner] == nil }) {
			pending[partition], degraded[partition] = true, true
		} else if degraded[partition] {
			status.isRepairedExceptAbsent = false
			status.missingContentBytes += max(placement.OwnerCount*contentBytes[partition], copyBytes[partition]) - copyBytes[partition]
		}
	}
	status.PendingPartitionCount, status.DegradedPartitionCount = len(pending), len(degraded)
	if outdatedCount > 0 {
		status.addProblem("%d nodes have not yet applied the latest restart, failure or placement change", outdatedCount)
	}
	if len(degraded) > 0 {
		problem := status.addProblem("%d of %d partitions may have fewer than three copies", len(degraded), current.table.GetPartitionCount())
		if !hasUnrepairedPartition {
			status.absentOwnerProblem = problem
		}
	}
	status.isRepaired, status.diskLosses = len(status.Problems) == 0, slices.Collect(maps.Keys(hasLostDisk))
	status.areTargetsRepaired = len(status.Problems) == downFormerCount
	if downFormerCount >= placement.OwnerCount {
		status.addRetainedHolderWarning(current)
	}
	switch certainLossCount := countCertainLosses(current, reports); {
	case len(hasLostDisk) < placement.OwnerCount:
	case certainLossCount < placement.OwnerCount:
		status.addProblem("the copies of %d nodes are not checked yet after a restart or a fault; a check of all retained blocks follows the repair", len(hasLostDisk))
	default:
		status.addProblem("%d nodes lost their copies before repair was complete, so blocks may be lost; a check of all retained blocks follows the repair", certainLossCount)
	}
	if isRecountPending {
		status.addProblem("the copies are being recounted, because release 0.1.0 may have stored too few; this ends with a check of all retained blocks")
	}
	status.addDamageProblems(current, damage)
	status.DrainWaits = describeDrainWaits(current, reports, status.diskLosses, damage)
	status.Healthy = len(status.Problems) == 0
	return status
}

// addSpaceWarning assumes that the missing copies compress like the stored ones.
func (c *ClusterStatus) addSpaceWarning(stored blockstore.Totals) {
	if len(c.spaceFailures) == 0 {
		return
	}
	missingBytes := float64(c.missingContentBytes)
	if stored.ContentBytes > 0 {
		missingBytes *= float64(stored.StoredBytes) / float64(stored.ContentBytes)
	}
	c.Warnings = slices.Insert(c.Warnings, 0, fmt.Sprintf("the repair on %d nodes lacks space for about %s of copies, such as on %s",
		len(c.spaceFailures), units.FormatBytes(uint64(missingBytes)), c.spaceFailures[0]))
}

// addRetainedHolderWarning explains why former holders that are down stay in the table.
func (c *ClusterStatus) addRetainedHolderWarning(current *view) {
	var example []id.Node
	partitionCount := 0
	for partition := range id.Partition(current.table.GetPartitionCount()) {
		if len(current.table.GetFormerHolders(partition)) < placement.OwnerCount || !current.dependsOnDownHolder(partition, nil) {
			continue
		}
		if partitionCount++; example == nil {
			for _, candidate := range current.listHolders(partition) {
				if candidate.mayReturn() {
					example = append(example, candidate.name)
				}
			}
		}
	}
	if partitionCount > 0 {
		c.Warnings = append(c.Warnings, fmt.Sprintf("in %d partitions, three holders that are down may have the only copies of some blocks, such as nodes %v; "+
			"start them, or declare them destroyed, which checks all retained blocks", partitionCount, example))
	}
}

func (c *ClusterStatus) addDamageProblems(current *view, damage damageRecord) {
	_, awaited := selectUnlistedNodes(current.table, current.members, c.diskLosses, damage)
	for _, name := range awaited {
		c.addProblem("node %s may have the last copy of a block; start it, or declare it destroyed", name)
	}
	if damage.LostBlockCount > 0 {
		c.addProblem("the last scrub found no copy of %d retained blocks", damage.LostBlockCount)
	}
	if damage.Unknown.Count > 0 {
		c.addProblem("%d retained blocks were unavailable in the last scrub, which is being repeated: %s", damage.Unknown.Count, damage.Unknown.Cause)
	}
}

func countCertainLosses(current *view, reports []*nodeReport) int {
	hasCertainLoss := map[id.Node]bool{}
	for _, report := range reports {
		if report != nil {
			for _, name := range report.CertainLosses {
				hasCertainLoss[name] = true
			}
		}
	}
	for index, report := range reports {
		if report != nil && report.IsIntactAndEmpty {
			delete(hasCertainLoss, current.nodes[index].name)
		}
	}
	return len(hasCertainLoss)
}

func (c *ClusterStatus) addProblem(format string, arguments ...any) (problem string) {
	problem = fmt.Sprintf(format, arguments...)
	c.Problems = append(c.Problems, problem)
	return problem
}

func (c *ClusterStatus) addNodeFindings(node holder, report *nodeReport) {
	switch {
	case node.isDestroyed:
		c.absenceProblems[node.name] = c.addProblem("the copies of destroyed node %s are not replaced yet", node.name)
	case report == nil:
		c.absenceProblems[node.name] = c.addProblem("node %s holds blocks and does not answer", node.name)
	case !report.IsStoreAvailable:
		c.absenceProblems[node.name] = c.addProblem("the copies on node %s are unavailable until its block store recovers", node.name)
	case report.UnreadableCount > 0:
		c.addProblem("%d copies on node %s give I/O errors and are not replaced yet", report.UnreadableCount, node.name)
	case report.IsUnverified:
		c.addProblem("the copies on node %s are not verified yet: its disks may be an older image, or had a bad copy", node.name)
	case report.Progress.LacksSpace:
		c.spaceFailures = append(c.spaceFailures, fmt.Sprintf("node %s: %s", node.name, report.Progress.Failure))
	case report.Progress.Failure != "":
		c.Warnings = append(c.Warnings, fmt.Sprintf("repair on node %s is retrying: %s", node.name, report.Progress.Failure))
	}
}
