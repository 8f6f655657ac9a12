# A start skipped the readable records of a log file with a bad sector

Found by a model fixing [the same mistake in reads](salvage-discards-readable-records.md).

## Symptom

A writer lost its disk. The two other holders each had a bad sector under a different write, and were restarted. All 20 writes had a readable copy, but `volume salvage` kept none.

## Cause

A start read each log file at once, and after an I/O error set all of it aside as `*.unreadable`.

## Fix

The start reads such a file by pages and indexes its valid entries. If the header is unreadable or corrupt, the first entry supplies the salt.
The node still answers `lost`, so the unreadable range proves no absence. It copies the entries to other files, and is unhealthy until then.
The file is never reused. The node probes its failed pages, and deletes it only after it has read and copied all of it.

An earlier version treated up to 32 unreadable pages as corrupt. It was not kept: a corrupt file is deleted, so an error that passes later would have cost its records for good.

## Cost

A start spends up to 10 s more on single pages. It reads the remaining ones in the background, and a salvage before that ends does not see them.
Probes take at most 5% of the disk's time, unless one round of them lasts over 15 s.

## Test

`TestStartLoadsTheBatchesAroundABadSector`, `TestStartLoadsTheBatchesAfterAnUnreadableHeader`, `TestFileWithABadSectorIsKeptUntilAllOfItIsRead` and
`TestReadableBatchesOutlastTheDeletionOfAFileWithABadSector` in `internal/store/logstore`. On real nodes, the salvage kept 0 of 20 writes before the fix and 20 after it.
