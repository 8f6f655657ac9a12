# An undo time was refused after a clock step

Found by a model testing the core with a record check. All clocks were a day ahead for 8 s while a volume was written. A later restore printed an undo time on the next day, which was then refused as being in the future.

**Cause.** A restore's stamp follows the volume's last one. Its undo time was checked like any other instant, although it names a position in the history.

**Fix.** An undo time is accepted even if it is ambiguous or in the future, and nothing waits for it. Retention and expiry still apply.

The volume's record has only the last restore, and at first only that one's undo time was accepted. An earlier instant that would be refused is now compared with the undo times in the details of the restore events, which all releases write alike. The time of an event is unsuitable, because it is raised to that of the previous one.

**Test:** `TestRestoreIsUndoneAfterACorrectedClockStep`, `TestEarlierUndoTimeIsAcceptedAfterAClockStep`.
