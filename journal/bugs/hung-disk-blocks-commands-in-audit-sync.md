# A hung disk blocked commands in the audit log

Found by a model testing disk faults.

## Symptom

With one hung data disk, every command that selected that node hung until its timeout.

## Cause

A request waited without a bound for the sync of its audit record.

## Fix

Audit files and standard error share `logoutput.Runner`. A caller waits while the output completes writes. Once none has completed for 3 s, the file counts as unwritable, and the node
serves requests as it does after a failed write. Up to 256 records per stream are written when the disk resumes; the process log has all of them.

## Cost

One goroutine per record. The first request after a disk hangs waits 3 s for each of its two streams.

## Test

`TestRequestsContinueDuringAStallAndAreRecordedAfterIt` in `internal/sys/audit`.
