// Package membershiptest provides a membership.View that tests control.
package membershiptest

import (
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// View is a membership.View with setters. It is safe for concurrent use.
type View struct {
	*membership.Publisher
	mutex sync.Mutex
}

// NewView returns a view of nodes.
func NewView(nodes ...membership.Node) *View {
	return &View{Publisher: membership.NewPublisher(membership.NewSnapshot(nodes))}
}

// NewNode returns an active node of 1 TiB that is up, with a random boot ID.
func NewNode(name id.Node) membership.Node {
	return membership.Node{Name: name, Boot: id.NewRandom[id.Boot](), Up: true, CapacityBytes: 1 << 40, MaxClusterVersion: version.MaxCluster}
}

// SetNode adds or replaces node.
func (v *View) SetNode(node membership.Node) {
	v.UpdateNode(node.Name, func(stored *membership.Node) { *stored = node })
}

// SetUp marks a node as up, or as down since now.
func (v *View) SetUp(name id.Node, isUp bool) {
	v.UpdateNode(name, func(node *membership.Node) {
		node.Up, node.DownSince = isUp, time.Time{}
		if !isUp {
			node.DownSince = time.Now()
		}
	})
}

// SetState changes the administrative state of a node.
func (v *View) SetState(name id.Node, state membership.State) {
	v.UpdateNode(name, func(node *membership.Node) { node.State = state })
}

// UpdateNode applies mutate to a node, which is added if it is unknown.
func (v *View) UpdateNode(name id.Node, mutate func(*membership.Node)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	node, _ := v.GetSnapshot().GetNode(name)
	node.Name = name
	mutate(&node)
	v.publishNodes(append(v.listOtherNodes(name), node))
}

// RemoveNode removes a node.
func (v *View) RemoveNode(name id.Node) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.publishNodes(v.listOtherNodes(name))
}

// SetClusterVersion replaces the cluster version, which starts at version.MaxCluster.
func (v *View) SetClusterVersion(clusterVersion version.Cluster) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.PublishSnapshot(v.GetSnapshot().WithClusterVersion(clusterVersion))
}

func (v *View) publishNodes(nodes []membership.Node) {
	v.PublishSnapshot(membership.NewSnapshot(nodes).WithClusterVersion(v.GetSnapshot().GetClusterVersion()))
}

func (v *View) listOtherNodes(name id.Node) []membership.Node {
	return slices.DeleteFunc(v.GetSnapshot().ListNodes(), func(node membership.Node) bool { return node.Name == name })
}
