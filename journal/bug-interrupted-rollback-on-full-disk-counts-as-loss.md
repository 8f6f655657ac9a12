# An interrupted rollback on a full disk counts as a loss (partly open)

Found by a model testing the fixes of the write log, with random power losses, full disks and changes of release. All nodes were rolled back to 0.2.0 on full XFS disks, lost power during that start, and were upgraded again. The attach failed with `log records are lost`. `volume salvage` kept the flushed write.

**Cause.** On a full disk, 0.2.0 deletes an empty log file to make room for `boots`. It does not know the manifest. If it stops before it has stored its boot, the manifest still counts as current, and lists a missing file.

**Fix.** A missing file is no loss if the counts are required and complete, nothing is unreadable or suspended, and every count above zero belongs to a file that was found. The counts include each acknowledged entry, so the missing file had none. A recycled file used to keep its old count until its next commit. Its slot is now cleared before it becomes a spare.

A manifest of only the files with entries was rejected: it needs an update before each file's first commit, also on a full disk.

**Cost.** One more synced page for each recycled file of 1 to 8 MiB, for which a commit may wait. It was not measured.

**Open.** 0.2.0 also deletes a file whose only entries are the empty ones of `OpenSegment`. Its count cannot be told from one of records, and omitting those entries would change the commit path. A file whose recycling was interrupted also keeps its count.

**Test:** `TestDeletedLogFileIsALossOnlyIfItHadEntries`. `TestKnownIssueInterruptedRollbackOnAFullDiskCountsAsALoss` expects its failure.
