# A restored chain of moves through 0.2.0 was lost

Found by a model reading the documents. A volume moved from a to b to c without hydrating, b ran 0.2.0, and b and c were restored together. Cluster c reported the arrival as lost.

**Cause.** Release 0.2.0 reopens a move even if it has lost its own import, so c did not ask it.

**Fix.** Cluster c waits for the end of b's merge, and asks if b has a copy or had the volume from c. It then walks the index through that move, and asks for the presence of every block, before it imports the volume. Otherwise it refuses the move and reports the loss. Deciding by the time of b's copy was rejected: nothing in 0.2.0 tells the last stay from an earlier one.

**Cost:** the restore waits until the index pages have crossed the link.

## All three clusters restored

No catalog then has the first move, and the nodes of 0.2.0 record none, so b had no copy and could not read the blocks that only a has.

**Fix.** Release 0.2.0 does reopen a lost import, but only while it adopts a later move that the destination lists. So the merging c lists its recorded arrival to such a peer, under the ID that makes c verify the blocks, and serves its manifest. Making a list the first move was rejected: a has only the state of its backup, which b would import as a newer arrival.

The first version failed twice in the package's fixture:

- Cluster b hydrated only the volume's root and released a, so c lost the snapshots that a had taken since its backup. The nodes of a source now record the roots of a departure's snapshots, and a adds them to b's hydration. Delaying a's answer until c has verified was rejected, because the blocked calls could starve the merge.
- When c refused the move for lack of blocks, b recovered the incomplete volume from the manifest, and its own hydration never ended. Cluster c now also releases that move.

**Cost:** two more calls per page of such a history, and the roots in a node's record of a hydrating departure. If a has [neither that record nor a replica](restored-chain-loses-snapshots.md), c can lose some of those snapshots, and reports it. If blocks are lost in addition, b's hydration from a can block.

**Test:** `TestRestoreRecoversAChainThroughASourceOfRelease020`, `TestRestoreRefusesASourceOfRelease020ThatLacksBlocks`, `TestRestoreOfAllClustersRecoversAChainThroughRelease020`.
