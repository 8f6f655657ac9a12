# Repair filled the pool while two nodes rebooted

Found by a model testing membership.

## Symptom

With two of five nodes down for 36 s, a pool that was 60% full refused writes.

## Cause

Repair copied up to the limit at which writes are refused, although it could not complete.

## Fix

While a partition has a former holder that is down and not destroyed, repair leaves each node as much space as its reserve. The status names that holder.
A lower limit for every repair was rejected, because it would stop repairs that fit. `node remove` also refuses a drain whose data does not fit on the other nodes.

## Cost

In a pool that full, the last copies wait until the node returns or is declared destroyed.

## Test

`TestRepairLeavesSpaceForWritesUntilTheMissingNodesAreDestroyed` in `internal/data/repair`, and `TestDrainThatDoesNotFitIsRefusedUnlessItHasBegun` in `internal/service/node`.
