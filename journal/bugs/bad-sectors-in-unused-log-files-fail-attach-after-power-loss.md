# Bad sectors in unused log files survived every scrub

Found by a model testing disk faults.

## Symptom

Three nodes each had a bad sector in a spare log file, and their scrubs passed. After a power loss the attach reported lost records although none was missing.

## Cause

The scrub ignored I/O errors, but a start counts an unreadable file as the loss of all earlier segments.

## Fix

The scrub deletes an unreadable file, and rewrites an unreadable `boots`. An error in one file no longer ends the work on the others.

## Cost

None.

## Test

`TestScrubReplacesUnreadableSpareFile` in `internal/store/logstore`.
