// Package faults checks the promises of docs/guarantees.md on real node processes under injected faults.
package faults

import (
	"flag"
	"testing"
	"time"

	"github.com/varve-storage/varve/test/faults/testbed"
)

var (
	faultCount       = flag.Int("faults", 10, "least number of faults in TestRandomFaults, over all clusters")
	gcCycleCount     = flag.Int("gc-cycles", 10, "least number of collections in TestGarbageCollectionUnderFaults, over all clusters")
	replacementCount = flag.Int("replacements", 2, "least number of removed nodes in TestNodeReplacementUnderFaults, over all clusters")
	coldStartCount   = flag.Int("cold-starts", 1, "number of rounds of TestRestartsDuringColdStartAtSwappedAddresses and TestLostDisksWhileAMovedVoterIsReplaced, over all clusters")
	minDuration      = flag.Duration("duration", 0, "least time from the start of the tests to the last round of faults in each campaign")
	clusterCount     = flag.Int("clusters", 1, "number of clusters that share a campaign")
	firstSeed        = flag.Uint64("seed", 1, "seed of the first cluster of a campaign; the others count up from it")
	diskType         = flag.String("disk-type", "", "file system of all scenarios with full disks: tmpfs, ext4 or xfs")
	isFullSize       = flag.Bool("full-size", false, "run the scenarios at full size")
)

func TestMain(m *testing.M) { testbed.RunTests(m) }

var testStartTime = time.Now()

func isWithinMinDuration() bool { return time.Since(testStartTime) < *minDuration }

func selectSize[Size any](reduced, full Size) Size {
	if *isFullSize {
		return full
	}
	return reduced
}
