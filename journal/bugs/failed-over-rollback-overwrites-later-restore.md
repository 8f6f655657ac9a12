# A rollback that failed over overwrote a later restore

Found by a model testing clients and connectors. The node with a CSI rollback paused, an operator restored the volume to another instant, and the driver's next attempt restored it to the older one. [An earlier fix](rollback-reports-failed-but-took-effect.md) had introduced this.

**Cause.** After an unknown outcome, the client renewed the precondition if the volume was detached and one epoch later. It took that for its own fence, but another restore, or an attach with writes and a detach, leaves the same state.

**Fix.** The client no longer renews it. The fence of a restore stores the request's epoch and instant in the volume's record, and the server accepts the stale precondition only while that fence is the last and its restore is unpublished. `RestoreVolume` also orders its attempts, so a delayed one cannot fence its successor.

**Cost:** one field in the record. If a node of an earlier release has executed the fence, the repetition fails with `ABORTED`.

**Test:** `TestInterruptedRestoreResumesOnlyAfterItsOwnFence`, `TestRestoreKeepsItsPreconditionAfterAnUnknownOutcome`.
