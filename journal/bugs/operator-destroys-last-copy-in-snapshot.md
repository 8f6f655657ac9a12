# An operator destroyed the last copy of an instant

Found by a model testing history and GC. After `volume expire` or `volume purge`, the operator role could delete a snapshot that alone held its instant.

**Cause.** The check compared only the earliest time, outside the deletion's transaction.

**Fix.** The transaction applies the check of a restore to the snapshot's time.

**Cost:** an operator cannot delete the snapshots of a deleted volume or of an ambiguous range.

**Test:** `TestOperatorDeletesOnlySnapshotsWhoseInstantRemainsRestorable`.
