package testbed

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"time"
)

const (
	// maxDamagedNodeCount is the number of machines whose data may be lost at one time.
	maxDamagedNodeCount = 2
	faultsPerRound      = 5
)

// fault is one kind of failure.
type fault struct {
	name string
	// damagesData restricts the targets to the nodes that the round may damage.
	damagesData bool
	// needsNamespaces excludes the fault unless Options.DataMode is set, which requires namespaces.
	needsNamespaces bool
	// needsTwoTargets is set for faults that exchange something between nodes.
	needsTwoTargets bool
	inject          func(i *Injector, targets []*Node) (heal func())
}

// failures change whether a node runs, what it reaches and what its disk holds.
var failures = []fault{
	{name: "kill", inject: restartAfter((*Cluster).KillNodes, (*Cluster).SaveData)},
	{name: "restart", inject: restartAfter((*Cluster).StopNodes)},
	{name: "pause", inject: func(i *Injector, targets []*Node) func() {
		i.cluster.SignalNodes(syscall.SIGSTOP, targets...)
		return func() { i.cluster.SignalNodes(syscall.SIGCONT, targets...) }
	}},
	{name: "empty-disk", damagesData: true, inject: restartAfter((*Cluster).KillNodes, (*Cluster).DeleteData)},
	{name: "older-disk", damagesData: true, inject: restartAfter((*Cluster).KillNodes, (*Cluster).RollBackData)},
	{name: "flip-bits", damagesData: true, inject: (*Injector).flipBits},
	{name: "power-loss", needsNamespaces: true, inject: restartAfter((*Cluster).CutPower)},
	{name: "partition", needsNamespaces: true, inject: func(i *Injector, targets []*Node) func() {
		return PartitionNodes(i.cluster.t, targets, i.selectPeers(targets))
	}},
	{name: "one-way-partition", needsNamespaces: true, inject: func(i *Injector, targets []*Node) func() {
		senders, receivers := targets, i.selectPeers(targets)
		if i.random.IntN(2) == 0 {
			senders, receivers = receivers, senders
		}
		i.cluster.Logf("  dropping what %v send", senders)
		return DropPackets(i.cluster.t, senders, receivers)
	}},
}

// restartAfter returns an injection that runs steps, which leave the targets down until the fault is healed.
func restartAfter(steps ...func(*Cluster, ...*Node)) func(*Injector, []*Node) func() {
	return func(i *Injector, targets []*Node) func() {
		for _, step := range steps {
			step(i.cluster, targets...)
		}
		return func() { i.cluster.StartNodes(targets...) }
	}
}

// Injector injects a sequence of faults that a seed determines.
//
// Invariant: between two complete scrubs of a healthy cluster, at most two nodes lose data.
// Any number of nodes may be down, paused or unreachable.
type Injector struct {
	// FaultCount counts a fault once, however many nodes it affects.
	FaultCount int
	// CountsByName divides FaultCount by the kind of fault.
	CountsByName map[string]int
	// ReplacesNodes makes each round drain or destroy one node, alternately. It needs more nodes than voters.
	ReplacesNodes bool

	cluster *Cluster
	random  *rand.Rand
	kinds   []fault
	// spareMachines have an address and a disk that no node uses.
	spareMachines []*Node
	// queue holds the kinds that remain of one permutation, so that a short run has every kind.
	queue            []fault
	damageableNodes  []*Node
	replacementCount int
}

// NewInjector returns an injector of all failures that the cluster supports.
func (c *Cluster) NewInjector(seed uint64) *Injector {
	return &Injector{cluster: c, kinds: failures, random: rand.New(rand.NewPCG(seed, 0)), CountsByName: map[string]int{}}
}

