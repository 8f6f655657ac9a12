# A restored chain of moves dropped the newest copy

Found by a model reading the code, and by a model testing moves, which showed that two clusters suffice. A volume moved from a to b to c without being hydrated, and b and c were restored together. Cluster c reported it as lost, and an older state attached in b.

**Cause.** Cluster c did not ask b to reopen the second move, because b might have lost the first.

**Fix.** The request names the moves through which b read the volume. Cluster b serves it once it has repeated those imports completely, declines if one is lost, and otherwise makes c ask again. Waiting for b's whole merge would deadlock after a move back; an import waits only for earlier imports, and a merge continues with its other moves meanwhile. The request is a new method, because an earlier release would ignore the names and promise blocks that it lacks.

**Cost:** about a second per move of the chain. A source of 0.2.0 needs [a check of its blocks](chain-through-previous-release-is-lost.md).

**Test:** `TestSimultaneousRestoresKeepAChainOfUnhydratedMoves`.
