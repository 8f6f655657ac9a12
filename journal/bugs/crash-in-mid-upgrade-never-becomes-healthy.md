# A crash during an upgrade left the pool unhealthy

Found by a model testing interrupted rolling upgrades.

**Symptom.** During an upgrade from 0.1.0, a node crashed, was replaced, and returned while its partitions were being copied. Some partitions stayed degraded without end, and so did the recount and the pause of garbage collection.

**Cause.** A new owner reports a partition as degraded while its previous owner has an unresolved loss. The stand-in lost its role before its copy was complete, and handed the partition off. An upgrade pauses drops, so its work item remained, with that previous owner. Only a repaired pool resolves a loss or ends the pause.

**Fix.** A handoff that has offered everything forgets the previous owners, as one that drops its copies does.

**Test.** `TestPoolBecomesHealthyAfterACrashedOwnerReturnsDuringItsReplacementInAnUpgrade` in `internal/data/repair`.
