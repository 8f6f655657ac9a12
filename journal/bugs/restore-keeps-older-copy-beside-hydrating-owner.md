# A catalog restore keeps an older copy beside a hydrating owner

Found by a model running random moves and restores in the package's fixture. A volume moved from a to b, was hydrated, and moved on to c. Clusters a and b were restored together while c was hydrating. The copy of a remained as `NAME-MOVE_ID`. Nothing is lost.

**Cause.** A restored copy is kept if the owner is hydrating and the catalog has no departure of that copy, because it may have the only blocks. That is so if the merge of a ends before b has repeated the first move.

**Rejected.** The nodes of a have recorded that move as completed, which could count as the departure. But if b has lost blocks with its disks, c never completes, and a would have removed the only intact copy.

**Fix.** Cluster a waits for the end of b's merge, which checks every block of that arrival and claims a loss if one is absent. It removes its copy only if b has the manifest of the move, and no cluster claims a loss.

**Cost:** that wait, and one call.

**Test:** `TestRestoreKeepsAnOlderCopyBesideAHydratingOwnerOnlyAfterALoss`.
