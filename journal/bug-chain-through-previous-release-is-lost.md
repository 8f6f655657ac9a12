# A restored chain of moves through 0.2.0 was lost

Found by a model reading the documents. A volume moved from a to b to c without hydrating, b ran 0.2.0, and b and c were restored together. Cluster c reported the arrival as lost.

**Cause.** Release 0.2.0 reopens a move even if it has lost its own import, so c did not ask it.

**Fix.** Cluster c waits for the end of b's merge, and asks if b has a copy or had the volume from c. It then walks the index through that move, and asks for the presence of every block, before it imports the volume. Otherwise it refuses the move and reports the loss. Deciding by the time of b's copy was rejected: nothing in 0.2.0 tells the last stay from an earlier one.

**Cost:** the restore waits until the index pages have crossed the link.

**Open.** If a is restored too, no catalog has the first move, and the nodes of 0.2.0 record none. Cluster b then cannot read the blocks that only a has, and c need not be paired with a. If b has a copy from an earlier stay and another open move from a, the check can find blocks that nothing retains, and the hydration can block. A cluster that is upgraded before its restore takes the move from its old replica.

**Test:** `TestRestoreRecoversAChainThroughASourceOfRelease020`, `TestRestoreRefusesASourceOfRelease020ThatLacksBlocks`, `TestKnownIssueChainThroughRelease020IsLostIfAllOfItIsRestored`.
