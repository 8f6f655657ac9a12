# Writes hung on disks without free inodes

Found by a model testing disk faults.

## Symptom

Writes were acknowledged that could not be published, and then hung. A restore failed beside unused spare packs.

## Cause

Admission and the choice of a spare pack looked only at free bytes.

## Fix

A disk has no usable space while it has fewer than 32 free inodes, or after an `ENOSPC` or `EDQUOT` that its free bytes do not explain.
The next put, or the check of the spare packs each second, ends the second state if it can allocate a file. The existing handling of full disks does the rest.

## Cost

One more `statfs` per space check. Under a quota, writes are admitted until the first refusal.

## Test

`TestDiskThatRefusesFilesBesideFreeBytesCountsAsFull` in `internal/store/blockstore`.
