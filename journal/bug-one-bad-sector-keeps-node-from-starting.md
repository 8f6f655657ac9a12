# One bad sector in a redundant or cached file kept a node from starting

Found by a model testing the core.

## Symptom

An I/O error in `identity`, its copy, the membership cache or a disk label ended every start.

## Cause

These files were ignored when corrupt, but not when unreadable.

## Fix

A cache file counts as corrupt if it stays unreadable while a probe file beside it can be written and read. [The label is replaced.](bug-bad-label-sector-disables-running-store.md)

## Cost

None.

## Test

`TestCacheFileWithABadSectorIsIgnoredUnlessTheDiskFails` in `internal/catalog`.
