# A log reader that resumed slowly blocked its node

Found by a model testing clients and connectors.

## Symptom

After a stall of standard error, a quarter of the commands timed out while the reader worked through the backlog.

## Cause

Any completed write ended the stall, so the next caller waited behind all deferred lines, holding the mutex.

## Fix

A caller waits only for the stall timeout, without a lock. The output then stays stalled until its backlog is empty. The status warns of a blocked output.

## Cost

An audit record whose write takes longer than the timeout is deferred, even while the disk makes progress.

## Test

`TestSlowReaderDelaysNoLineBehindItsBacklog` in `internal/sys/logoutput`.
