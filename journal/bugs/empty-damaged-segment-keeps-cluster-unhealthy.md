# A segment whose last records were corrupt kept the cluster unhealthy

**Symptom.** `TestMovesUnderFaults` once waited three minutes for `healthy` after bit flips. A scrub had discarded two log entries, and the node kept reporting a corrupt log file. Its allocator and file replacer were idle.

**Cause.** A member is damaged until a trim covers the discarded records. If the writer's trim does not reach it, the sweep reads the catalog, but for a segment without stored records only every 30 minutes.
A test reproduces that state; the failed run's logs fit it, but do not prove it. The first guess, a lost wake-up of the allocator, was wrong: deleting the damaged file always wakes it.

**Fix.** The sweep treats a damaged segment as one with records. `TestSegmentThatHasLostItsLastRecordIsSweptWithoutATrim` fails without that.
