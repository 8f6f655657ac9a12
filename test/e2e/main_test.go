// Package e2e tests the varve binary against clusters of real node processes.
package e2e

import (
	"testing"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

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
