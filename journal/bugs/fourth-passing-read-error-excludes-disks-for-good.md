# Fourth passing read error excludes disks for good

Found by a model testing disk faults. After the fourth short outage, working disks stayed excluded and reads waited.

**Cause.** The count of readmissions had a limit of three and never decreased.

**Fix.** A backoff replaces the limit, and is reset after ten minutes without a readmission.

**Cost.** A disk that fails often waits up to 256 s for its readmission.

**Test.** `TestDiskIsReadmittedAfterEveryPassingError`.
