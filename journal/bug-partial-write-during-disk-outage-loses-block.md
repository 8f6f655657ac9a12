# A partial write during an outage of disks lost its block

Found by a model testing the fix of [partial writes to lost blocks](bug-volume-salvage-fails-on-partial-write-to-lost-block.md).

## Symptom

Four nodes ran without some extra disks while a client wrote sectors of patched blocks. After all disks had returned, 364 of 4,096 blocks stayed unreadable.

## Cause

A node without one of its disks answers a search like one that has no copy. Destage took the patch for lost, and mapped its block to a hash that no block has.
A block without a patch keeps its hash, and a get waits for holders that are down, so neither case loses anything.

## Fix

The reply to a search says whether the node has a missing or unreadable disk. If a holder does, the patch is not replaced: the writes stay in the log,
and destage retries. The error of the get names that node and the remedy.

## Cost

Such a volume publishes nothing until the disk has returned or is removed from its node.

## Still open

A node that starts on an empty directory, or without the `--extra-disk` flag, looks like one whose disk was replaced. If all three copies of a patch are absent in that way,
a partial write still replaces it. Waiting there would block the salvage after every real loss. A patch that refers to its predecessor
would avoid both, but needs a new format, and a third index entry for each block so that the collector retains the predecessor. It was not built.

## Test

`TestPartialWriteKeepsAPatchOnAnUnreadableDisk` and `TestKnownIssuePartialWriteDropsAPatchOnDisksThatCountAsLost` in `internal/volume`,
and `TestNotFoundNamesAHolderWithAnUnreadableDisk` in `internal/pool`.
