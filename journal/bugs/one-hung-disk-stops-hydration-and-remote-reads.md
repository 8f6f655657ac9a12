# One hung disk stops hydration and remote reads

Found by a model testing moves.

## Symptom

With the data directory of one destination node frozen, a hydration did not end, and reads on another node had no reply.

## Cause

`RaiseStamps` waited for every owner that answered probes. Its caller held a stamp slot and the unqueued fetches that reads had joined.

## Fix

The pool's stall detector removes the node from later calls, but ends no call in progress, and does not see a disk on which only some reads hang. `RaiseStamps` therefore waits for its last two owners four times as long as for the others, and at least 1 s, or 30 s unless most owners have replied. The first version used 1 s in both cases, which failed `TestStampRaiseThatOverlapsAnUnnoticedDiskLossLeavesThreeStamps`. A late owner confirms nothing, and every caller follows that with a get or a put, so it never counts as absence.

## Cost

A block whose owner is that much slower than the others is read and put again.

## Test

`TestRaiseStampsWaitsForSlowOwnersButNotForAHungDisk`.
