# An upgrade on a completely full disk could not start

Found by a model testing the fixes of the write log. Another program took every free block of five nodes of 0.1.0, and a volume then filled their spare log files. After the upgrade, three nodes exited with `boots.tmp: no space left on device`, as 0.1.0 itself does. They started once space was freed, and no write was lost.

**Cause.** The directory has no [spare history](bug-restarts-on-a-full-disk-keep-node-from-starting.md) yet, and no empty log file to delete.

**Fix.** Only a process that commits can become a member of a segment, so only such a process must be in `boots`. Without space, the store now opens, serves its records, and refuses commits as full. It repeats the write every 2 s, and deletes a log file for it once that is trimmed.

An overwrite of `boots` in place was rejected: a power loss between the new content and the new size would corrupt it, which counts as a loss.

**Limit.** A start that also has unreadable files or a [suspended history](bug-read-errors-at-start-erase-boot-history.md) still needs the space, because a suspension is checked against the processes in `boots`.

**Test:** `TestUpgradeOnAFullDiskAcceptsNoRecordUntilItsBootIsStored`.
