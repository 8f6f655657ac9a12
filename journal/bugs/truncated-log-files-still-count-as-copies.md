# Truncated log files still counted as copies

Found by a model testing the fixes for disk faults.

## Symptom

After `*.log` was truncated to 0 bytes under a running node, the status stayed healthy. A later flushed write went into a file without a header, and the attach
after a restart reported a lost log.

## Cause

The check for deleted files compared only the device and the inode.

## Fix

It also compares the size. A commit that ends at the end of its file checks before its write too, because that write would restore the size.
The block store's disk monitor checks the size of each pack likewise, and counts a truncation as a loss even if the pack is newer than the checkpoint.

## Cost

None beyond the check for deleted files.

## Test

`TestNoAppendIsAcknowledgedInTruncatedFile` in `internal/store/logstore`, and `TestIdleStoreReportsTheLossOfADisk` in `internal/store/blockstore`.
