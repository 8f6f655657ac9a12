# A repeated restore reported an intact volume as lost

Found by a model testing the fixes of moves. Both ends of a hydration were restored, and then the destination again from the same backup. Its status named the volume as lost, although it was complete.

**Cause.** The nodes had records of the move and of its replacement. The second merge imported the replacement, and reported the original.

**Fix.** The merge skips a recorded move whose replacement the source lists. A first attempt only filtered the status. Its test showed that the original can also be imported without its snapshots, and win over the replacement.

**Open.** If both ends are restored again, both moves are reopened, and one copy remains as `NAME-MOVE_ID`. Merging only one of the two records was considered and rejected: a later move of a chain names the original, while only the replacement shows whether the source was released. A wrong choice would lose a volume, and the duplicate loses nothing.

**Test:** `TestRepeatedRestoreReportsNoLossOfAReplacedMove`, `TestKnownIssueRepeatedSimultaneousRestoreLeavesADuplicate`.
