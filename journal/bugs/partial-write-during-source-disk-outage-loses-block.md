# A partial write during an outage of the source's disks lost its block

Found by a model testing the fix of [partial writes during an outage of disks](partial-write-during-disk-outage-loses-block.md).

## Symptom

Patched volumes moved, and a client wrote sectors at the destination while four source nodes ran without some extra disks.
After all disks had returned, 29 of 4,096 blocks stayed unreadable.

## Cause

The source answered a pull as if no disk had the patch, so the destination's destage replaced it.

## Fix

The source answers with `pool.ErrProbablyAbsent`, as for a holder that is down. Release 0.2.0 knows that error.

## Cost

Reads of such a block at the destination wait instead of failing, until the disk has returned or is removed from its node.

## Test

`TestBlockThatAMissingSourceDiskMayHaveIsNotLost` in `internal/volumes/migration/gateway`.
