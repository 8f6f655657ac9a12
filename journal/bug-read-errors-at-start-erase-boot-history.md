# Read errors at a start erased the boot history permanently

Found by a model testing the core under faults, from the code. Three nodes could not read their log files for 30 s at a start. Every attach then failed with `log records are lost`, also after a restart with all files readable.

**Cause.** The start treated an I/O error like corruption, and emptied `boots`. A later start loaded the records again, but nothing showed that they were complete.

**Fix.** If I/O errors are the only cause, the start keeps the history and the names of those files in `boots.suspended`. The start that has read the last of them restores the history. Corruption, a [bad sector](bug-zeroed-bad-sectors-restore-boot-history.md), a deleted file or any other loss of `boots` in between discards it.

At first that needed a restart. Now the running node repeats the reads. It indexes a file that has become readable, copies its batches to other files, updates the suspension or the history, and only then deletes the file, so a crash at any step loses nothing. Renaming the file back was rejected: a crash between that and the history's write would lose the history. Failing the start would let one bad sector keep a node down.

**Open.** The history stays lost if `boots` or `boots.suspended` is unreadable at a further start, or if the disk is full or the node crashes while a start stores or restores it.
No fix was built. An unreadable suspension would have to be kept and chained to the next one, with the files that were deleted in between, and a full disk needs a spare file like `boots.spare`.
A mistake there would hide a loss, whereas this limit only reports a false one.

**Cost:** two more file names, which older releases ignore.

**Test:** `TestHistoryIsRestoredOnceAllFilesAreReadable`, `TestHistoryIsNotRestoredAfterALoss`, `TestFileThatWasUnreadableAtTheStartCountsAgainWithoutARestart`, `TestFileThatBecomesReadableWithCorruptionRemainsALoss`, `TestPowerLossAtAnyStepOfAReloadLosesNothing`, `TestKnownIssueHistoryIsLostWithoutAUsableSuspensionFile`.
