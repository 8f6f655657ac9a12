# Each damaged handover record delayed a catalog restore by 2 s

**Symptom.** In the simulation's `catalog-restore` with `bad-sectors`, a restored cluster with hundreds of moves was still unconfirmed after five minutes.

**Cause.** The coordinator's listing failed at its first damaged record, which the next attempt fetched from another node. So each attempt repaired one.

**Fix.** A fetch from all nodes first reads all local records, and so replaces every damaged one at once.

**Test.** `TestTwoFetchesReplaceAnyNumberOfDeletedRecords`.
