# An undo time was refused after a clock step (open for earlier restores)

Found by a model testing the core with a record check. All clocks were a day ahead for 8 s while a volume was written. A later restore printed an undo time on the next day, which was then refused as being in the future.

**Cause.** A restore's stamp follows the volume's last one. Its undo time was checked like any other instant, although it names a position in the history.

**Fix.** The undo time of a volume's last restore is accepted even if it is ambiguous or in the future, and nothing waits for it. Retention and expiry still apply.

**Open.** The volume's record has only the last restore. After a further one, the earlier undo time is refused until it has passed and `volume salvage --accept-inexact-times` has run. Left to try: accept any instant that directly precedes a restore event in the time index.

**Test:** `TestRestoreIsUndoneAfterACorrectedClockStep`. `TestKnownIssueEarlierUndoTimeIsRefusedAfterAClockStep` expects its failure.
