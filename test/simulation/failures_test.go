package simulation

import (
	"time"
)

// failures change whether a node runs, what it reaches and what its disk holds.
var failures = []fault{
	{name: "kill", inject: restartAfter((*machine).crashAtDiskOperation, (*machine).killNode, (*machine).saveDisk)},
	{name: "power-loss", inject: restartAfter((*machine).cutPower)},
	{name: "site-power-loss", affectsAll: true, inject: restartAfter((*machine).cutPower)},
	{name: "power-loss-in-write", inject: restartAfter((*machine).crashAtDiskOperation, (*machine).cutPower)},
	{name: "crash-loop", inject: restartAfter(
		(*machine).killNode, (*machine).startNode, (*machine).crashAtDiskOperation,
		(*machine).killNode, (*machine).startNode, (*machine).crashAtDiskOperation, (*machine).cutPower)},
	{name: "restart", inject: func(i *injector, targets []*machine) func() {
		stopNodes(targets)
		return restartAfter((*machine).saveDisk)(i, targets)
	}},
	{name: "empty-disk", damagesData: true, inject: restartAfter((*machine).killNode, (*machine).clearDisk)},
	{name: "older-disk", damagesData: true, inject: restartAfter((*machine).killNode, (*machine).rollBackDisk)},
	{name: "isolation-then-loss", damagesData: true, inject: (*injector).isolateAndClearDisk},
	{name: "pause", inject: func(_ *injector, targets []*machine) func() {
		return injectIntoEach(targets, func(m *machine) func() { return m.process.stack.Pause() })
	}},
	{name: "partition", inject: func(i *injector, targets []*machine) func() {
		return i.partitionMachines(targets, i.selectOtherSide(targets))
	}},
	{name: "one-way-partition", inject: func(i *injector, targets []*machine) func() {
		sides := selectElements(i.random, [][]*machine{targets, i.selectOtherSide(targets)}, 2)
		return i.cutLinks(sides[0], sides[1])
	}},
	{name: "peer-partition", inject: func(i *injector, targets []*machine) func() {
		return i.partitionMachines(selectElement(i.random, targets, i.machines), i.selectPeer().machines)
	}},
	{name: "slow-network", inject: func(i *injector, targets []*machine) func() {
		return injectIntoEach(targets, func(m *machine) func() { return i.network.DelayPackets(m.host, i.selectDelay()) })
	}},
	{name: "connection-resets", inject: func(i *injector, targets []*machine) func() {
		return injectIntoEach(targets, func(m *machine) func() {
			return i.repeatUntilHealed(500*time.Millisecond, m.process.stack.ResetConnections)
		})
	}},
	{name: "slow-log", inject: func(i *injector, targets []*machine) func() {
		return injectIntoEach(targets, func(m *machine) func() {
			m.maxSyncDelay.Store(int64(10 * i.selectDelay()))
			return func() { m.maxSyncDelay.Store(0) }
		})
	}},
	{name: "slow-catalog", inject: func(i *injector, _ []*machine) func() {
		i.catalog.slowdownCount.Add(1)
		return func() { i.catalog.slowdownCount.Add(-1) }
	}},
	{name: "clock-step", inject: (*injector).stepOneClock},
	{name: "crash-after-machine-pause", inject: func(i *injector, targets []*machine) func() {
		resume := i.pauseMachines(targets)
		return func() { // The writers take stamps, and end before they can publish what they know about their clocks.
			resume()
			i.sleepUpTo(10 * time.Millisecond)
			applySteps(targets, (*machine).killNode, (*machine).startNode)
		}
	}},
	{name: "machine-pause", inject: (*injector).pauseMachines},
}

// majorityClockStep can change cluster time, so it excludes the actions that select an instant.
var majorityClockStep = fault{name: "majority-clock-step", minTargetCount: 3, inject: (*injector).stepClocks}

// restartAfter returns an injection that runs steps, which leave the targets down until the fault is healed.
func restartAfter(steps ...func(*machine)) func(*injector, []*machine) func() {
	return func(_ *injector, targets []*machine) func() {
		applySteps(targets, steps...)
		return func() { applySteps(targets, (*machine).startNode) }
	}
}

// crashAtDiskOperation ends the effects of the node just before one of its next writes or syncs,
// if that comes within a second. Most syncs take no virtual time, so a timer would miss them.
func (m *machine) crashAtDiskOperation() {
	crashed, running := make(chan struct{}), m.process
	m.disk.CallBeforeOperation(1+m.cluster.random.IntN(30), func() {
		running.detachFromMachine(0)
		close(crashed)
	})
	select {
	case <-crashed:
	case <-time.After(time.Second):
	}
}

// isolateAndClearDisk loses whatever the targets have stored only among themselves.
func (i *injector) isolateAndClearDisk(targets []*machine) (heal func()) {
	defer i.partitionMachines(targets, excludeMachines(i.machines, targets))()
	i.sleepUpTo(2 * time.Second)
	applySteps(targets, func(m *machine) { m.process.stack.ResetConnections() })
	return restartAfter((*machine).cutPower, (*machine).clearDisk)(i, targets)
}

// selectOtherSide returns the other side of a partition. Sometimes machines remain that reach both sides.
func (i *injector) selectOtherSide(targets []*machine) []*machine {
	others := excludeMachines(i.machines, targets)
	if len(others) == 0 {
		return targets
	}
	return selectElements(i.random, others, selectElement(i.random, len(others), len(others), 1+i.random.IntN(len(others))))
}

func (i *injector) cutLinks(senders, receivers []*machine) (heal func()) {
	i.logEvent("  cutting the links from %v to %v", senders, receivers)
	return injectIntoEach(senders, func(sender *machine) func() {
		return injectIntoEach(receivers, func(receiver *machine) func() { return i.network.CutLink(sender.host, receiver.host) })
	})
}

func (i *injector) partitionMachines(first, second []*machine) (heal func()) {
	healForward, healBackward := i.cutLinks(first, second), i.cutLinks(second, first)
	return func() {
		healForward()
		healBackward()
	}
}

func (i *injector) selectDelay() time.Duration {
	return time.Duration(selectElement(i.random, 3, 30, 300)) * time.Millisecond
}

// repeatUntilHealed calls disturb at random intervals of up to maxInterval.
func (i *injector) repeatUntilHealed(maxInterval time.Duration, disturb func()) (heal func()) {
	stop, random := make(chan struct{}), newRandom(i.random.Uint64())
	go func() {
		for {
			disturb()
			select {
			case <-stop:
				return
			case <-time.After(drawDuration(random, maxInterval)):
			}
		}
	}()
	return func() { stop <- struct{}{} }
}
