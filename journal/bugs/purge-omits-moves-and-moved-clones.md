# A purge omitted outgoing moves and moved clones

Found by a model testing moves. `retained_by` was empty although a clone that had moved with the volume, or an open outgoing move, kept its data.

**Cause.** A move gives the volume a new ID, but clones, backups and pins name the old one. The purge also read only incoming moves.

**Fix.** A move appends the old ID to `FormerIDs`, and the purge matches all IDs. The pin of an outgoing move names that move. For a move that an earlier release has started, [`cluster gc` warns](gc-silently-keeps-purged-data-under-pin.md) instead. A clone is still omitted if an earlier release has imported its source.

**Cost:** 9 bytes in the record for each move, for at most 256.

**Test:** `TestPurgeListsTheRetainersFromBeforeAMove`.
