package node

import (
	"context"
	"errors"
	"slices"
	"strings"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/service/api"
)

const incompatibleReleaseProblem = "release 0.1.0 cannot run beside this release, so no upgraded node serves until each of these nodes " +
	"is stopped and upgraded, or declared destroyed with `varve node remove NODE --destroyed`"

// waitForMinClusterVersion blocks while a node that is not destroyed has last run release 0.1.0. Later code need not support that version.
func (p *process) waitForMinClusterVersion(ctx context.Context) error {
	var reported []id.Node
	for {
		changed, members := p.members.Changed(), p.members.GetSnapshot()
		if members.GetClusterVersion() >= version.MinCluster {
			return nil
		}
		if older := members.ListNodesBelow(version.MinCluster); len(older) > 0 && !slices.Equal(older, reported) {
			p.logger.Warn(incompatibleReleaseProblem, "nodes", truncateFindings(api.FormatNodes(older)))
			reported = older
		}
		if err := notify.Wait(ctx, changed); err != nil {
			return err
		}
	}
}

// findClusterVersion returns the highest cluster version that any of the directories has seen.
func (s *directorySet) findClusterVersion() (highest version.Cluster) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, directory := range s.listDirectories() {
		highest = max(highest, version.Cluster(directory.identity.LayoutVersion))
	}
	return highest
}

// saveClusterVersion is membership.AgentConfig.SaveClusterVersion. An older release then refuses the directories.
func (s *directorySet) saveClusterVersion(clusterVersion version.Cluster) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, directory := range s.listDirectories() {
		directory.identity.LayoutVersion = int(clusterVersion)
		err = errors.Join(err, directory.saveIdentity(s.catalogID))
	}
	return err
}

func addVersionStatus(status *varvev1.ClusterStatus, members *membership.Snapshot) {
	current := members.GetClusterVersion()
	status.ClusterVersion = uint64(current)
	for _, node := range slices.Concat(status.Nodes, status.ClientNodes) {
		member, _ := members.GetNode(id.Node(node.Name))
		node.MaxClusterVersion = uint64(member.MaxClusterVersion)
	}
	older := strings.Join(truncateFindings(api.FormatNodes(members.ListNodesBelow(current+1))), ", ")
	switch {
	case older == "" || !members.IsUpgradingTo(current+1):
	case current < version.MinCluster:
		status.Healthy, status.Problems = false, slices.Insert(status.Problems, 0, incompatibleReleaseProblem+": "+older)
	default:
		addFinding(&status.Warnings, "the cluster version stays %d until these nodes are upgraded or removed: %s", current, older)
	}
}
