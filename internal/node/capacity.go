package node

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/placement"
	"github.com/varve-storage/varve/internal/units"
)

// estimateRequiredCapacity returns the placement capacity that three copies of the pool's data take, or zero if that is unknown.
// It assumes that all nodes lose the same share of their capacity to the reserve and to other files as this one.
func (p *process) estimateRequiredCapacity() uint64 {
	level, usage := p.spaceAccount.GetLevel(), p.blocks.GetUsage()
	usableBytes := usage.FileBytes + usage.AvailableBytes
	if !level.IsKnown || usableBytes == 0 {
		return 0
	}
	usableShare := min(max(float64(usableBytes)/float64(p.self.CapacityBytes), minUsableShare), 1)
	return uint64(float64(placement.OwnerCount*max(level.CapacityBytes-level.FreeBytes, 0)) / usableShare)
}

// minUsableShare keeps one node whose disk another program has filled from misrepresenting the others.
const minUsableShare = 0.5

// checkDrainFits refuses a drain that would fill the other nodes and never end.
func checkDrainFits(members *membership.Snapshot, name id.Node, requiredBytes uint64) error {
	if drained, _ := members.GetNode(name); drained.State != membership.Active {
		return nil
	}
	var remainingBytes uint64
	for _, node := range members.ListNodes() {
		if node.Name != name && node.State == membership.Active {
			remainingBytes += node.CapacityBytes
		}
	}
	if requiredBytes <= remainingBytes {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "the pool's data needs a capacity of %s, and removing %s would leave %s; add a node or free space first",
		units.FormatBytes(requiredBytes), name, units.FormatBytes(remainingBytes))
}
