# Hung log reads on one node blocked `cluster scrub` and `cluster gc`

Found by a model testing the fixes for disk faults.

## Symptom

With the reads of one node's log files hanging, a scrub timed out, and so did the collection after a purge.

## Cause

The scrub waited for its read while it held the lock that an erasure needs. Neither used the stall detector.

## Fix

Both return the error of a stalled disk, which the command reports for that node. The abandoned work ends when its disk operation does.

## Cost

None.

## Test

`TestScrubAndErasureReportHungReadsInsteadOfWaiting` in `internal/store/logstore`.
