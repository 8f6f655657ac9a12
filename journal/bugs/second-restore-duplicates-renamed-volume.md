# A second catalog restore gave a recovered name two owners

Found by a model testing the operator's tools. A restore renamed `v` to `v-MOVE_ID`, because its destination was destroyed. That volume moved to a third cluster. A second restore from the same backup created `v-MOVE_ID` again, and both clusters acknowledged writes under that name. No data was lost.

**Cause.** A restore collects claims only for a volume's own name, and every recovery derives the same `NAME-MOVE_ID`. An arrival that keeps its recovered name because another volume has its own had the same defect.

**Fix.** `selectRecoveredName` looks for a departure under the recovered name, in the merged moves and in those that only the nodes have recorded. If there is one, the suffix is a hash of the restore's time and the volume's ID. The copy is not removed: the moved volume may descend from an older backup.

**Cost.** A copy remains for the operator to delete. No format or protocol changes. The name is still reused if neither a peer nor a node has a record of its departure.

**Test:** `TestRestoreDoesNotReuseARecoveredNameThatHasMovedAway`, for both kinds of recovered name, with and without a restore of the third cluster. The case on real processes passed in 3 of 3 runs.
