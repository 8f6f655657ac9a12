// Package e2e tests the varve binary against clusters of real node processes.
package e2e

import (
	"flag"
	"runtime"
	"strconv"
	"testing"

	"github.com/varve-storage/varve/test/e2e/harness"
)

// coresPerTest keeps the package from saturating the machine. Each node of `dev up` has its own session, and the kernel's
// autogroups share the cores equally among sessions. So busy nodes would starve the commands, and the tests of all other packages.
const coresPerTest = 3

func TestMain(m *testing.M) {
	// This replaces the default, because the command line is parsed later.
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0)/coresPerTest, 2))); err != nil {
		panic(err)
	}
	harness.RunTests(m)
}

// runOnSharedCluster runs tests that inject no fault in parallel on one cluster.
func runOnSharedCluster(t *testing.T, tests map[string]func(*testing.T, *harness.Cluster)) {
	cluster := harness.StartCluster(t)
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster)
		})
	}
}
