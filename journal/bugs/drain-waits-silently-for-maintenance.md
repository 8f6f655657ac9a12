# A drain named no cause of its wait

Found by a model testing the core.

**Symptom.** While one node was down in maintenance, `node remove` of another printed nothing for as long as that lasted. Its timeout advised a longer timeout, and the status had no finding about the drain.

**Cause.** A handoff needs all three owners, so the wait is correct. Only the server's retry loop knew any cause, and the client's deadline discarded it.

**Fix.** The status has one warning for each draining node: a node that is down or full, an unresolved loss, an unreadable disk, the copying, its vote, its logs, or that the command must be repeated. The command prints the wait after 5 s, and then each change.
Ending the maintenance automatically was rejected, because it would copy a whole node against the operator's instruction. So was refusing the drain, which a reboot of one minute would then fail.

**Test.** `TestDrainNamesTheNodeInMaintenanceThatItWaitsFor` in `internal/data/repair`, and `TestDrainBesideAMaintenanceNamesItsWaitAndItsRemedy` in `test/e2e`.
