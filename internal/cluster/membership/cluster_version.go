package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// ErrUnsupportedVersion means that the cluster version exceeds the highest that this node supports.
var ErrUnsupportedVersion = errors.New("this release is too old for the cluster")

// GetClusterVersion returns the highest cluster version that this node has seen, in this
// or an earlier process. The catalog's may already be higher.
func (s *Snapshot) GetClusterVersion() version.Cluster { return s.clusterVersion }

// WithClusterVersion returns a snapshot of the same nodes at clusterVersion.
func (s *Snapshot) WithClusterVersion(clusterVersion version.Cluster) *Snapshot {
	changed := *s
	changed.clusterVersion = max(clusterVersion, version.Cluster1)
	return &changed
}

// ListNodesBelow returns the sorted names of the nodes that are not destroyed and do not support target.
func (s *Snapshot) ListNodesBelow(target version.Cluster) []id.Node {
	var names []id.Node
	for _, node := range s.nodes {
		if node.State != Destroyed && node.MaxClusterVersion < target {
			names = append(names, node.Name)
		}
	}
	return names
}

// IsUpgradingTo reports whether the cluster version is below target, and some node that is not destroyed supports target.
func (s *Snapshot) IsUpgradingTo(target version.Cluster) bool {
	return s.clusterVersion < target &&
		slices.ContainsFunc(s.nodes, func(node Node) bool { return node.State != Destroyed && node.MaxClusterVersion >= target })
}

// findSupportedVersion returns the highest version up to limit that the cluster has or can rise to.
func (s *Snapshot) findSupportedVersion(limit version.Cluster) version.Cluster {
	supported := s.clusterVersion
	for supported < limit && len(s.ListNodesBelow(supported+1)) == 0 {
		supported++
	}
	return supported
}

// getMaxClusterVersion returns the version that the registered process of a node supports.
// The support record of an earlier boot does not count: that node was rolled back.
func getMaxClusterVersion(records map[string]catalog.Record[nodeRecord], name string) version.Cluster {
	support := records[supportKeyPrefix+name].Value
	if support.Boot != records[nodeKeyPrefix+name].Value.Boot {
		return version.Cluster1
	}
	return max(support.ClusterVersion, version.Cluster1)
}

func checkVersionSupport(self Node, clusterVersion version.Cluster) error {
	if clusterVersion > self.MaxClusterVersion {
		return fmt.Errorf("%w: the cluster version is %d, and node %s supports at most %d; install the release that the other nodes run",
			ErrUnsupportedVersion, clusterVersion, self.Name, self.MaxClusterVersion)
	}
	return nil
}

// recordVersionSupport is a step of the registration. It also returns a catalog that was
// restored from an older backup to the version that this node has seen.
func (a *Agent) recordVersionSupport(tx *catalog.Transaction) error {
	self := a.config.Self
	current, err := tx.ReadClusterVersion()
	if err != nil {
		return err
	}
	return errors.Join(
		checkVersionSupport(self, current),
		catalog.RaiseClusterVersion(a.GetSnapshot().clusterVersion)(tx),
		a.records.Write(tx, supportKeyPrefix+string(self.Name), nodeRecord{Boot: self.Boot, ClusterVersion: self.MaxClusterVersion}),
	)
}

// raiseClusterVersion raises the version to the highest that all nodes in the catalog support.
// An older node that registers concurrently either prevents that, or stops at its first view.
func (a *Agent) raiseClusterVersion(ctx context.Context) error {
	_, err := a.catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		current, err := tx.ReadClusterVersion()
		if err != nil || current >= a.config.Self.MaxClusterVersion {
			return err
		}
		snapshot, err := a.readSnapshot(ctx)
		if err != nil {
			return err
		}
		target := snapshot.findSupportedVersion(a.config.Self.MaxClusterVersion)
		if target <= current {
			return nil
		}
		for _, node := range snapshot.nodes {
			record, _, err := a.records.Read(tx, nodeKeyPrefix+string(node.Name))
			if err != nil || record.Value.Boot != node.Boot {
				return err // The change starts another attempt.
			}
		}
		return catalog.RaiseClusterVersion(target)(tx)
	})
	return err
}

func (a *Agent) readSnapshot(ctx context.Context) (*Snapshot, error) {
	listed, err := a.records.List(ctx, "")
	records := make(map[string]catalog.Record[nodeRecord], len(listed))
	for _, record := range listed {
		records[record.Key] = record
	}
	return buildSnapshot(records, NewSnapshot(nil)), err
}

// maintainClusterVersion raises the version when the last older node is removed or destroyed.
func (a *Agent) maintainClusterVersion(ctx context.Context) error {
	self := a.config.Self
	for {
		changed, snapshot := a.Changed(), a.GetSnapshot()
		if snapshot.findSupportedVersion(self.MaxClusterVersion) > snapshot.clusterVersion && snapshot.SelectCoordinator(0) == self.Name {
			if err := a.raiseClusterVersion(ctx); err != nil {
				return err
			}
		}
		if err := notify.Wait(ctx, changed); err != nil {
			return err
		}
	}
}

// adoptClusterVersion returns snapshot at a version that is not below the published one.
// A higher version is durable before this node acts on it.
func (a *Agent) adoptClusterVersion(ctx context.Context, snapshot *Snapshot) (*Snapshot, error) {
	known := a.GetSnapshot().clusterVersion
	switch {
	case snapshot.clusterVersion < known: // The catalog was restored while this node ran.
		_, err := a.catalog.Transact(ctx, catalog.RaiseClusterVersion(known))
		return snapshot.WithClusterVersion(known), err
	case snapshot.clusterVersion > known:
		if err := checkVersionSupport(a.config.Self, snapshot.clusterVersion); err != nil {
			return nil, err
		}
		a.config.Logger.Info("cluster version is in effect", "cluster_version", snapshot.clusterVersion)
		a.saveClusterVersion(snapshot.clusterVersion)
	}
	return snapshot, nil
}

// saveClusterVersion only logs a failure, so that a full disk does not stop the node. The catalog has the version too.
func (a *Agent) saveClusterVersion(clusterVersion version.Cluster) {
	if a.config.SaveClusterVersion == nil {
		return
	}
	if err := a.config.SaveClusterVersion(clusterVersion); err != nil {
		a.config.Logger.Warn("cannot save the cluster version; the next start tries again", "error", err)
	}
}
