# A group snapshot fails after a corrected clock step

Found by a model testing the core with a record check. After a forward step and its correction, `snapshot create --selector` of the present fails until cluster time has passed the stamps of the step. Only some volumes get the snapshot.

**Cause.** The first snapshot's time is the instant for the other volumes. For a volume with a stamp from the step it lies in the future, and the true present is ambiguous.

**Open.** Only the [wrong result of a repetition](group-snapshot-mixes-instants-after-clock-step.md) is fixed. Two changes were considered, and neither was built. A snapshot of each volume's own present has no common instant.
The true present selects no state of a volume whose stamps cannot fall back. Until then, stop the writers and snapshot each volume by name.

**Test.** `TestKnownIssueGroupSnapshotFailsAfterACorrectedClockStep`.
