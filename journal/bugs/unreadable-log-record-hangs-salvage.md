# `volume salvage` hung if a record was unreadable on all its holders

Found by a model testing the fixes for disk faults.

## Symptom

With permanent I/O errors in one log file of each holder, a forced attach and `volume salvage` timed out until those nodes were restarted.

## Cause

An I/O error can pass, so members keep such a record and readers wait for it. The salvage began with an ordinary publish, which waited too.

## Fix

A member reports a file that has failed for 30 s with an error code of its own. Beside its publish, a salvage searches the log for a record that has that error on all its holders,
and then cuts the log there. Every other reader still waits, so an outage of shared storage stops no writer and discards nothing.

## Cost

A salvage whose publish takes over 5 s reads the log a second time. An older member does not send the new code, so the salvage waits for it.

## Test

`TestOnlyASalvageGivesUpARecordThatStaysUnreadable` in `internal/data/writelog`.
