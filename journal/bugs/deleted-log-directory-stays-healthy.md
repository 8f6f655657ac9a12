# A node that could store no log record was healthy

Found by a model testing the fixes for disk faults.

## Symptom

After `DATA_DIR/log` was deleted under a running node, it accepted no append, but the status was healthy. With two more nodes killed, writes stopped.

## Cause

The replacement of deleted files did not create the directory again, and no report had the failures of the log store. It had no detector for a hung disk either.

## Fix

The allocator creates the directory again if its parent exists. After a failed commit or allocation, a monitor commits an empty entry every 2 s, and the status is
unhealthy while that fails for another reason than a lack of space. The same monitor, reads and scrubs use the block store's stall detector, now
`fileio.StallDetector`. A failure or stall discards nothing.

## Cost

One read of `boots` every 2 s.

## Test

`TestDeletedDirectoryIsCreatedAgain`, `TestFailingCommitsAreReportedUntilTheDiskRecovers` and `TestStalledDiskIsReportedAndLosesNothing` in `internal/store/logstore`.
