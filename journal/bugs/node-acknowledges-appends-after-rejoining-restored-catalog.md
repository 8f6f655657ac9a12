# A node could acknowledge writes of a lost catalog after it had rejoined the restored one

Found by a model reading the journal.

## Symptom

Not seen on a running cluster. The refused range of a catalog restore ends when the last node is up. A write that was acknowledged just afterwards would be missing from later instants.

## Cause

A node that had kept running restored its liveness record and dropped the unlisted log segments independently.

## Fix

It drops them first, once per restore. A node that starts needs no such step, because all its segments are sealed.

## Cost

One catalog read before a node that counted as down is up again, and after a restore one for each of its segments.

## Test

`TestNodeStaysDownUntilItHasFollowedTheRestoredCatalog` in `internal/cluster/membership` checks the order. No test shows the lost write.
