# The hash index filled the data disk beside an empty extra disk

Found by a model testing disk faults.

## Symptom

Writes got `ENOSPC` and restores failed with 60% of each extra disk free.

## Cause

The index of all disks stayed on one, which kept only its share of the reserve free.

## Fix

When the index's disk is within 128 MiB of that share, a new segment goes to the disk with the most free space.
Moving packs off the index's disk was rejected: it must outrun the writes, and cannot help once the index is larger than that disk.

## Cost

A node that starts without a disk that has segments rebuilds its index from the packs. So does an earlier release, which leaves `index-overflow` behind.

## Test

`TestIndexContinuesOnAnExtraDiskWhenItsDiskIsFull` in `internal/store/blockstore`.
