# Under overload, the status advised declaring running nodes destroyed

Found by a model testing the core.

## Symptom

With slow disks and deep queues, but no failure, the status listed waiting recoveries and advised `node remove --destroyed` for all five nodes.

## Cause

Every log read or recovery that took over 250 ms was reported as a wait for all members that had not answered.

## Fix

A wait counts as a recovery only for the nodes that are down. A wait for running nodes is a problem after 5 s, without that advice.

## Cost

A recovery that waits for a node that has just failed is listed once the catalog has recorded that failure.

## Test

`TestOnlyANodeThatIsDownIsAwaitedByARecovery` in `internal/service/node`.