// RunRound injects and heals a few faults without waiting for recovery in between. It then
// requires that the cluster becomes healthy by itself and has lost no block.
func (i *Injector) RunRound() {
	i.damageableNodes = i.selectNodes(i.cluster.Nodes, maxDamagedNodeCount)
	finishReplacement := func() {}
	if i.ReplacesNodes {
		i.replacementCount++
		finishReplacement = i.cluster.StartReplacement(i.damageableNodes[0], i.replacementCount%2 == 0)
	}
	for endCount := i.FaultCount + faultsPerRound; i.FaultCount < endCount; {
		i.runFault(nil)
		i.sleepUpTo(1500 * time.Millisecond)
	}
	finishReplacement()
	i.cluster.RequireCleanScrub()
	i.cluster.WaitUntilHealthy()
}

// runFault injects one fault into nodes other than busyNodes, sometimes overlaps it with a second, and heals it.
func (i *Injector) runFault(busyNodes []*Node) {
	if len(i.queue) == 0 {
		i.queue = i.permuteKinds(i.kinds)
	}
	next := i.queue[0]
	candidates, count := i.cluster.Nodes, []int{1, 1, 1, 2, 2, 2, 3, len(i.cluster.Nodes)}[i.random.IntN(8)]
	if next.damagesData {
		candidates = i.damageableNodes
	}
	minCount := 1
	if next.needsTwoTargets {
		minCount = 2
	}
	isExempt := func(node *Node) bool { return node.isLeaving || slices.Contains(busyNodes, node) }
	targets := i.selectNodes(slices.DeleteFunc(slices.Clone(candidates), isExempt), max(count, minCount))
	if len(targets) < minCount {
		return
	}
	i.queue = i.queue[1:]
	i.FaultCount++
	i.CountsByName[next.name]++
	i.cluster.Logf("fault %d: %s %v", i.FaultCount, next.name, targets)
	heal := next.inject(i, targets)
	// The longest faults outlast the failure detector and the timeout of connections.
	i.sleepUpTo(time.Duration([]int{0, 1, 1, 1, 2, 2, 3, 3, 4, 15}[i.random.IntN(10)]) * time.Second)
	if busyNodes == nil && i.random.IntN(3) == 0 {
		i.runFault(targets)
	}
	heal()
	i.cluster.Logf("healed: %s %v", next.name, targets)
}

// permuteKinds returns the kinds that the cluster supports, in random order.
func (i *Injector) permuteKinds(kinds []fault) (supported []fault) {
	for _, index := range i.random.Perm(len(kinds)) {
		if !kinds[index].needsNamespaces || i.cluster.options.DataMode != "" {
			supported = append(supported, kinds[index])
		}
	}
	return supported
}

func (i *Injector) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(i.random.Float64() * float64(limit)))
}

func (i *Injector) selectNodes(candidates []*Node, count int) (selected []*Node) {
	for _, index := range i.random.Perm(len(candidates))[:min(count, len(candidates))] {
		selected = append(selected, candidates[index])
	}
	return selected
}

// selectPeers returns the other side of a partition. Sometimes nodes remain that reach both sides.
func (i *Injector) selectPeers(targets []*Node) []*Node {
	peers := i.cluster.ListOtherNodes(targets...)
	if len(peers) == 0 {
		peers = targets // Every node is isolated from every other.
	} else if i.random.IntN(3) == 0 {
		peers = i.selectNodes(peers, 1+i.random.IntN(len(peers)))
	}
	i.cluster.Logf("  the other side is %v", peers)
	return peers
}

// flipBits damages files under running nodes or, so that recovery reads them, before a start.
func (i *Injector) flipBits(targets []*Node) (heal func()) {
	var killedNodes []*Node
	if i.random.IntN(2) == 0 {
		killedNodes = targets
	}
	i.cluster.KillNodes(killedNodes...)
	patterns := [][]string{{PackFiles}, {LogFiles}, {IndexFiles}, {PackFiles, LogFiles, IndexFiles}}[i.random.IntN(4)]
	positions := rand.New(rand.NewPCG(i.random.Uint64(), 0)) // The number of files must not affect later faults.
	for _, node := range targets {
		for _, pattern := range patterns {
			i.cluster.Logf("  damaged %d of %s on %s; killed %v", i.cluster.FlipBits(node, pattern, 1+positions.IntN(32), positions), pattern, node, killedNodes)
		}
	}
	return func() { i.cluster.StartNodes(killedNodes...) }
}
