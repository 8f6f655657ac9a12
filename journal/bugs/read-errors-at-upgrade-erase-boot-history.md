# Read errors at the first start after an upgrade erased the boot history

Reversed by [A log that proves its own end](../self-proving-log.md).

Found by a model testing the fixes of the write log, from the code. Nodes of 0.2.0 were stopped and upgraded, and could not read `boots` for 30 s. Every attach then failed with `log records are lost`, also after the errors had ended.

**Cause.** A flag in `boots` says whether the [counts are required](zeroed-log-end-with-unreadable-counts.md). A start that could not read the flag assumed it. Release 0.2.0 writes no counts, so their absence was a permanent loss.

**Fix.** Such a start records in the [suspension](read-errors-at-start-erase-boot-history.md) that it found no complete counts. Once `boots` is readable, its boots return unless it has the flag. Without the flag, counts that the same start could not read are ignored too.

**Test:** `TestUnreadHistoryDecidesWhetherCountsAreRequired`.
