# Stamp raises took the reserve of restores

Found by a model testing the fixes for full pools.

## Symptom

On a pool full of highly compressible blocks, restores were refused for a few seconds after one node had rebuilt its hash index.

## Cause

A rebuild raises all stamps, and repair copies them. Those records shared the larger part of the reserve that [trimming had just received](restores-use-up-reserve-of-full-pool.md).

## Fix

Stamp raises stop at half of the reserve again. They still share that half with commands.

## Cost

Repair can then wait for space: up to 19 of 256 partitions were still degraded 50 s after the rebuild.

## Test

`TestIndexPagesLeaveSpaceForTrimmingAndCompaction` in `internal/store/blockstore`.
