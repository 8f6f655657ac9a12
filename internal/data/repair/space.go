package repair

import (
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// keptSpaceDivisor leaves writes a fifth of a node while the holder that it stands in for may return.
const keptSpaceDivisor = 5

// checkSpace keeps the replacement of lost holders from taking the space that writes need. It leaves a fifth of the node, or
// as much as its reserve if the holders are destroyed or a single copy is left. A node that had little space leaves half of that.
func (s *Service) checkSpace(partition id.Partition) error {
	usage, holders := s.config.Store.GetSpace(), s.backlog.getView().listHolders(partition)
	if usage.Full {
		return blockstore.ErrFull
	}
	if !slices.ContainsFunc(holders, holder.isUnreachableFormer) {
		return nil
	}
	halfBytes := s.backlog.recordSpaceBeforeRepair(usage.AvailableBytes) / 2
	keptBytes, remedy := min(usage.ReserveBytes, halfBytes), "add nodes or disks"
	if slot := slices.IndexFunc(holders, func(h holder) bool { return h.role == roleFormer && h.mayReturn() }); slot >= 0 {
		keptBytes, remedy = usage.ReserveBytes, fmt.Sprintf("start node %s, declare it destroyed, or %s", holders[slot].name, remedy)
		if computeUrgency(holders, true) < placement.OwnerCount {
			keptBytes = max(keptBytes, min((usage.FileBytes+usage.AvailableBytes)/keptSpaceDivisor, halfBytes))
		}
	}
	if usage.AvailableBytes < keptBytes {
		return fmt.Errorf("%w: the remaining space is kept for writes; %s", blockstore.ErrFull, remedy)
	}
	return nil
}

// recordSpaceBeforeRepair returns the highest availableBytes since the table last had no former holder.
func (b *backlog) recordSpaceBeforeRepair(availableBytes uint64) uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spaceBeforeRepair = max(b.spaceBeforeRepair, availableBytes)
	return b.spaceBeforeRepair
}
