//go:build defects

package simulation

import (
	"bytes"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/defect"
)

const (
	// A defect must be found within maxDefectSeedCount seeds of defectFaultCount faults.
	maxDefectSeedCount = 25
	defectFaultCount   = 16
)

// detectionPattern matches the failures that show a wrong result, and no panic.
var detectionPattern = regexp.MustCompile(failurePrefix + `.*(promise was violated|has lost)`)

// defectCases has the seeded defects within reach, each with the scenario and the kinds of fault that expose it soonest.
var defectCases = []struct {
	defect          defect.Name
	scenario, kinds string
}{
	{defect.SkipIdentityCheck, "history", "swapped-addresses"},
	{defect.SkipIdentityCheck, "history", "wrong-resolution"},
	{defect.AcknowledgeAtTwoCopies, "history", "isolation-then-loss"},
	{defect.SkipLogSync, "history", "site-power-loss"},
	{defect.SkipPackSync, "history", "site-power-loss"},
	{defect.SkipSeal, "failover", "partition,slow-catalog"},
	{defect.SkipLease, "failover", "partition"},
	{defect.SkipSerialReadLease, "failover", "partition"},
	{defect.RestoreOffByOne, "history", "slow-log"},
	{defect.HandOffToOneOwner, "history", "partition"},
	{defect.IgnorePins, "collection", "slow-log"},
	{defect.SkipFloorCheck, "collection", "slow-catalog,slow-network"},
	{defect.SkipFloorRaise, "collection", "slow-catalog,slow-network"},
	{defect.SkipStampRaise, "collection", "slow-catalog,slow-network"},
	{defect.ReadRootsBeforeFloor, "collection", "slow-catalog"},
	{defect.IgnoreGCHolds, "collection", "slow-log,kill"},
	{defect.SweepCurrentGeneration, "collection", "slow-network"},
	{defect.AbortWithoutRefusal, "history", "peer-partition,slow-network"},
	{defect.HydrateWithoutStamp, "collection", "peer-partition,slow-network"},
	{defect.ReleaseWithoutHistory, "history", "slow-log"},
}

func TestSimulationCatchesSeededDefects(t *testing.T) {
	for _, test := range defectCases {
		t.Run(string(test.defect), func(t *testing.T) {
			t.Parallel()
			for index := range uint64(maxDefectSeedCount) {
				selected := options{seed: *firstSeed + index, faultCount: defectFaultCount, scenario: test.scenario, kinds: test.kinds}
				if result := runSubprocess(t, selected, "VARVE_DEFECT="+string(test.defect)); result.err != nil {
					require.Regexp(t, detectionPattern, string(result.output))
					count := int(index)*defectFaultCount + bytes.Count(result.readLastLines(eventsFileName, 1<<20), []byte(": fault "))
					t.Logf("%s after about %d faults: %.300s", test.defect, count, result.output)
					return
				}
			}
			t.Fatalf("%d seeds did not find the defect", maxDefectSeedCount)
		})
	}
}
