# A resumed restore rolled back a restored volume

Found by a model testing history and GC. One volume was restored alone, then with its group, and then used. Repeating the interrupted group command rolled it back.

**Cause.** A restore without writes since an equal one keeps the earlier undo time, which was also the only evidence of a plan's progress.

**Fix.** The record has the time and plan of the last execution, separately from the undo time.

**Cost:** optional fields in the last restore, which an older node drops.

**Test:** `TestRestorePlanCountsAVolumeThatWasAtItsInstantBefore`.
