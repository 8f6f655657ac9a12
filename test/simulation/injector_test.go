package simulation

import (
	"slices"
	"strings"
	"time"

	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/service/config"
)

const (
	// maxDamagedCount is the number of machines whose data may be lost at one time.
	maxDamagedCount = 2
	faultsPerRound  = 7
	// maxOverlapCount is the number of faults that may be in effect in one cluster.
	maxOverlapCount = 3
)

// fault is one kind of failure or mistake.
type fault struct {
	name string
	// damagesData restricts the targets to the machines that the round may damage.
	damagesData bool
	// affectsAll selects all machines, so the fault starts only while no other is in effect.
	affectsAll bool
	// minTargetCount defaults to one.
	minTargetCount int
	inject         func(i *injector, targets []*machine) (heal func())
}

// injector injects the faults of one cluster. Any number of its nodes may be down, paused or unreachable.
type injector struct {
	*cluster
	enabledKinds  []fault
	injectedCount int
	// damageable holds the machines that may lose data in this round.
	damageable []*machine
	// hasLatentDamage is set while the cluster cannot know that it has lost copies.
	hasLatentDamage bool
	// hasClientFailure is set while a clientFailure is in effect.
	hasClientFailure bool
	// oldMachine, unless nil, keeps the cluster at version.MinCluster.
	oldMachine *machine
}

// newInjector enables the kinds of the -kinds flag. Without it, extraKinds get a quarter of the draws. Half of the
// injectors enable only a few other kinds, because some states need one kind to repeat without another that resets them.
func (c *cluster) newInjector(extraKinds ...fault) *injector {
	kinds := slices.Concat(failures, diskFaults, mistakes, extraKinds)
	drawn := selectElements(c.random, kinds, selectElement(c.random, 6, len(kinds)))
	i := &injector{cluster: c, enabledKinds: append(drawn, slices.Repeat(extraKinds, len(drawn)/3)...)}
	if c.kinds != "" {
		i.enabledKinds = nil
		for name := range strings.SplitSeq(c.kinds, ",") {
			index := slices.IndexFunc(kinds, func(kind fault) bool { return kind.name == name })
			if index < 0 {
				c.failRun("the scenario has no fault of kind %q", name)
			}
			i.enabledKinds = append(i.enabledKinds, kinds[index])
		}
	}
	if c.initialVersion < version.MaxCluster {
		i.oldMachine = selectElement(c.random, c.machines...)
	}
	return i
}

// runRounds injects this cluster's share of the faults. An upgrade ends after half of them.
func (i *injector) runRounds() {
	for targetCount := i.faultCount / len(i.clusters); i.injectedCount < targetCount; {
		i.runRound()
		if i.oldMachine != nil && i.injectedCount >= targetCount/2 {
			i.finishUpgrade()
		}
	}
}

// runRound injects and heals faults without waiting for recovery in between. The cluster
// must then become healthy by itself, and survive the loss of two disks at that instant.
func (i *injector) runRound() {
	i.damageable, i.hasLatentDamage = selectElements(i.random, i.machines, maxDamagedCount), false
	var replaced []*machine
	if len(i.machines) > config.VoterCount && i.kinds == "" && i.random.IntN(3) == 0 && i.damageable[0] != i.oldMachine {
		replaced = i.damageable[:1]
	}
	finishReplacement := injectIntoEach(replaced, i.startReplacement)
	for endCount := i.injectedCount + faultsPerRound; i.injectedCount < endCount; {
		i.runFault(replaced, maxOverlapCount)
		i.sleepUpTo(selectElement(i.random, time.Second, time.Second, time.Second, 5*time.Second)) // A start can take over 2 s.
	}
	finishReplacement()
	i.finishRestoredDrains()
	i.waitUntilHealthy()
	if !i.hasLatentDamage && i.isEnabled("hung-disk") {
		i.serveWithHungDisks()
		i.waitUntilHealthy()
	}
	if !i.hasLatentDamage {
		targets := selectElements(i.random, i.machines, maxDamagedCount)
		i.recordFault("loss-when-healthy", targets)
		applySteps(targets, (*machine).cutPower, (*machine).clearDisk, (*machine).startNode)
		i.waitUntilHealthy()
	}
	i.retryUntilSuccess("scrub cluster "+i.name, i.scrubOnce)
	i.waitUntilHealthy()
}

// runFault injects a fault into machines that are not busy, sometimes overlaps it with others, and heals it.
func (i *injector) runFault(busy []*machine, overlapCount int) {
	kind, candidates := selectElement(i.random, i.enabledKinds...), i.machines
	if kind.damagesData {
		candidates = i.damageable
	}
	minCount := max(1, kind.minTargetCount)
	if kind.affectsAll {
		minCount = len(i.machines)
	}
	targets := selectElements(i.random, excludeMachines(candidates, busy), max(minCount, selectElement(i.random, 1, 1, 1, 2, 2, 2, 3, len(i.machines))))
	if len(targets) < minCount {
		return
	}
	i.recordFault(kind.name, targets)
	heal := kind.inject(i, targets)
	// The longest faults outlast the failure detector and the timeout of connections.
	i.sleepUpTo(time.Duration(selectElement(i.random, 0, 20, 200, 500, 1000, 1000, 2000, 4000, 6000, 15000)) * time.Millisecond)
	if overlapCount > 1 && i.random.IntN(2) == 0 {
		i.runFault(slices.Concat(busy, targets), overlapCount-1)
	}
	heal()
	i.logEvent("cluster %s: healed %s %v", i.name, kind.name, targets)
}

func (i *injector) isEnabled(kindName string) bool {
	return slices.ContainsFunc(i.enabledKinds, func(kind fault) bool { return kind.name == kindName })
}

func (i *injector) recordFault(kindName string, targets []*machine) {
	i.injectedCount++
	i.addCount("faults", 1)
	i.addCount("faults of kind "+kindName, 1)
	i.logEvent("cluster %s: fault %d: %s %v", i.name, i.injectedCount, kindName, targets)
}

func (i *injector) sleepUpTo(limit time.Duration) { time.Sleep(drawDuration(i.random, limit)) }

func excludeMachines(machines, excluded []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return slices.Contains(excluded, m) })
}

// injectIntoEach returns the function that heals all targets.
func injectIntoEach(targets []*machine, inject func(*machine) (heal func())) (heal func()) {
	var heals []func()
	for _, m := range targets {
		heals = append(heals, inject(m))
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}
