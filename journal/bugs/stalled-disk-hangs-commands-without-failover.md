# A frozen file system blocked commands in the audit log

Found by a model testing the write path.

## Symptom

With the file system of one voter frozen, 4 to 8 of 40 `snapshot create` commands timed out.

## Cause

The same as in [the hung disk](hung-disk-blocks-commands-in-audit-sync.md), but the write blocked instead of the sync.

## Fix

The same. The bound covers the whole append.

## Cost

See there.

## Test

`TestRequestsContinueDuringAStallAndAreRecordedAfterIt` in `internal/sys/audit`.
