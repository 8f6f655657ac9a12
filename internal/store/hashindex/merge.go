package hashindex

import "slices"

const (
	// A run is merged with all newer runs when they have mergeSizeRatio times its
	// entries. Each merge thus moves an entry to a run about 3.5 times as large.
	mergeSizeRatio = 2.5
	// All runs are merged when tombstones and replaced entries exceed a tenth of
	// the live entries. That bounds the directories at 2 bytes per live entry.
	obsoleteDivisor = 10
	// A new merge preempts one in progress that has preemptionRatio times as many entries left. So
	// neither small runs accumulate during a large merge, nor unfinished merges under overload.
	preemptionRatio = 8
	// maxRunCount is about twice the runs of a billion entries when merges keep up.
	maxRunCount = 32
)

// mergePlan replaces runs[start:end] with output and what remains of inputs.
type mergePlan struct {
	start, end int
	output     run
	inputs     []run
}

// planMerge selects a new merge of the newest runs, or the next step of the newest merge in progress.
func planMerge(runs []run, liveCount uint64) (plan mergePlan, isDue bool) {
	var idleCount, selectedCount int
	var newerEntryCount uint64
	for ; idleCount < len(runs) && runs[idleCount].inputCount == 0; idleCount++ {
		entryCount := countEntries(runs[idleCount : idleCount+1])
		if float64(newerEntryCount) >= mergeSizeRatio*float64(entryCount) {
			selectedCount = idleCount + 1
		}
		newerEntryCount += entryCount
	}
	if idleCount < len(runs) {
		end := idleCount + 1 + runs[idleCount].inputCount
		inputs := runs[idleCount+1 : end]
		if selectedCount == 0 || preemptionRatio*countEntries(runs[:selectedCount]) > countEntries(inputs) {
			return mergePlan{start: idleCount, end: end, output: runs[idleCount], inputs: inputs}, true
		}
	} else if newerEntryCount > liveCount+liveCount/obsoleteDivisor && len(runs) > 1 {
		selectedCount = len(runs)
	}
	return mergePlan{end: selectedCount, inputs: runs[:selectedCount]}, selectedCount > 0
}

// Merge merges runs until no merge is due. It commits after each output segment
// and frees the input segments that it has passed, so a merge of any size needs
// little temporary space and resumes after a restart. It calls yield between
// writes, and stops at its error. After an error the index is intact.
func (x *Index) Merge(yield func() error) error {
	for {
		if wasDue, err := x.mergeSegment(yield); err != nil || !wasDue {
			return err
		}
	}
}

// MergeExcessRuns merges one segment per run above maxRunCount. A writer that calls it after
// each Flush slows down gradually when it outpaces Merge, which bounds the cost of lookups.
func (x *Index) MergeExcessRuns(yield func() error) error {
	for range x.GetStatistics().RunCount - maxRunCount {
		if _, err := x.mergeSegment(yield); err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) mergeSegment(yield func() error) (wasDue bool, err error) {
	x.mergeMutex.Lock()
	defer x.mergeMutex.Unlock()
	x.mutex.RLock()
	v, liveCount := x.current, x.flushed.LiveCount
	v.referenceCount.Add(1)
	x.mutex.RUnlock()
	defer v.release()
	plan, isDue := planMerge(v.runs, liveCount)
	if !isDue {
		return false, nil
	}
	source, err := newMergeIterator(nil, plan.inputs, AllPrefixes, plan.end < len(v.runs))
	if err != nil {
		return true, err
	}
	defer source.close()
	if source.isValid {
		written, err := x.writeSegment(source, yield)
		if err != nil {
			return true, err
		}
		plan.output.segments = append(slices.Clip(plan.output.segments), written)
	}
	replacement, obsoleteNames := plan.trimInputs(source)
	x.updateVersion(func(next *version) {
		flushCount := len(next.runs) - len(v.runs)
		next.runs = slices.Replace(next.runs, flushCount+plan.start, flushCount+plan.end, replacement...)
		x.obsoleteNames = append(x.obsoleteNames, obsoleteNames...)
	})
	return true, x.writeManifest()
}

// trimInputs returns the output and the inputs from the position of source, and the segments before that position.
func (p *mergePlan) trimInputs(source *mergeIterator) (runs []run, obsoleteNames []string) {
	if len(p.output.segments) > 0 {
		runs = append(runs, run{segments: p.output.segments})
	}
	for _, input := range p.inputs {
		var remaining run
		if source.isValid {
			remaining.firstPrefix = getPrefix(&source.entry.Hash)
			remaining.segments = input.skipSegments(remaining.firstPrefix)
			runs = append(runs, remaining)
			runs[0].inputCount++
		}
		for _, s := range input.segments[:len(input.segments)-len(remaining.segments)] {
			obsoleteNames = append(obsoleteNames, s.getName())
		}
	}
	return runs, obsoleteNames
}
