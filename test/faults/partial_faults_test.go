package faults

import (
	"testing"
	"time"

	"github.com/varve-storage/varve/internal/tools/verify"
	"github.com/varve-storage/varve/test/faults/testbed"
)

func TestPartialFaults(t *testing.T) {
	t.Parallel()
	runCampaign(t, [2]int{7, 5}, *faultCount/2, func(t *testing.T, cluster *testbed.Cluster, config verify.Config, faultCount int) {
		config.GCInterval = 10 * time.Second
		config.AttemptTimeout = 500 * time.Millisecond // The abandoned attempts reach a partly working node late.
		injector := cluster.NewInjector(config.Seed)
		injector.UsePartialFaults()
		runRandomFaults(t, cluster, injector, config, faultCount)
	})
}
