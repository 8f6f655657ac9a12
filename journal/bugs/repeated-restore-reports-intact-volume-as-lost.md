# A repeated restore reported an intact volume as lost

Found by a model testing the fixes of moves. Both ends of a hydration were restored, and then the destination again from the same backup. Its status named the volume as lost, although it was complete.

**Cause.** The nodes had records of the move and of its replacement. The second merge imported the replacement, and reported the original.

**Fix.** The merge skips a recorded move whose replacement the source lists. A first attempt only filtered the status. Its test showed that the original can also be imported without its snapshots, and win over the replacement.

If both ends were restored again, both moves were reopened, and one copy remained as `NAME-MOVE_ID`. The merge now groups the records by name, root and start time, and repeats the one with the most progress, which shows whether the source was released. A later move of a chain can name any ID of the group, so a loss is recorded under all of them.

**Test:** `TestRepeatedRestoreReportsNoLossOfAReplacedMove`, `TestRepeatedSimultaneousRestoreLeavesNoDuplicate`.
