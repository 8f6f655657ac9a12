# An erasure completed without a disk that was missing since the start

Found by a model testing the core.

## Symptom

`cluster gc` printed no warning, and the purged blocks were readable once the disk was mounted again.

## Cause

The block store reports the disks that it has excluded, but never learns of one that the node has left out.

## Fix

The node fails its part of an erasure while it lacks a disk, so the erasure is repeated.

## Cost

None.

## Test

`TestStatusNamesUnmountedExtraDisk` in `internal/service/node`.
