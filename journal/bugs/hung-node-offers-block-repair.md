# The offers of a node with a hung disk blocked repair

Found by a model testing the core.

## Symptom

Partitions stayed degraded, and scrubs waited, for two minutes after the node's replacement.

## Cause

The node offered blocks from its index in memory. Each owner took the partition's copy lock and waited for the hung disk, so it could not copy from the working holders.

## Fix

A copy ends when its source's store becomes unavailable. A later copy from such a source takes no lock.

## Cost

A block may be copied twice.

## Test

`TestStalledSourceDoesNotKeepTheCopyLock` in `internal/data/repair`.
