# Read errors at a start erased the boot history permanently

Reversed by [A log that proves its own end](../self-proving-log.md).

Found by a model testing the core under faults, from the code. Three nodes could not read their log files for 30 s at a start. Every attach then failed with `log records are lost`, also after a restart with all files readable.

**Cause.** The start treated an I/O error like corruption, and emptied `boots`. A later start loaded the records again, but nothing showed that they were complete.

**Fix.** If I/O errors are the only cause, the start keeps the history and the names of those files in `boots.suspended`. The start that has read the last of them restores the history. Corruption, a [bad sector](zeroed-bad-sectors-restore-boot-history.md), a deleted file or any other loss of `boots` in between discards it.

At first that needed a restart. Now the running node repeats the reads. It indexes a file that has become readable, copies its batches to other files, updates the suspension or the history, and only then deletes the file, so a crash at any step loses nothing. Renaming the file back was rejected: a crash between that and the history's write would lose the history. Failing the start would let one bad sector keep a node down.

The history still stayed lost if the disk was full, or if `boots` or `boots.suspended` was unreadable at a further start. A full disk now uses one of three reserve files.
An unreadable suspension is kept under another name. A new one lists it, and records the files and entry counts that are loaded until both can be merged.
The merge drops the earlier boots if they do not directly precede the later ones, or if a file is missing or shorter than its count.

**Limit.** A node that crashes while its start stores or restores the suspension still loses its history. So does one whose reserve files are used up or too small on a full disk. Neither hides a loss. These tests expect their failure: `TestKnownIssueCrashDuringAStartLosesTheSuspendedHistory`, `TestKnownIssueFullDiskWithoutReserveFilesLosesTheSuspendedHistory`.

**Cost:** more files, with 96 KiB of reserve, which older releases ignore.

**Test:** `TestHistoryIsRestoredOnceAllFilesAreReadable`, `TestHistoryIsNotRestoredAfterALoss`, `TestFileThatWasUnreadableAtTheStartCountsAgainWithoutARestart`, `TestFileThatBecomesReadableWithCorruptionRemainsALoss`, `TestPowerLossAtAnyStepOfAReloadLosesNothing`, `TestHistoryIsRestoredWithoutAUsableSuspensionFile`, `TestUnreadSuspensionHidesNoLoss`.

## A fix that was undone

`151d5b9` kept the suspension through a crashed start and without reserve files. It passed 475 node power losses. A model testing that fix, together with `bb39991` and `e0b4f6c`, then ran 568 random
sequences of starts with read errors, full disks, crashes and damaged files. False losses fell from 168 to 47, but undetected real losses rose from 3 to 11.
The likely cause is that the erased history had hidden [gaps in the detection](deleted-log-file-without-manifest-is-not-detected.md). An undetected loss is worse than a false one, so all three commits were undone.
