# Read errors at a start erased the boot history permanently

Found by a model testing the core under faults, from the code. Three nodes could not read their log files for 30 s at a start. Every attach then failed with `log records are lost`, also after a restart with all files readable.

**Cause.** The start treated an I/O error like corruption, and emptied `boots`. A later start loaded the records again, but nothing showed that they were complete.

**Fix.** If I/O errors are the only cause, the start keeps the history and the names of those files in `boots.suspended`. The start that has read the last of them restores the history. Corruption, a [bad sector](bug-zeroed-bad-sectors-restore-boot-history.md), a deleted file or any other loss of `boots` in between discards it.

At first that needed a restart. Now the running node repeats the reads. It indexes a file that has become readable, copies its batches to other files, updates the suspension or the history, and only then deletes the file, so a crash at any step loses nothing. Renaming the file back was rejected: a crash between that and the history's write would lose the history. Failing the start would let one bad sector keep a node down.

The history still stayed lost if the disk was full, or if `boots` or `boots.suspended` was unreadable at a further start. A full disk now uses one of three reserve files.
An unreadable suspension is kept under another name. A new one lists it, and records the files and entry counts that are loaded until both can be merged.
The merge drops the earlier boots if they do not directly precede the later ones, or if a file is missing or shorter than its count.

A crash during a start also lost the history, in four intervals. Now:

- A start replaces `boots` instead of removing it first. Unreadable metadata files get their `.unread` names as hard links.
- A suspension whose boots end with the stored history is from an interrupted start. Its earlier part stays valid.
- A listed log file that has its ordinary name is checked like any other. That does not apply after an older release has run, which can reuse the number of a deleted file.
- An ended suspension is removed only after the history is stored.

Without reserve files, a full disk uses an empty log file for the suspension.

**Limit.** A crash can still lose the history if that start or the next cannot read `boots` or a suspension either. A later merge cannot tell a renamed log file from a new one with its number. A full disk with neither reserve files nor an empty log file loses it too, as does one without reserve files whose counts are unreadable. None of these hides a loss. These tests expect their failure: `TestKnownIssueCrashWithAnUnreadSuspensionLosesItsHistory`, `TestKnownIssueFullDiskWithoutUnusedFilesLosesTheSuspendedHistory`.

**Cost:** more files, with 96 KiB of reserve, which older releases ignore.

**Test:** `TestHistoryIsRestoredOnceAllFilesAreReadable`, `TestHistoryIsNotRestoredAfterALoss`, `TestFileThatWasUnreadableAtTheStartCountsAgainWithoutARestart`, `TestFileThatBecomesReadableWithCorruptionRemainsALoss`, `TestPowerLossAtAnyStepOfAReloadLosesNothing`, `TestHistoryIsRestoredWithoutAUsableSuspensionFile`, `TestUnreadSuspensionHidesNoLoss`, `TestCrashDuringAStartKeepsTheSuspendedHistoryAndHidesNoLoss`, `TestFileOfAnEarlierReleaseDoesNotReplaceASuspendedOne`, `TestFullDiskWithoutReserveFilesKeepsTheSuspendedHistory`.
