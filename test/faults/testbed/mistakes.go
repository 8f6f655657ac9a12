package testbed

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

// mistakes are those of operators and infrastructure. Most change who answers at an address or under a name.
var mistakes = []fault{
	{name: "swapped-addresses", needsTwoTargets: true, inject: (*Injector).swapAddresses},
	{name: "new-addresses", inject: (*Injector).changeAddresses},
	{name: "wrong-resolution", needsTwoTargets: true, inject: (*Injector).misresolveAddresses},
	{name: "swapped-disks", needsTwoTargets: true, inject: (*Injector).swapDisks},
	{name: "cloned-disk", damagesData: true, inject: (*Injector).cloneDisks},
	{name: "unmounted-disk", damagesData: true, inject: (*Injector).unmountDisks},
	{name: "full-disk", damagesData: true, needsNamespaces: true, inject: (*Injector).fillDisks},
}

// AddMistakes adds the mistakes to the kinds of fault. Each is injected once before the next failure.
func (i *Injector) AddMistakes() {
	i.kinds, i.queue = slices.Concat(failures, mistakes), i.permuteKinds(mistakes)
}

// RunColdStartRound replaces a voter, swaps the addresses of all five nodes, and restarts three of them
// while the voters commit their new addresses. It then requires that the cluster becomes healthy by itself.
func (i *Injector) RunColdStartRound() {
	nodes := i.selectNodes(i.cluster.Nodes, len(i.cluster.Nodes))
	i.cluster.Logf("cold start round with the node order %v", nodes)
	i.changeAddresses(nodes[2:3])()
	i.cluster.WaitUntilHealthy()

	restoreDisks := i.swapDisks([]*Node{nodes[0], nodes[3]})
	time.Sleep(1600 * time.Millisecond)
	restoreDisks()
	i.sleepUpTo(700 * time.Millisecond)

	i.swapAddresses(nodes)()
	time.Sleep(400 * time.Millisecond)
	i.sleepUpTo(700 * time.Millisecond)

	mountDisks := i.unmountDisks([]*Node{nodes[1], nodes[4]})
	time.Sleep(time.Second)
	i.cluster.StopNodes(nodes[2])
	time.Sleep(time.Second)
	i.cluster.StartNodes(nodes[2])
	mountDisks()
	i.cluster.WaitUntilHealthy()
}

// RunMovedVoterRound erases or reverts the disks of two of five nodes while a third is replaced
// as a voter, and restarts one node during the recovery. The cluster must become healthy by itself.
func (i *Injector) RunMovedVoterRound() {
	nodes := i.selectNodes(i.cluster.Nodes, len(i.cluster.Nodes))
	moved, lost := nodes[0], nodes[1:3]
	erased, restarted := lost[i.random.IntN(4)/3:], i.selectNodes(nodes, 1)
	i.cluster.Logf("%s moves, %v lose data, %v are erased and %v restarts", moved, lost, erased, restarted)
	i.cluster.KillNodes(lost...)
	i.cluster.SaveData(lost...)
	i.cluster.StartNodes(lost...)
	i.cluster.WaitUntilHealthy()

	previousCount := i.cluster.countMemberStarts(moved)
	i.changeAddresses([]*Node{moved})()
	require.Eventually(i.cluster.t, func() bool { return i.cluster.countMemberStarts(moved) > previousCount },
		3*time.Minute, 5*time.Millisecond, "node %s starts as a learner", moved)
	i.sleepUpTo(time.Duration(25<<i.random.IntN(5)) * time.Millisecond)
	i.cluster.KillNodes(lost...)
	i.cluster.RollBackData(lost...)
	i.cluster.DeleteData(erased...)
	i.cluster.StartNodes(lost...)

	i.sleepUpTo(3 * time.Second)
	i.cluster.KillNodes(restarted...)
	i.cluster.StartNodes(restarted...)
	i.cluster.RequireCleanScrub()
	i.cluster.WaitUntilHealthy()
}

func (c *Cluster) countMemberStarts(node *Node) int {
	content, err := os.ReadFile(node.getLogPath())
	assert.NoError(c.t, err)
	return bytes.Count(content, []byte("catalog member started"))
}

// rotateField gives each node the value of the next one.
func rotateField(nodes []*Node, getField func(*Node) *string) (undo func()) {
	var values []string
	for _, node := range nodes {
		values = append(values, *getField(node))
	}
	assignValues := func(shift int) {
		for index, node := range nodes {
			*getField(node) = values[(index+shift)%len(nodes)]
		}
	}
	assignValues(1)
	return func() { assignValues(0) }
}

func getHost(node *Node) *string { return &node.host }

// swapAddresses starts the targets one by one, each at the address of another. Until the fault is healed,
// the first stays down while its address is in use. The new addresses are permanent.
func (i *Injector) swapAddresses(targets []*Node) (heal func()) {
	i.cluster.KillNodes(targets...)
	rotateField(targets, getHost)
	for _, node := range targets[1:] {
		i.cluster.StartNodes(node)
		i.sleepUpTo(time.Second)
	}
	return func() { i.cluster.StartNodes(targets[0]) }
}

