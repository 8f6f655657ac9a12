# Deleted log files still counted as copies

Found by a model testing faults from public reports.

## Symptom

After `*.log` was deleted under a running node, a scrub passed and the status was healthy. A later flushed write had two copies, and read as zeros after
those two disks were erased.

## Cause

The store wrote and scrubbed through its open descriptors, and a start had no list of the files to expect.

## Fix

The store compares each file's path with its descriptor after every commit, before a reuse, in a scrub and every 2 s. A commit to a deleted file fails. The file's
batches are copied to a new file, and the status is unhealthy until then. The manifest `files` lets a start notice a file that was deleted while the node was down.

The first version checked only every 2 s, and so still acknowledged writes into a deleted file for that long. The block store uses the same check.

## Cost

One `stat` per group commit, and a synced write of the manifest for each file that is created or deleted. The effect on commit latency was not measured.

## Test

`TestNoAppendIsAcknowledgedInDeletedFile`, `TestDeletedFilesAreReplacedWithoutScrub` and `TestFileDeletedBeforeStartCountsAsOneLoss` in `internal/store/logstore`.
