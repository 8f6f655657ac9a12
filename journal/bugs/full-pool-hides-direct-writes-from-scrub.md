# A full pool hid unpublished direct writes from a scrub

Found by a model reading the code.

## Symptom

Not seen on a running cluster. In a test, the publish before a walk of all roots succeeded although a full pool had refused it. After three lost disks, that walk would miss
the blocks of direct writes, and the status would become healthy.

## Cause

The publish shared its code with retention, which ignores a full pool.

## Fix

It returns `ErrPoolFull`. The check after several disk losses then stays open, and `cluster scrub` warns. Garbage collection still ignores a full pool.

## Cost

After three lost disks, a cluster with a full pool and unpublished direct writes stays unhealthy until there is space.

## Test

`TestScrubLearnsOfDirectWritesThatAFullPoolKeepsUnpublished` in `internal/volumes/volume`.
