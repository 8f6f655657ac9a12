# A pool that writes had filled could not be collected

Found by a model testing history and GC.

## Symptom

With many clones, the marks exceeded the reserve, every cycle failed, and `cluster gc` never returned.

## Cause

The spool grows with the references, and the reserve does not. The repetition was that of [the full disks](gc-never-ends-when-marks-cannot-be-spooled.md).

## Fix

The same passes. The spool also leaves as much space free as it takes, because the sweep needs some for index checkpoints.

## Cost

Further passes while space is short.

## Test

`TestCycleWithoutSpaceForMarksDeletesAllGarbage` in `internal/data/gc`.
