package node

import (
	"errors"
	"strings"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/service/api"
)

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
	for _, node := range status.Nodes {
		member, _ := members.GetNode(id.Node(node.Name))
		node.MaxClusterVersion = uint64(member.MaxClusterVersion)
	}
	if older := members.ListNodesBelow(current + 1); len(older) > 0 && members.IsUpgradingTo(current+1) {
		addFinding(&status.Warnings, "the cluster version stays %d, and garbage collection is paused, until these nodes are upgraded or removed: %s",
			current, strings.Join(truncateFindings(api.FormatNodes(older)), ", "))
	}
}

func (o *observation) addMisdirectedLogs(status *varvev1.ClusterStatus) {
	if o.volumes == nil {
		return
	}
	for _, name := range o.volumes.MisdirectedLogs {
		addFinding(&status.Warnings, "volume %s: its writer runs release 0.1.0 and sends log records to a wrong node; finish the upgrade", name)
	}
}
