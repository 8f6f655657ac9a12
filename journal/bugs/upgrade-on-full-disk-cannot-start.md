# An upgrade on a completely full disk cannot start (open)

Reversed by [A log that proves its own end](../self-proving-log.md).

Found by a model testing the fixes of the write log. Another program took every free block of five nodes of 0.1.0, and a volume then filled their spare log files. After the upgrade, three nodes exited with `boots.tmp: no space left on device`, as 0.1.0 itself does. They started once space was freed, and no write was lost.

**Cause.** The directory has no [spare history](restarts-on-a-full-disk-keep-node-from-starting.md) yet, and no empty log file to delete.

**Why it is open.** An overwrite of `boots` in place needs no space, but a power loss between the new content and the new size would corrupt it, which counts as a loss. That is worse than a start that waits for an operator, so it was not built.

**Test:** `TestKnownIssueUpgradeOnAFullDiskCannotStart` expects its failure.

`bb39991` started without the history and refused commits until it was stored. It was [undone](read-errors-at-start-erase-boot-history.md#a-fix-that-was-undone) with the commit that it builds on, and was not tested alone.
