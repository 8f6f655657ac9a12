# A corrupt log entry that a read had found stayed in its file

Found by a model testing the write path.

## Symptom

A read found a flipped bit and used another copy. After `healthy`, a power loss and two erased disks, the attach reported lost records although none was missing.

## Cause

The entry left only the index. The next start found the gap in the file, and counted all earlier segments as lost on that node.

## Fix

The file is marked as damaged. A background task copies its other batches and deletes it, and the status is unhealthy until then.

## Cost

The replacement of one file.

## Test

`TestCorruptionFoundByReadIsRemovedFromItsFile` in `internal/store/logstore`.
