# `volume salvage` discarded readable writes before a bad sector

Found by a model testing the fixes for unreadable log records.

## Symptom

A writer lost its disk, and the two other holders each had a bad sector under a different write. All 20 writes had a readable copy, but the salvage discarded them.

## Cause

A member reads up to 1 MiB of entries at once. One bad sector failed that read, and the error was attributed to its first entry.

## Fix

After a failed read of several entries, the member reads them one at a time.

## Cost

None without an I/O error.

## Test

`TestBadSectorFailsOnlyItsOwnBatch` in `internal/store/logstore`.
