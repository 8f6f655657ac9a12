# Restores use up the reserve of a full pool (open)

Found by a model testing history and GC.

## Symptom

On nodes of 256 MiB that writes had filled, the tenth restore of one volume failed with "block pool is full, including its reserve".

## Cause

A restore writes the records since the last checkpoint into level 0, which costs up to 4.6 MB per copy, and the history retains those pages. The reserve is finite.

## Fix

None yet. These were examined, and none was built:

- A larger reserve only moves the limit, and any design stores something per restore.
- Moving level 0 into an unused level would halve the cost, but only for volumes that have one.
- A restore that names its source's checkpoint and records would cost a few hundred bytes. It needs a new page format and cluster version, and new rules for what a root retains.

## Cost

A large disk has 512 MiB plus 0.25% for such pages. Adding space, or expiring the history between restores, lets them continue.

## Test

`TestKnownIssueRestoresUseUpTheReserveOfAFullPool` in `test/faults` expects the failure.
