// Command tieredruns compares two merge policies that the time index does not
// use: tiered runs, and leveled runs that are merged whole. It keeps real sorted
// runs of block indexes in memory over a fully populated base, without hashes or
// I/O, and counts the extents that each checkpoint adds and the runs that each
// lookup searches. journal/index-merge-policy.md has the results.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/varve-storage/varve/experiments/internal/indexload"
)

const (
	blockCount         = 1 << 29 // 2 TiB
	checkpointInterval = 1 << 16
	sizeRatio          = 8
	// maxRunExtents is the size of all runs at which they are merged into the
	// base. The time index keeps about as many extents above its base.
	maxRunExtents = blockCount / 4
	leafCapacity  = 256
	// extentBytes and recordBytes are the mean stored sizes of an extent and of a timeline record.
	extentBytes, recordBytes = 34.7, 43
	lookupsPerCheckpoint     = 100
)

// run is a sorted set of block indexes. A stack of runs has the newest last.
type run []uint32

// policy returns how many of the newest runs to merge into one, after flush number flushCount.
type policy func(runs []run, flushCount int) int

// selectTiered merges sizeRatio runs of one tier into one run of the next.
func selectTiered(_ []run, flushCount int) int {
	count := 1
	for ; flushCount%sizeRatio == 0; flushCount /= sizeRatio {
		count += sizeRatio - 1
	}
	return count
}

// selectLeveled keeps at most one run in each size class.
func selectLeveled(runs []run, _ int) int {
	count, size := 1, len(runs[len(runs)-1])
	for ; count < len(runs) && getSizeClass(len(runs[len(runs)-1-count])) <= getSizeClass(size); count++ {
		size += len(runs[len(runs)-1-count])
	}
	return count
}

func getSizeClass(extentCount int) (class int) {
	for limit := checkpointInterval * sizeRatio; extentCount >= limit; limit *= sizeRatio {
		class++
	}
	return class
}

func mergeRuns(runs []run) (merged run) {
	for _, older := range slices.Backward(runs) {
		newer := merged
		merged = make(run, 0, len(older)+len(newer))
		for len(older) > 0 && len(newer) > 0 {
			next := min(older[0], newer[0])
			if merged = append(merged, next); older[0] == next {
				older = older[1:]
			}
			if newer[0] == next {
				newer = newer[1:]
			}
		}
		merged = append(append(merged, older...), newer...)
	}
	return merged
}

// countBaseExtents returns the extents in the base leaves that merging runs into the base rewrites.
func countBaseExtents(runs []run) int {
	return leafCapacity * len(slices.CompactFunc(mergeRuns(runs), func(a, b uint32) bool { return a/leafCapacity == b/leafCapacity }))
}

func countExtents(runs []run) (total int) {
	for _, r := range runs {
		total += len(r)
	}
	return total
}

// countSearchedRuns returns the runs, the base included, that a lookup searches until it finds target.
func countSearchedRuns(runs []run, target uint32) int {
	for i, r := range slices.Backward(runs) {
		if _, isFound := slices.BinarySearch(r, target); isFound {
			return len(runs) - i
		}
	}
	return len(runs) + 1
}

func simulatePolicy(selectMerge policy, selectBlock func() uint64, checkpointCount int) string {
	var runs []run
	var flushCount, writtenExtents, searchedRuns, maxRunCount int
	random := rand.New(rand.NewPCG(2, 0))
	for range checkpointCount {
		flushed := make(run, checkpointInterval)
		for i := range flushed {
			flushed[i] = uint32(selectBlock())
		}
		slices.Sort(flushed)
		runs = append(runs, slices.Compact(flushed))
		if flushCount++; countExtents(runs) >= maxRunExtents {
			writtenExtents += countBaseExtents(runs)
			runs, flushCount = nil, 0
		} else {
			first := len(runs) - selectMerge(runs, flushCount)
			runs = slices.Replace(runs, first, len(runs), mergeRuns(runs[first:]))
			writtenExtents += len(runs[first])
		}
		maxRunCount = max(maxRunCount, len(runs)+1)
		for range lookupsPerCheckpoint {
			searchedRuns += countSearchedRuns(runs, random.Uint32N(blockCount))
		}
	}
	return fmt.Sprintf("%.0f bytes per write; a uniform lookup searches %.1f runs on average and %d at most, the base included",
		recordBytes+extentBytes*float64(writtenExtents)/float64(checkpointCount*checkpointInterval),
		float64(searchedRuns)/float64(checkpointCount*lookupsPerCheckpoint), maxRunCount)
}

func main() {
	checkpointCount := flag.Int("checkpoints", 4608, "number of checkpoints of 65,536 writes")
	shape := flag.String("shape", "database", "write traffic: database or uniform")
	flag.Parse()
	for _, candidate := range []struct {
		name        string
		selectMerge policy
	}{{"leveled", selectLeveled}, {"tiered", selectTiered}} {
		selectBlock, err := indexload.NewGenerator(*shape, blockCount, 1)
		if err != nil {
			fmt.Fprintln(os.Stderr, "tieredruns:", err)
			os.Exit(2)
		}
		fmt.Printf("%s, %s: %s\n", *shape, candidate.name, simulatePolicy(candidate.selectMerge, selectBlock, *checkpointCount))
	}
}
