package hashindex

import "slices"

const (
	// A run is merged with all newer runs when they have mergeSizeRatio times its
	// entries. Each merge thus moves an entry to a run about 3.5 times as large.
	mergeSizeRatio = 2.5
	// All runs are merged when tombstones and replaced entries exceed a tenth of
	// the live entries. That bounds the directories at 2 bytes per live entry.
	obsoleteDivisor = 10
)

// mergePlan replaces runs[start:end] with output and what remains of inputs.
type mergePlan struct {
	start, end int
	output     run
	inputs     []run
}

// planMerge prefers a new merge of the newest runs to the next step of a merge
// in progress, so a large merge does not let small runs accumulate.
func planMerge(runs []run, liveCount uint64) (plan mergePlan, isDue bool) {
	var idleCount, selectedCount int
	var newerEntryCount uint64
	for ; idleCount < len(runs) && runs[idleCount].inputCount == 0; idleCount++ {
		entryCount := runs[idleCount].countEntries()
		if float64(newerEntryCount) >= mergeSizeRatio*float64(entryCount) {
			selectedCount = idleCount + 1
		}
		newerEntryCount += entryCount
	}
	if idleCount == len(runs) && newerEntryCount > liveCount+liveCount/obsoleteDivisor && len(runs) > 1 {
		selectedCount = len(runs)
	}
	switch {
	case selectedCount > 0:
		return mergePlan{end: selectedCount, inputs: runs[:selectedCount]}, true
	case idleCount < len(runs):
		end := idleCount + 1 + runs[idleCount].inputCount
		return mergePlan{start: idleCount, end: end, output: runs[idleCount], inputs: runs[idleCount+1 : end]}, true
	}
	return mergePlan{}, false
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
