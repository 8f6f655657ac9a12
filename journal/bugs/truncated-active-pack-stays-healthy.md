# A put hid the truncation of the active pack

Found by a model testing the fixes for disk faults.

## Symptom

The active pack of a running node was truncated, and a put followed within 5 s. The status stayed healthy, and after two more lost disks reads failed.

## Cause

Only the disk monitor compared the size, and the put had restored it by writing after a hole.

## Fix

The pack writer checks its file before each write, and a mismatch starts a recovery with a loss. A truncation between that check and the write needed [another fix](write-races-with-truncation.md).

## Cost

One `stat` for each write of up to 1.5 MiB.

## Test

`TestPutNoticesTheTruncationOfTheActivePack` in `internal/store/blockstore`.
