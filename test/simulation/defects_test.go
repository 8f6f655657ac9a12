//go:build defects

package simulation

import (
	"flag"
	"regexp"
	"slices"
	"testing"

	"github.com/varve-storage/varve/internal/base/defect"
)

var checksAllDefects = flag.Bool("all-defects", false, "also search for the seeded defects that take more than a few seconds to find")

const (
	// A defect must be found within maxDefectSeedCount seeds of defectFaultCount faults.
	maxDefectSeedCount = 100
	defectFaultCount   = 16
)

// detectionPattern matches the failures that prove a wrong result. A timeout or a panic does not count.
var detectionPattern = regexp.MustCompile(failurePrefix + `.*(promise was violated|has lost).*`)

// defectCase has the scenario and the kinds of fault that expose a defect soonest.
type defectCase struct {
	defect          defect.Name
	scenario, kinds string
}

var quickDefectCases = []defectCase{
	{defect.SkipIdentityCheck, "history", "swapped-addresses"},
	{defect.AcknowledgeAtTwoCopies, "history", "isolation-then-loss"},
	{defect.SkipLogSync, "history", "site-power-loss"},
	{defect.SkipPackSync, "history", "site-power-loss"},
	{defect.RestoreOffByOne, "history", "slow-log"},
	{defect.HandOffToOneOwner, "history", "partition"},
	{defect.IgnorePins, "collection", "slow-log"},
	{defect.SkipStampRaise, "collection", "slow-catalog,slow-network"},
	{defect.SweepCurrentGeneration, "collection", "slow-network"},
	{defect.SkipPutHedge, "history", "hung-disk"},
	{defect.AbortWithoutRefusal, "catalog-restore", "peer-partition"},
	{defect.ReleaseWithoutHistory, "history", "slow-log"},
}

var slowDefectCases = []defectCase{
	{defect.SkipIdentityCheck, "history", "wrong-resolution"},
	{defect.SkipSeal, "failover", "partition,slow-catalog"},
	{defect.SkipConfirmation, "failover", "partition"},
	{defect.SkipReadConfirmation, "failover", "machine-pause"},
	{defect.SkipTimestampCheck, "history", "crash-after-machine-pause"},
	{defect.TakeDamageAsTornCommit, "log-damage", ""},
	{defect.SkipFloorCheck, "collection", "slow-catalog,slow-network"},
	{defect.SkipFloorRaise, "collection", "slow-catalog,slow-network"},
	{defect.ReadRootsBeforeFloor, "collection", "slow-catalog"},
	{defect.IgnoreGCHolds, "collection", "slow-log,kill"},
	{defect.HydrateWithoutStamp, "collection", "peer-partition,slow-network"},
}

func TestSimulationCatchesSeededDefects(t *testing.T) {
	cases := quickDefectCases
	if *checksAllDefects {
		cases = slices.Concat(cases, slowDefectCases)
	}
	for _, test := range cases {
		t.Run(string(test.defect), func(t *testing.T) {
			t.Parallel()
			selected := options{faultCount: defectFaultCount, scenario: test.scenario, kinds: test.kinds, extraFlags: []string{"-recovery-timeout=40s"}}
			for index := range uint64(maxDefectSeedCount) {
				selected.seed = *firstSeed + index
				result := runSubprocess(t, selected, "VARVE_DEFECT="+string(test.defect))
				if detection := detectionPattern.Find(result.output); detection != nil {
					t.Logf("%s was found by seed number %d: %.300s", test.defect, index+1, detection)
					return
				}
			}
			t.Fatalf("%d seeds did not find the defect", maxDefectSeedCount)
		})
	}
}
