# A forged index crashed a node, or changed a standby's history

Found by a model that had written none of the code. Both faults need a paired cluster with a changed program.

**Method.** After reading the validation, it edited the root pages of small indexes at random: origins, live states, checkpoints, ranges, levels, tails, heights and records.
For each root that passed, it required that a full walk needs only stored pages, that a shared walker still marks all of a guard, that the protected instants keep their state,
and that they keep it after writes, trims and merges on that root, as after a switch-over. Only the last check failed, in 119 of 12,000 seeds, and in none of 24,000 after the fix.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `fatal error: stack overflow` in the validation of 2.5 million chained timeline pages. A chain that grows over many heads would do that to each collection. | A page took its height from its first child, so a later child could be as high as the page. | The parser requires children of one height, as the format states. The validation also refuses a root to which an append would add such a page. |
| After a switch-over had dropped the standby, the first merge changed protected instants. | A merge replaced the origin if no record preceded the tail. A forged root can have that with any live state. | The merge requires that both have the same levels. |

A limit on the depth of a traversal was rejected: the validation skips shared subtrees, so a chain could pass it and then stop all collections.
Comparing the origin with the live state in the validation was rejected too, because it can read the whole index for each head.

**What remains.**

- A source can forge the instants after its compromise in any way, also so that their state changes later: a read of the newest instant uses the live state, and a later one replays the timeline.
  A clone of a state with a false long-zero flag fails its merges with `corrupt index page`.
- From reading only: a paired cluster can slow collections with costly indexes, and 12,000 standbys with 16 guards and the most refused ranges and labels can exceed the catalog's quota.

**Tests.** Three cases of `TestForgedRootsAreNoExtensionsOrInvalid`, and `TestMergeKeepsTheHistoryUnderAForgedLiveState`. Each failed without its fix.
