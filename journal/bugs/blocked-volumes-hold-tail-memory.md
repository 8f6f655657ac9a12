# Volumes with a blocked destage held the tail memory of their node

Found by a model reading the code.

## Symptom

Not seen on a running cluster. In a test with a small budget, a large write of another volume waited for as long as the puts of ten volumes were blocked.

## Cause

A batch kept its payloads in memory while it was being stored, however long that took.

## Fix

If a write has needed that memory for 3 s, the payloads are evicted and the store starts again from the log.

## Cost

Under memory pressure, a store that takes over 3 s is repeated once.

## Test

`TestVolumesWithBlockedDestageYieldTheirTailMemory` in `internal/volumes/volume`.
