# A start skips the readable records of a log file with a bad sector (open)

Found by a model fixing [the same mistake in reads](bug-salvage-discards-readable-records.md).

## Symptom

A writer lost its disk. The two other holders each had a bad sector under a different write, and were restarted. All 20 writes had a readable copy, but `volume salvage` kept none.

## Cause

A start reads each log file at once, and after an I/O error sets all of it aside as `*.unreadable`.

## Fix

None yet. A version that read such a file by pages, and treated up to 32 unreadable ones as corrupt, kept all 20 writes and passed the tests of the log.
It was not kept: a corrupt file is deleted, so an error that passes later would cost its records for good, without any command.
A fix must index the readable records and also keep the file for a later start.

## Cost

It takes three damaged nodes.

## Test

`TestKnownIssueStartSkipsTheBatchesAroundABadSector` in `internal/logstore` expects the failure.
