# One restore ran twice after a failover

Found by a model testing history and GC. The serving node paused during `volume restore --force`. Volumes that were restored and in use again were rolled back a second time.

**Cause.** The client renewed its precondition after `ABORTED`, also if its own unanswered attempt had raised the epoch.

**Fix.** The volume records the epoch that a restore ended, and a repetition gets the first result. After an unknown outcome, the client renews the precondition of a restore, forced attach, detach or delete only if no later writer can have followed its attempt. Never renewing was rejected: a restore that is interrupted between fence and publish must continue.

**Cost:** four optional fields in the last restore; a failover that coincides with another takeover can end in ABORTED.

**Test:** `TestRepeatedRestoreRequestReturnsItsFirstResult`, `TestPreconditionIsNotRenewedAgainstAWriterThatFollowsAnUnknownOutcome`.
