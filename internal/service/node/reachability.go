package node

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/service/api"
)

const (
	// reachabilityTimeout is the part of reportTimeout in which a node probes its peers.
	reachabilityTimeout = 300 * time.Millisecond
	// maxNamedCallerCount bounds the nodes that one problem names.
	maxNamedCallerCount = 5
)

// findUnreachablePeers returns the nodes that send heartbeats but to which this node cannot connect, with the causes.
// The voters also try requester, which reaches itself without its address.
func (p *process) findUnreachablePeers(ctx context.Context, requester id.Node) map[id.Node]string {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	members := p.members.GetSnapshot()
	isUp := func(name id.Node) bool {
		node, _ := members.GetNode(name)
		return node.Up
	}
	if self, _ := members.GetNode(p.self.Name); self.Voter && isUp(requester) {
		_ = p.endpoint.ProbePeer(ctx, requester, reachabilityTimeout/2) // The endpoint records a failure to connect.
	}
	causes := map[id.Node]string{}
	for name, err := range p.endpoint.RetryFailedRoutes(ctx, isUp) {
		causes[name] = err.Error()
	}
	return causes
}

// addReachability reports whether it has added a problem because other nodes cannot connect to node.
func (o *observation) addReachability(status *varvev1.ClusterStatus, node membership.Node) bool {
	causes := map[id.Node]string{}
	for caller, report := range o.reports {
		if cause, exists := report.UnreachablePeers[node.Name]; exists && !o.isClientOnly(caller) {
			causes[caller] = cause
		}
	}
	if _, hasAnswered := o.reports[node.Name]; !hasAnswered && o.connectErrors[node.Name] != nil {
		causes[o.self] = o.connectErrors[node.Name].Error()
	}
	if !node.Up || len(causes) == 0 {
		return false
	}
	callers := slices.Sorted(maps.Keys(causes))
	addFinding(&status.Problems, "node %s counts as running, but %s cannot reach it at %s: %s; "+
		"unless it has just failed, check its --advertise and --listen, name resolution, the firewall and the MTU",
		node.Name, strings.Join(api.FormatNodes(callers[:min(len(callers), maxNamedCallerCount)]), ", "), node.Address, causes[callers[0]])
	return true
}
