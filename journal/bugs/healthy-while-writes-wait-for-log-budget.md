# The status was healthy while writes waited for the log budget

Found by a model testing moves.

## Symptom

With destage blocked, the status reported nothing until a write had waited about 50 s, instead of 5 s.

## Cause

The stall detector counted a write in the admission queue only if it waited for memory.

## Fix

It reports the gate of the first waiting write, for every gate but the write limit.

## Cost

None.

## Test

`TestWriteStallIsReportedAtEveryGateButTheWriteLimit` in `internal/volumes/volume`.
