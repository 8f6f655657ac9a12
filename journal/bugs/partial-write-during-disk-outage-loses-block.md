# A partial write during an outage of disks lost its block

Found by a model testing the fix of [partial writes to lost blocks](volume-salvage-fails-on-partial-write-to-lost-block.md).

## Symptom

Four nodes ran without some extra disks while a client wrote sectors of patched blocks. After all disks had returned, 364 of 4,096 blocks stayed unreadable.

## Cause

A node without one of its disks answers a search like one that has no copy. Destage took the patch for lost, and mapped its block to a hash that no block has.
A block without a patch keeps its hash, and a get waits for holders that are down, so neither case loses anything.

## Fix

The reply to a search says whether the node has a missing or unreadable disk. If a holder does, the patch is not replaced: the writes stay in the log,
and destage retries. The error of the get names that node and the remedy.

That was not enough. A node that starts on an empty directory, or without the `--extra-disk` flag, looks like one whose disk was replaced, and a holder that runs 0.2.0
reports no missing disk: with four such nodes and an upgraded writer, 548 of 4,096 blocks stayed unreadable. No search can tell whether a disk will return.
So only `volume salvage` replaces a patch, as only it gives up a lost log. The writer keeps retrying, and the salvaging node publishes the log, as it does for any writer
that makes no progress. No format or message has changed.

## Cost

Such a volume publishes nothing until the patch has returned or an administrator has run `volume salvage`, also after a real loss. Its snapshots, restores, moves and forced deletion, and complete
catalog backups fail meanwhile, and its writes wait once its log budget is full. The status and those errors name the remedy. A salvage covers only the writes before it,
so a partial write to another lost patch needs another one. A salvage for any other purpose gives up those patches too.

## Rejected designs

A prototype appended the hash of the absent predecessor to a patch of version 2, kept the block's hash, and merged the chain in each read. It was rejected:

- The block was readable once the predecessor had returned. But the collector marks only what the index maps, so it deleted the predecessor when the history
  had expired, and the read failed again. A scrub walks the same index, so it would not report that later loss.
- Retaining the chain needs an index entry for each predecessor. Earlier releases remove only the first patch entry of an overwritten block,
  so they would retain the others forever, and report the lost ones in every scrub. This part was not built.
- Earlier releases refuse version 2, so it needs a new cluster version, and does not help during an upgrade.

Two other layouts were rejected without a prototype. Entries for the predecessors in unused indexes would appear in the index diffs of earlier releases. With the absent patch at the block's own index,
a concurrent batch could publish an ordinary patch over it, and earlier releases would return the first patch's bytes as content.

## Test

`TestPartialWriteKeepsAPatchOnAnUnreadableDisk` and `TestPartialWriteKeepsAPatchOnDisksThatCountAsLost` in `internal/volumes/volume`,
and `TestNotFoundNamesAHolderWithAnUnreadableDisk` in `internal/data/pool`.
