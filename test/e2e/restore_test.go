package e2e

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestRestoresAndClonesAreExactPrefixes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	random := rand.New(rand.NewPCG(1, 2))
	attachOnRandomNode := func(name string) harness.Attachment {
		return cluster.AttachVolume(t, name, "--node", allNodes[random.IntN(len(allNodes))])
	}
	cluster.CreateVolume(t, "source", harness.WorkloadSize)
	workload := harness.StartWorkload(t, attachOnRandomNode("source"), 1)
	startTime := time.Now()
	drawInstant := func(end time.Time) time.Time {
		return startTime.Add(time.Duration(random.Int64N(int64(end.Sub(startTime)))))
	}

	// At least 24,000 requests make more than 65,536 history entries, the largest checkpoint interval.
	clones := map[string]time.Time{}
	for index := range 16 {
		workload.WaitForWrites(t, 1500)
		name, instant := fmt.Sprintf("clone-%d", index), time.Now()
		if index%2 == 0 { // The other instants are in the part of the log that is not yet published.
			instant = drawInstant(instant)
		}
		cluster.Run(t, "volume", "clone", "source", name, "--at", harness.FormatTime(instant))
		clones[name] = instant
	}

	// The first restore fences the running workload. Later ones move backward and forward in time.
	endTime := time.Now()
	for range 12 {
		instant := drawInstant(endTime)
		cluster.Run(t, "volume", "restore", "source", "--force", "--to", harness.FormatTime(instant))
		require.Error(t, workload.Stop(t))
		workload.RequirePrefix(t, attachOnRandomNode("source"), instant)
	}
	cluster.Run(t, "volume", "restore", "source", "--force", "--to", harness.FormatTime(endTime))
	workload.RequirePrefix(t, attachOnRandomNode("source"), endTime)
	for name, instant := range clones {
		workload.RequirePrefix(t, attachOnRandomNode(name), instant)
	}
}
