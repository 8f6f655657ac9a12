package simulation

import (
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/tools/verify"
)

// scenario is a workload with the faults that it can judge.
type scenario struct {
	name         string
	clusterCount int
	// mayUpgrade lets clusters start at version.MinCluster, at which they move no volume.
	mayUpgrade bool
	run        func(*simulation)
}

var scenarios = []scenario{
	{"history", 2, true, func(s *simulation) {
		s.runUnderFaults(func(config *verify.Config) { config.GCInterval = 10 * time.Second })
	}},
	{"collection", 2, true, func(s *simulation) {
		s.runUnderFaults(func(config *verify.Config) {
			// Many of these contents are garbage at any time, so writes keep reviving blocks that a collection is about to delete.
			config.Retention, config.SharedContentCount, config.GCInterval = 5*time.Second, 200, 500*time.Millisecond
		})
	}},
	{"failover", 2, true, func(s *simulation) {
		s.runUnderFaults(func(config *verify.Config) {
			config.Actions, config.GCInterval = []string{"failover", "reattach", "resize"}, 10*time.Second
		}, majorityClockStep)
	}},
	{"many-volumes", 2, true, func(s *simulation) {
		s.runUnderFaults(func(config *verify.Config) {
			config.VolumeCount, config.RequestRate, config.ActionInterval = 40, 2, 15*time.Second
			config.Retention, config.GCInterval = 30*time.Second, 5*time.Second
		})
	}},
	{"catalog-restore", 3, false, (*simulation).runCatalogRestores},
	{"log-damage", 1, false, (*simulation).runLogDamage},
	{"standby", 2, false, (*simulation).runStandbys},
	{"client-only", 2, false, (*simulation).runClientNodes},
}

func (s *simulation) selectScenario() scenario {
	if s.scenario == "" {
		return scenarios[s.seed%uint64(len(scenarios))]
	}
	index := slices.IndexFunc(scenarios, func(candidate scenario) bool { return candidate.name == s.scenario })
	if index < 0 {
		s.failRun("there is no scenario %q", s.scenario)
	}
	return scenarios[index]
}

func (s *simulation) runUnderFaults(configure func(*verify.Config), extraKinds ...fault) {
	operated, steady := s.newWorkload("operated"), s.newWorkload("steady")
	configure(&operated.config)
	configure(&steady.config)
	// A writer without operator actions has long log tails, and must outlast every fault.
	steady.config.Actions, steady.config.VolumeCount, steady.config.RequestRate, steady.config.GCInterval = nil, 2, 20, 0
	finishOperated, finishSteady := operated.startRun(), steady.startRun()
	time.Sleep(drawDuration(s.random, 2*time.Second)) // The first faults should also meet data.
	s.runOnClusters(func(c *cluster) { c.newInjector(extraKinds...).runRounds() })
	s.countChecks(finishOperated())
	s.countChecks(finishSteady())
}
