# A catalog restore with missing disks dropped arrived volumes

Found by a model testing the fix of [partial writes during an outage of disks](partial-write-during-disk-outage-loses-block.md).

## Symptom

After a catalog restore, the nodes first started with unmounted extra disks. Of 20 volumes that had arrived since the backup, 9 were in neither cluster
after the disks had returned, and 2 had lost their snapshot.

## Cause

The merge took `pool.ErrNotFound` as proof that a root was collected, although its holders had not searched all their disks.

## Fix

`pool.ConvertIncompleteSearch` treats such a holder like one that is down, so the merge is repeated.
The source of an open move does the same when a restored destination asks which blocks it lacks. That case was shown only in a package test.

## Cost

If a block of an arrival is absent and one of its holders, here or at the source of an open move, has a missing or unreadable disk, the restore waits until that disk has returned or is removed from its node.

## Test

`TestRootThatAMissingDiskMayHaveIsNotTakenForCollected` in `internal/volumes/migration`, and `TestBlockThatAMissingSourceDiskMayHaveIsNotListedAsAbsent` in its `gateway`.
