package simulation

import (
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/test/simulation/simdisk"
)

// mistakes are those of operators and infrastructure. Most change who answers at an address or under a name.
var mistakes = []fault{
	{name: "swapped-addresses", minTargetCount: 2, inject: (*injector).swapAddresses},
	{name: "new-addresses", inject: (*injector).changeAddresses},
	{name: "wrong-resolution", inject: (*injector).redirectAddresses},
	{name: "swapped-disks", minTargetCount: 2, inject: (*injector).swapDisks},
	{name: "cloned-disk", damagesData: true, inject: func(i *injector, targets []*machine) func() { return injectIntoEach(targets, i.cloneMachine) }},
	{name: "unmounted-disk", damagesData: true, inject: func(_ *injector, targets []*machine) func() {
		applySteps(targets, (*machine).killNode, (*machine).saveDisk, (*machine).clearDisk, (*machine).startNode)
		return func() { applySteps(targets, (*machine).killNode, (*machine).rollBackDisk, (*machine).startNode) }
	}},
	{name: "full-disk", damagesData: true, inject: func(i *injector, targets []*machine) func() { return injectIntoEach(targets, i.fillDisk) }},
	{name: "other-release", inject: (*injector).changeReleases},
	{name: "interrupted-commands", inject: func(i *injector, _ []*machine) func() {
		return i.repeatUntilHealed(i.selectDelay()*5, func() {
			i.operatorResetCount.Add(1)
			i.operator.ResetConnections()
		})
	}},
	{name: "delayed-commands", inject: func(i *injector, targets []*machine) func() {
		return injectIntoEach(targets, func(m *machine) func() {
			if i.random.IntN(2) == 0 {
				return i.network.CutLink(m.host, operatorHost)
			}
			return i.network.CutLink(operatorHost, m.host)
		})
	}},
}

// rotateField gives each machine the value that the machine shift positions later had.
func rotateField[Value any](machines []*machine, shift int, getField func(*machine) *Value) {
	var values []Value
	for _, m := range machines {
		values = append(values, *getField(m))
	}
	for index, m := range machines {
		*getField(m) = values[(index+shift)%len(machines)]
	}
}

// swapAddresses is permanent. Until the fault is healed, the first target stays down while another has its address.
func (i *injector) swapAddresses(targets []*machine) (heal func()) {
	applySteps(targets, (*machine).killNode)
	rotateField(targets, 1, func(m *machine) *string { return &m.address })
	for _, m := range targets[1:] {
		m.startNode()
		i.sleepUpTo(time.Second)
	}
	return targets[0].startNode
}

// changeAddresses is permanent, and later faults reuse the old addresses. Three addresses of the configuration files keep a node.
func (i *injector) changeAddresses(targets []*machine) (heal func()) {
	return restartAfter((*machine).killNode, func(m *machine) {
		if previous := m.address; !slices.Contains(i.config.Endpoints[:3], previous) {
			m.address = i.allocateAddress()
			i.freeAddresses = append(i.freeAddresses, previous)
		}
	})(i, targets)
}

// redirectAddresses makes the address of each target lead to another node, sometimes of the other cluster.
func (i *injector) redirectAddresses(targets []*machine) (heal func()) {
	return injectIntoEach(targets, func(m *machine) func() {
		other := selectElement(i.random, excludeMachines(i.machines, []*machine{m})...).address
		defer m.process.stack.ResetConnections()
		return i.network.RedirectAddress(m.address, selectElement(i.random, other, other, other, i.selectPeer().config.Endpoints[0]))
	})
}

func (*injector) swapDisks(targets []*machine) (heal func()) {
	applySteps(targets, (*machine).killNode)
	// An empty directory has no owner yet, so another node would adopt it.
	owners := slices.DeleteFunc(slices.Clone(targets), func(m *machine) bool {
		_, err := m.disk.Stat(dataDirectory + "/identity")
		return err != nil
	})
	rotateField(owners, 1, getDisk)
	applySteps(targets, (*machine).allowExit, (*machine).startNode)
	return func() {
		applySteps(targets, (*machine).killNode, (*machine).forbidExit)
		rotateField(owners, len(owners)-1, getDisk)
		applySteps(targets, (*machine).startNode)
	}
}

func getDisk(m *machine) **simdisk.Disk { return &m.disk }

func (m *machine) allowExit()  { m.mayExit.Store(true) }
func (m *machine) forbidExit() { m.mayExit.Store(false) }

// cloneMachine starts a copy of a running machine, which advertises its own address or the original's.
func (i *injector) cloneMachine(original *machine) (heal func()) {
	clone := i.newMachine(original.name)
	clone.host, clone.disk, clone.maxVersion = original.host+"-clone", original.disk.Clone(), original.maxVersion
	clone.advertisedAddress = selectElement(i.random, clone.address, original.address)
	both := []*machine{original, clone}
	applySteps(both, (*machine).allowExit)
	clone.startNode()
	if i.random.IntN(3) == 0 { // The clone of a silent node can take its name.
		defer original.process.stack.Pause()()
		i.sleepUpTo(8 * time.Second)
	}
	return func() {
		applySteps(both, (*machine).killNode, (*machine).forbidExit)
		i.freeAddresses = append(i.freeAddresses, clone.address)
		original.startNode()
	}
}

// fillDisk lets another program take all free space. Only a node that is still starting may exit.
func (*injector) fillDisk(m *machine) (heal func()) {
	m.allowExit()
	m.disk.SetFull(true)
	return func() {
		m.disk.SetFull(false)
		m.restartIfExited()
	}
}

// restartIfExited acts as a service manager after a fault that has entitled the node to exit.
func (m *machine) restartIfExited() {
	time.Sleep(time.Second)
	if m.process.isDetached.Load() {
		m.killNode()
		m.disk.SetFull(false)
		m.startNode()
	}
	m.forbidExit()
}

// changeReleases upgrades or rolls back the targets while the cluster is at version.MinCluster, and otherwise only restarts them.
func (i *injector) changeReleases(targets []*machine) (heal func()) {
	stopNodes(targets)
	return restartAfter(func(m *machine) {
		if i.oldMachine != nil && m != i.oldMachine {
			m.maxVersion = version.MinCluster + version.MaxCluster - m.maxVersion
		}
	})(i, targets)
}

// finishUpgrade does not wait for the last node, so the cluster version rises among the next faults.
func (i *injector) finishUpgrade() {
	i.oldMachine = nil
	for _, m := range i.machines {
		if m.maxVersion < version.MaxCluster {
			i.sleepUpTo(time.Second)
			i.recordFault("upgrade", []*machine{m})
			stopNodes([]*machine{m})
			m.maxVersion = version.MaxCluster
			m.startNode()
		}
	}
}
