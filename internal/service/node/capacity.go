package node

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

// estimateRequiredCapacity returns the placement capacity that three copies of the pool's data take, or zero if that is unknown.
func (p *process) estimateRequiredCapacity() uint64 {
	level := p.spaceAccount.GetLevel()
	if !level.IsKnown || level.UsableShare == 0 {
		return 0
	}
	return uint64(float64(placement.OwnerCount*max(level.CapacityBytes-level.FreeBytes, 0)) / level.UsableShare)
}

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
