# An older copy took the name of a lost arrival

Found by a model testing the fixes of moves. If a catalog restore could not recover an arrival, an older copy attached under the volume's name, with only a warning in the status.

**Cause.** The selection of the owner did not read the lost imports. Three losses were not even recorded: a hydrating move without a manifest, a move whose manifest described its restored source's backup, and a completed move in a catalog without backups.

**Fix.** A lost import stores the time of its cut-over, and its cluster answers with a claim of the existing kind `untraceable`, which 0.2.0 understands too. Every older copy, in any cluster, becomes `NAME-MOVE_ID`.

**Cost:** an intact older copy beside an incomplete newer one had the name before; now neither has it, and `TestIncompleteImportReplacesNoIntactCopy` requires that. Giving it to the newer one was rejected: 0.2.0 ranks the two the other way, so both could become owners.

**Test:** `TestLostArrivalDeniesItsNameToAnOlderCopy`.
