package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/tools/verify"
)

const clientNodeCount = 3

// clientFailure applies any kind of failure to the client-only nodes, which may all lose their disks at once.
var clientFailure = fault{name: "client-failure", inject: func(i *injector, _ []*machine) func() {
	if i.hasClientFailure {
		return func() {}
	}
	kind := selectElement(i.random, slices.DeleteFunc(slices.Clone(failures), func(kind fault) bool { return kind.affectsAll })...)
	targets := selectElements(i.random, i.clientMachines, 1+i.random.IntN(clientNodeCount))
	i.logEvent("  %s %v", kind.name, targets)
	i.hasClientFailure = true
	heal := kind.inject(i, targets)
	return func() {
		heal()
		i.hasClientFailure = false
	}
}}

// runClientNodes attaches all volumes to client-only nodes.
func (s *simulation) runClientNodes() {
	s.runOnClusters(func(c *cluster) {
		for index := range clientNodeCount {
			added := c.newMachine(id.Node(fmt.Sprintf("%s.client-%d", c.name, index)))
			added.isClientOnly, c.clientMachines = true, append(c.clientMachines, added)
		}
		applySteps(c.clientMachines, (*machine).startNode)
		c.waitUntilHealthy()
	})
	s.runUnderFaults(func(config *verify.Config) {
		config.GCInterval = 10 * time.Second
		for index, c := range s.clusters {
			config.Clusters[index].LocalNodes = listMachineNames(c.clientMachines)
		}
	}, clientFailure)
	s.runOnClusters(func(c *cluster) { stopNodes(c.clientMachines) })
}
