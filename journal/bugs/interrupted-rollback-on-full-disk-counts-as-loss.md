# An interrupted rollback on a full disk counts as a loss (open)

Reversed by [A log that proves its own end](../self-proving-log.md).

Found by a model testing the fixes of the write log, with random power losses, full disks and changes of release. All nodes were rolled back to 0.2.0 on full XFS disks, lost power during that start, and were upgraded again. The attach failed with `log records are lost`. `volume salvage` kept the flushed write.

**Cause.** On a full disk, 0.2.0 deletes an empty log file to make room for `boots`. It does not know the manifest. If it stops before it has stored its boot, the manifest still counts as current, and lists a missing file.

**Why it is open.** Two fixes were considered, and neither was built.

- Accepting a missing file if the counts show no missing entries does not cover it: a recycled file keeps its old count until its next commit.
- A manifest of only the files with entries needs a synced update between the activation of each file and its first commit, also on a full disk. That changes the commit path, for a fault that hides no loss and must occur on three nodes at once.

**Test:** `TestKnownIssueInterruptedRollbackOnAFullDiskCountsAsALoss` expects its failure.

`e0b4f6c` accepted a missing file that the counts proved empty. It was [undone](read-errors-at-start-erase-boot-history.md#a-fix-that-was-undone) with the commit that it builds on, and was not tested alone.
