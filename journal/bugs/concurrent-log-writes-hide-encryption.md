# Text appended during an attack hid `possible-encryption`

Found by a model testing clients and connectors.

## Symptom

With 32 MiB of text written to unused blocks while 8 MiB were encrypted in place, the finding was `incompressible-data` and there was no `restore_time`.

## Cause

The history counts incompressible writes and overwrites, but not the writes that are both. The rule assumed that the writes to unused blocks were the incompressible ones.

## Fix

A run also has this kind if, from its start, the overwrites beyond four times the usual rate amount to half of its incompressible writes.
A count of incompressible overwrites would be exact, but needs a new format of the timeline pages.

## Cost

An archive that coincides with a burst of ordinary overwrites is reported as `possible-encryption`. An attack that is slower than three times the usual overwrites needed [another fix](other-writes-dilute-slow-encryption.md).

## Test

`TestConcurrentLogDoesNotHideEncryption` in `internal/volumes/anomaly`.
