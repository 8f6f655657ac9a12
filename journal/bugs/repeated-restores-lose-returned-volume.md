# Repeated catalog restores lost the last arrival of a volume

Found by a model testing the fixes of moves, in one of 43 random runs on three clusters. A volume moved from c to a, c, b and c without hydrating. Clusters a and c were restored together, and then b and c, all from backups before the moves. The volume attached in c with older content, while the status warned of a loss.

**Cause.** In the first restore, c had to ask a again for the second move, because a had not repeated the first. Meanwhile c adopted the third move, which reads through the second. `rebuildEarlierMove` found no import, and created a substitute under the ID of the pending one, with the root and time of the third move and without a manifest. That served every read. In the second restore, c could not match the substitute with its record of the second move, and took that for lost, and with it the later two.

Garbage collection was a wrong guess: the direct script fails without it. An earlier attempt in the package's fixture had missed the order of the merges. Random sequences of moves, hydrations, backups and restores in that fixture showed it within 100 runs.

**Fix.** While an attempt of the merge has unfinished imports, it creates no substitute for a move whose manifest the nodes have. [An older copy no longer gets the name](older-copy-takes-name-of-lost-arrival.md) either.

**Cost:** such an adoption waits for the next attempt, about a second per move of the chain.

**Test:** `TestRepeatedRestoresKeepAReturnedVolume`.