// changeAddresses restarts at most two targets at unused addresses, for good. Later faults reuse the old ones.
func (i *Injector) changeAddresses(targets []*Node) (heal func()) {
	targets = targets[:min(len(targets), 2)] // Some address of the configuration files must keep a node.
	i.cluster.KillNodes(targets...)
	for _, node := range targets {
		spare := i.takeSpareMachine()
		node.host, spare.host = spare.host, node.host
		i.spareMachines = append(i.spareMachines, spare)
	}
	return func() { i.cluster.StartNodes(targets...) }
}

// misresolveAddresses makes the advertised address of each target lead to another target.
func (i *Injector) misresolveAddresses(targets []*Node) (heal func()) {
	i.cluster.KillNodes(targets...)
	for _, node := range targets {
		node.advertisedHost = node.host
	}
	restoreHosts := rotateField(targets, getHost)
	return i.runMisconfigured(targets, func() {
		restoreHosts()
		for _, node := range targets {
			node.advertisedHost = ""
		}
	})
}

func (i *Injector) swapDisks(targets []*Node) (heal func()) {
	i.cluster.KillNodes(targets...)
	// An empty directory has no owner yet, so a node would adopt it.
	owners := slices.DeleteFunc(slices.Clone(targets), func(node *Node) bool {
		_, err := os.Stat(filepath.Join(node.DataDirectory, "identity"))
		return err != nil
	})
	return i.runMisconfigured(targets, rotateField(owners, func(node *Node) *string { return &node.DataDirectory }))
}

// unmountDisks runs the targets on empty directories, and then on their own again.
func (i *Injector) unmountDisks(targets []*Node) (heal func()) {
	i.cluster.KillNodes(targets...)
	i.cluster.SaveData(targets...)
	i.cluster.DeleteData(targets...)
	return i.runMisconfigured(targets, func() { i.cluster.RollBackData(targets...) })
}

// runMisconfigured starts targets, which may refuse to run. heal restarts them after correctMistake.
func (i *Injector) runMisconfigured(targets []*Node, correctMistake func()) (heal func()) {
	i.cluster.StartNodes(targets...)
	return func() {
		i.cluster.killUnlessRefused(targets...)
		correctMistake()
		i.cluster.StartNodes(targets...)
	}
}

// cloneDisks starts a copy of each running target on another machine, which advertises its own address or the target's.
func (i *Injector) cloneDisks(targets []*Node) (heal func()) {
	var clones []*Node
	i.cluster.SignalNodes(syscall.SIGSTOP, targets...)
	for _, node := range targets {
		clone := i.takeSpareMachine()
		clone.Name, clone.advertisedHost = node.Name, []string{clone.host, node.host}[i.random.IntN(2)]
		i.cluster.waitUntilStopped(node)
		i.cluster.replaceDirectory(clone.DataDirectory, node.DataDirectory)
		clones = append(clones, clone)
	}
	i.cluster.StartNodes(clones...)
	if i.random.IntN(3) == 0 { // The clone of a silent node can take its name.
		i.sleepUpTo(15 * time.Second)
	}
	i.cluster.SignalNodes(syscall.SIGCONT, targets...)
	return func() {
		i.cluster.killUnlessRefused(slices.Concat(clones, targets)...)
		i.spareMachines = append(i.spareMachines, clones...)
		i.cluster.StartNodes(targets...)
	}
}

// fillDisks lets another program take all space on the disks of the running targets.
func (i *Injector) fillDisks(targets []*Node) (heal func()) {
	for _, node := range targets {
		node.fileSystem.fillSpace(i.cluster.t)
	}
	return func() {
		for _, node := range targets {
			node.fileSystem.freeSpace(i.cluster.t)
		}
		i.cluster.killUnlessRefused(targets...)
		i.cluster.StartNodes(targets...)
	}
}

func (i *Injector) takeSpareMachine() *Node {
	if len(i.spareMachines) == 0 {
		return i.cluster.createMachine(fmt.Sprintf("spare-%d", i.cluster.machineCount))
	}
	spare := i.spareMachines[0]
	i.spareMachines = i.spareMachines[1:]
	return spare
}

// killUnlessRefused is KillNodes for nodes that may have exited with an error, but not with a panic.
func (c *Cluster) killUnlessRefused(nodes ...*Node) {
	for _, node := range nodes {
		if err := node.command.Process.Kill(); !errors.Is(err, os.ErrProcessDone) {
			require.NoError(c.t, err)
		}
		harness.WaitUntil(c.t, "node "+node.Name+" has exited", node.hasExited)
		state := node.command.ProcessState
		require.True(c.t, !state.Exited() || state.ExitCode() == 1, "node %s ended with %s; see %s", node, state, node.getLogPath())
		node.command = nil
	}
}
