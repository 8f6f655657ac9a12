# A delayed move cut over after its abort

Found by a model testing the operator's tools. A `volume move` and its node were suspended during `PrepareMove`, and `--abort` exited 0. After they resumed, the move started, fenced the writer and completed.

**Cause.** An abort that found no move changed nothing in the catalog.

**Fix.** An abort records its time for the volume name before it lists the moves. `Prepare` reads that time first, and the transaction that stores the move fails if it has changed. A repeated attempt also fails if the abort is later than the second in its request ID. Applying that comparison to first attempts was rejected: a client with a slow clock could not move a volume after an abort.

That comparison remains for requests without [the abort times that their client has read](delayed-first-move-attempt-follows-abort.md).

**Cost:** one commit per abort, and one read per moved volume. A client with a slow clock may have to run a move again that fails over soon after an abort.

**Test:** `TestAbortEndsAPrepareThatHasNotStoredItsMove`, `TestAbortEndsTheLaterAttemptsOfAnEarlierPrepare`.
