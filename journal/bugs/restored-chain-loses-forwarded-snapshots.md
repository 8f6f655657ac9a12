# A restored chain of moves lost snapshots

Found by a model running random moves and restores in the package's fixture. A volume moved from a to b to c, and a and b were restored. Cluster b then released a without the blocks of a snapshot that c had yet to pull. The snapshot was unreadable, and garbage collection stopped in c.

**Cause.** A hydration walks the snapshots that either end has records of. Cluster a had lost them with its catalog, and b had removed them with its restored copy. Only the pins for b's backup named them, if the hydration had stored those before the removal, and until that backup was released.

**Fix.** While an adopted move reads through an import, its hydration also walks the snapshots of its manifest. Always walking them was rejected: a deleted one may be collected in both clusters, and would block the hydration for good. The merge also stores the backup's pins itself.

**Cost:** none.

**Test:** `TestRestoredChainHydratesTheSnapshotsThatMovedOn`.
