# Retention used up the reserve of a full pool

Found by a model testing the fixes for full pools.

## Symptom

On a full pool, 500 writes to each of 30 clones left their retention. `cluster gc` then failed, and so did the first restore of an unrelated volume.

## Cause

A trim flushed the expired records into level 0. That rewrote 2 MB per clone, whose old pages their source still retained.

## Fix

A trim that needs the reserve raises the horizon, which releases the data, and drops only the records before a checkpoint. A later trim with space drops the rest.
An expiry on a full pool stores its records as a run of their own, like a restore.

## Cost

Up to 65,536 expired index records per volume remain while the pool is full.

## Test

`TestTrimOnAFullPoolRewritesNoRun` in `internal/data/timeindex`. Its model test now runs about half of the restores, trims and expiries as on a full pool.
