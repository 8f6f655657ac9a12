# The repetition of a restore of one volume discarded later writes

Found by a model testing clients and connectors. A restore of one volume was killed before its result, the workload wrote, and the repeated command rolled those writes back.

**Cause.** A plan of one volume counted as obsolete once that volume was in use again. A test required that, but the manual promises the opposite for every restore.

**Fix.** The exception is gone, and that test now requires the documented behavior.

**Cost:** to roll the later writes back too, the command must run once more, as for a group.

**Test:** `TestRestorePlanOfOneVolumeOutlivesLaterWrites`.
