package repair

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// CheckNoStrays fails unless every copy in the cluster is on a node that a get asks. After a catalog
// restore, the table is that of the backup, so the absence of a block means nothing before that.
func (s *Service) CheckNoStrays(ctx context.Context) error {
	current := s.backlog.getView()
	if current == nil {
		return errNoTable
	}
	var calls errgroup.Group
	for _, node := range current.members.ListNodes() {
		if node.State == membership.Destroyed {
			continue
		}
		calls.Go(func() error {
			if !node.IsStoreUp() {
				return fmt.Errorf("node %s is unavailable; start it, or run `varve node remove %s --destroyed`", node.Name, node.Name)
			}
			report, err := callPeer[nodeReport](ctx, s, node.Name, reportMethod, struct{}{})
			if err == nil && (report.Progress.HasStrays || report.Progress.ViewDigest != current.digest) {
				return fmt.Errorf("node %s has not handed over the blocks of other owners yet", node.Name)
			}
			return err
		})
	}
	return calls.Wait()
}

// skipEmptyPartitions does at once what the handoffs of the empty partitions of other nodes would do. After a
// start those are nearly all of the backlog, which each change of the view would otherwise sort again.
func (s *Service) skipEmptyPartitions(ctx context.Context) {
	current, partitions := s.backlog.takeForeignPartitions()
	if len(partitions) == 0 || s.requireTable(ctx, s.self, current.table.Version) != nil {
		return // Each partition gets its own task.
	}
	s.backlog.removeUnrequested(slices.DeleteFunc(partitions, func(partition id.Partition) bool {
		summary, err := s.config.Store.Summarize(current.getRange(partition))
		return err != nil || summary.Count > 0
	}))
}

// takeForeignPartitions returns the new items of partitions of which this node is no holder, and clears their isRequested.
func (b *backlog) takeForeignPartitions() (current *view, partitions []id.Partition) {
	b.lockAndRefresh()
	defer b.mutex.Unlock()
	if !b.hasForeignItems {
		return nil, nil
	}
	b.hasForeignItems = false
	self, isListed := b.view.table.FindNode(b.self)
	for partition, item := range b.items {
		if item.isRequested && !item.isDegraded && item.cancel == nil && (!isListed || !slices.Contains(b.view.table.GetHolders(partition), self)) {
			item.isRequested, partitions = false, append(partitions, partition)
		}
	}
	return b.view, partitions
}

// removeUnrequested requires that no task has started since takeForeignPartitions.
func (b *backlog) removeUnrequested(partitions []id.Partition) {
	b.lockAndRefresh()
	defer b.mutex.Unlock()
	for _, partition := range partitions {
		if !b.items[partition].isRequested {
			delete(b.items, partition)
		}
	}
	b.items, b.queue = maps.Collect(maps.All(b.items)), nil // A map keeps the iteration cost of its largest size.
}
