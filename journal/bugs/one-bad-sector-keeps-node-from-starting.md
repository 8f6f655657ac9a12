# One bad sector in a redundant or cached file kept a node from starting

Found by a model testing the core.

## Symptom

An I/O error in `identity`, its copy, the membership cache or a disk label ended every start.

## Cause

These files were ignored when corrupt, but not when unreadable.

## Fix

[The fix for voters](one-bad-sector-on-a-voter-blocks-cold-start.md) covers the identity and the caches. [The label is replaced.](bad-label-sector-disables-running-store.md)

## Cost

None beyond those.

## Test

The tests of those two fixes.
