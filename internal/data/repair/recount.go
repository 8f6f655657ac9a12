package repair

import (
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// At version.Cluster1, a node may have counted a copy that the wrong process confirmed. A block
// can then have fewer than three copies, with unequal stamps, on any nodes. After the rise, each node
// therefore compares or offers every partition once more, and a walk of all roots reports what is lost.

const (
	// firstSourceTimeout is how long an unreachable source of a move keeps the pool unhealthy, for each volume.
	firstSourceTimeout = 2 * time.Second
	// sourceRetryDelay separates the later walks.
	sourceRetryDelay = time.Minute
)

// recountState is what a node knows of the recount.
type recountState struct {
	// isLoaded is set once stage was read.
	isLoaded bool
	stage    catalog.RecountStage
}

// isPending reports whether local copies may have to be recounted.
func (r recountState) isPending() bool {
	return !r.isLoaded || r.stage == catalog.RecountMerging || r.stage == catalog.RecountVerifying
}

// pausesDrops reports whether sender must keep the copies that it hands off. A draining node is exempt, so that its removal ends.
func (r recountState) pausesDrops(members *membership.Snapshot, sender id.Node) bool {
	node, _ := members.GetNode(sender)
	return node.State != membership.Draining && (!r.isLoaded || r.stage == catalog.RecountMerging)
}

func (s *Service) watchRecount(ctx context.Context) error {
	return s.config.Catalog.WatchRecountStage(ctx, s.backlog.setRecountStage)
}

func (b *backlog) getRecountState() recountState {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.recount
}

func (b *backlog) setRecountStage(stage catalog.RecountStage) {
	b.lockAndRefresh()
	defer b.mutex.Unlock()
	isStarting := stage != catalog.RecountComplete && b.recount.stage == catalog.RecountComplete
	b.recount = recountState{isLoaded: true, stage: stage}
	if isStarting && b.view != nil {
		b.requestRecount()
	}
	notify.Send(b.hasWork)
	notify.Send(b.hasNewRecountStage)
}

// requestRecount requests work on every partition, also on those of which this node is no holder.
func (b *backlog) requestRecount() {
	for partition := range id.Partition(b.view.table.GetPartitionCount()) {
		item := b.requestWork(partition, false, 0)
		item.isUncounted, item.awaitsDrop = true, false
	}
}

// driveRecount polls only while a recount is pending, and queries the nodes only on the selected one.
func (s *Service) driveRecount(ctx context.Context) error {
	for {
		members, stage := s.config.Members.GetSnapshot(), s.backlog.getRecountState().stage
		if stage == catalog.RecountComplete {
			if err := notify.Wait(ctx, s.backlog.hasNewRecountStage); err != nil {
				return err
			}
			continue
		}
		if members.SelectCoordinator(resolverKey) == s.self {
			if err := s.advanceRecount(ctx, stage); err != nil && ctx.Err() == nil {
				s.config.Logger.Warn("the recount of copies failed and will be retried", "error", err)
			}
		}
		if err := retry.Sleep(ctx, time.Duration(members.CountNodes())*maxResolveBackoff*resolveDelayPerNode); err != nil {
			return err
		}
	}
}

func (s *Service) advanceRecount(ctx context.Context, stage catalog.RecountStage) error {
	status := s.GetClusterStatus(ctx)
	isMerged := status.isRepaired && status.hasRecountOnAllNodes
	// A full node cannot accept the missing copies until garbage is deleted.
	if !isMerged && !status.hasFullNode {
		return nil
	}
	if err := s.config.Catalog.AdvanceRecount(ctx, catalog.RecountVerifying); err != nil || !isMerged {
		return err
	}
	sourceTimeout := firstSourceTimeout
	if stage == catalog.RecountAwaitingSource {
		sourceTimeout = defaultSourceTimeout
	}
	report, err := s.checkRetainedBlocks(ctx, walkOptions{PullsData: true, SourceTimeout: sourceTimeout})
	if report.isSourceUnavailable() && s.GetClusterStatus(ctx).isRepaired {
		return errors.Join(err, s.config.Catalog.AdvanceRecount(ctx, catalog.RecountAwaitingSource), retry.Sleep(ctx, sourceRetryDelay))
	}
	if err != nil {
		return err
	}
	s.config.Logger.Info("recounted the copies of all retained blocks",
		"block_count", report.CheckedBlockCount, "lost_block_count", report.LostBlockCount, "problems", report.Problems)
	return s.config.Catalog.AdvanceRecount(ctx, catalog.RecountComplete)
}
