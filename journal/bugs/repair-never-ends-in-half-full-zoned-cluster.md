# A half-full cluster with zones never repaired a lost machine

Found by a model testing membership.

## Symptom

The other node of the zone got all partitions and filled up, and a sixth of the partitions kept two copies.

## Cause

Placement allowed a small zone twice its share, however much data there was.

## Fix

The controller estimates the fill of the most loaded zone from the space ledger's total. From 95% it allows a zone only 1.1 times its share, which relaxes the zone limit.
The table records that, and the limit returns below 75% once no repair is running. Zones of nearly equal size never lose their limit.

## Cost

While it is relaxed, a zone can have two owners of a partition, and the status warns. The table has a new optional field; a controller of an earlier release drops it at its next change.

## Test

`TestZoneLimitIsRelaxedOnlyWhileTheSmallZoneIsFull` in `internal/cluster/placement`.
