# A superseded CSI rollback overwrote the later one

Found by a model testing connectors. A user corrected `varve.io/rollback-to` while the first request waited for the unmount. The claim ended at the first instant, with `Succeeded`.

**Cause.** Each annotation started its own worker, possibly in another controller. Each took its precondition from its last poll, and wrote its result unconditionally.

**Fix.** No request starts before the `rollback-deadline` of the previous one, which that worker removes when it ends. A waiting worker that sees a later request gives up, and leaves the status `Running`. A worker writes its result only while the deadline is its own. It also fails if another command raises the epoch during its wait, so it does not overwrite an operator's `volume restore --force`.

**Cost:** a request that follows the death of a controller waits for up to 2.5 minutes. A rollback fails, and must be repeated, if the unstage had to fence the writer.

**Test:** `TestWaitingRollbackOverwritesNoLaterRequest`.
