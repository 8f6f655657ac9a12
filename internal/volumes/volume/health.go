package volume

import (
	"context"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/writelog"
)

// Health summarizes the volumes of the cluster.
type Health struct {
	VolumeCount int
	// LogicalBytes is the sum of the sizes of the volumes that are not deleted.
	LogicalBytes uint64
	ClusterHold  bool
	Lock         LockStatus
	// AttachmentCounts has the number of volumes that are attached to each node.
	AttachmentCounts map[id.Node]int
	// UsageByName includes the deleted volumes, which still take space.
	UsageByName map[string]Usage
	// Problems is empty if every log record has three copies.
	Problems []Problem
	// UnfinishedRestores describes each restore that has left its volumes at two instants, and a catalog restore that nodes have not reached.
	UnfinishedRestores []error
	Schedules          []Schedule
	// Records has all volumes, also the deleted ones.
	Records []catalog.Volume
}

// Problem is a reason why the log of a volume is not healthy.
type Problem struct {
	Volume      string
	Description string
	// Nodes are the nodes that cause the problem.
	Nodes []id.Node
}

// GetHealth reads all volume records and compares their logs with the membership.
func (m *Manager) GetHealth(ctx context.Context) (Health, error) {
	state, err := m.retention.ReadState(ctx)
	if err != nil {
		return Health{}, err
	}
	plans, err := m.ListRestorePlans(ctx)
	if err != nil {
		return Health{}, err
	}
	schedules, err := m.ListSchedules(ctx)
	if err != nil {
		return Health{}, err
	}
	volumes, err := m.config.Catalog.ListVolumes(ctx)
	members := m.config.Members.GetSnapshot()
	health := Health{AttachmentCounts: map[id.Node]int{}, UsageByName: map[string]Usage{}, ClusterHold: state.Hold, UnfinishedRestores: checkRestorePlans(plans, volumes)}
	health.Records, health.Lock, health.Schedules = volumes, describeLock(state), schedules
	for _, volume := range volumes {
		health.UsageByName[volume.Name] = m.getUsage(volume)
		if volume.DeletedAt == 0 {
			health.VolumeCount++
			health.LogicalBytes += volume.SizeBytes
		}
		if volume.Attachment != nil {
			health.AttachmentCounts[volume.Attachment.Node]++
		}
		if problem, exists := findProblem(volume, members); exists {
			health.Problems = append(health.Problems, problem)
		}
	}
	if down := listDownNodes(members); len(down) > 0 && slices.ContainsFunc(volumes, func(volume catalog.Volume) bool { return volume.HasOpenLoss() }) {
		health.UnfinishedRestores = append(health.UnfinishedRestores, fmt.Errorf("catalog restore has not reached %d nodes, such as %s, so volumes refuse the instants since: those nodes "+
			"may still acknowledge writes of the lost catalog; start them or run `varve node remove --destroyed`", len(down), down[0]))
	}
	return health, err
}

func findProblem(volume catalog.Volume, members *membership.Snapshot) (problem Problem, exists bool) {
	problem = Problem{Volume: volume.Name, Description: "its writer has yet to publish a log segment whose members are down or have restarted"}
	problem.Nodes = writelog.ListDegradedMembers(volume, members)
	if hasOrphanedLog(volume, members) {
		problem.Description = "its log has no writer, and members that are down or have restarted; " +
			"if this persists, start them or run `varve node remove --destroyed`"
	}
	return problem, len(problem.Nodes) > 0
}
